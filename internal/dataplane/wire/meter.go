package wire

import "encoding/binary"

const (
	meterQuerySize    = frameHeaderSize + 9
	meterResponseSize = frameHeaderSize + 40
)

// MeterQuery asks the peer for a MeterResponse, during a link test.
type MeterQuery struct {
	// SentAt is the sender's clock in nanoseconds.
	SentAt int64
	// MayCauseLoss announces that the test may make the link drop some of the next datagrams.
	MayCauseLoss bool
}

// Append appends the encoded frame to buffer.
func (q MeterQuery) Append(buffer []byte) []byte {
	buffer = appendFrameHeader(buffer, FrameMeterQuery, meterQuerySize)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(q.SentAt)), encodeBool(q.MayCauseLoss))
}

// ParseMeterQuery decodes a MeterQuery frame.
func ParseMeterQuery(frame []byte) MeterQuery {
	fields := frame[frameHeaderSize:]
	return MeterQuery{SentAt: int64(binary.BigEndian.Uint64(fields)), MayCauseLoss: fields[8] != 0}
}

// MeterResponse holds the responder's clock and counters at the arrival of a MeterQuery.
type MeterResponse struct {
	// SentAt is that of the query.
	SentAt, ArrivedAt int64
	// SentCount is the highest Header.Counter that has arrived. ReceivedBytes counts whole IP packets.
	SentCount, ReceivedCount, ReceivedBytes int64
}

func (r *MeterResponse) listFields() [5]*int64 {
	return [...]*int64{&r.SentAt, &r.ArrivedAt, &r.SentCount, &r.ReceivedCount, &r.ReceivedBytes}
}

// Append appends the encoded frame to buffer.
func (r *MeterResponse) Append(buffer []byte) []byte {
	buffer = appendFrameHeader(buffer, FrameMeterResponse, meterResponseSize)
	for _, field := range r.listFields() {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(*field))
	}
	return buffer
}

// ParseMeterResponse decodes a MeterResponse frame.
func ParseMeterResponse(frame []byte) (response MeterResponse) {
	for index, field := range response.listFields() {
		*field = int64(binary.BigEndian.Uint64(frame[frameHeaderSize+8*index:]))
	}
	return response
}
