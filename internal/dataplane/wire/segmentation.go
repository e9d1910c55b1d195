package wire

// SegmentProbeSize is the size of a SegmentProbe frame, whose fields are zeros.
const SegmentProbeSize = 256

// AppendSegmentProbe appends a SegmentProbe frame to buffer. Two of them, in
// consecutive datagrams, test the sender's segmentation offload.
func AppendSegmentProbe(buffer []byte) []byte {
	return append(appendFrameHeader(buffer, FrameSegmentProbe, SegmentProbeSize), make([]byte, SegmentProbeSize-frameHeaderSize)...)
}

// AppendSegmentAck appends a SegmentAck frame to buffer. It confirms that both probes of a pair have arrived.
func AppendSegmentAck(buffer []byte) []byte {
	return appendFrameHeader(buffer, FrameSegmentAck, frameHeaderSize)
}
