package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxPollMessageCount is where one Poll of a real UDP input stops.
const maxPollMessageCount = 1024

// equipmentDriver is a gateway's UDP and native endpoints, in memory. It implements driver.Driver.
type equipmentDriver struct{ node *node }

// inputKey identifies an input at one site: a UDP input by its port, and a native one by its stream.
type inputKey struct {
	port   uint16
	stream uint32
}

func newInputKey(streamNumber uint32, address endpoint.Endpoint) inputKey {
	if address.Scheme == endpoint.SchemeNative {
		return inputKey{stream: streamNumber}
	}
	return inputKey{port: address.Port}
}

// formatOutputID returns "site" for a native output, and "site:port" for a UDP output.
func formatOutputID(siteID string, address endpoint.Endpoint) string {
	if address.Scheme == endpoint.SchemeNative {
		return siteID
	}
	return fmt.Sprintf("%s:%d", siteID, address.Port)
}

// OpenInput implements driver.Driver.
func (d equipmentDriver) OpenInput(_ monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	key := newInputKey(stream.Number, address)
	if d.node.inputs[key] != nil {
		return nil, fmt.Errorf("input %s is already open", address)
	}
	d.node.inputs[key] = &input{node: d.node, key: key, stream: stream}
	return d.node.inputs[key], nil
}

// OpenOutput implements driver.Driver.
func (d equipmentDriver) OpenOutput(_ monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	isUDP := address.Scheme == endpoint.SchemeUDP
	var opened driver.Output
	if equipment := d.node.network.options.Equipment; equipment != nil {
		opened = recordingOutput{d.node, equipment.Decoders[address.Port]}
	} else {
		opened = &output{node: d.node, id: formatOutputID(d.node.id, address), info: stream, stream: d.node.network.streams[stream.Number], isUDP: isUDP}
	}
	if isUDP {
		return udpOutput{opened}, nil
	}
	return opened, nil
}

// input is an open socket. Like a real one, it takes the messages of whichever sender sends to it.
type input struct {
	node   *node
	key    inputKey
	stream *driver.StreamInfo
	poller driver.Poller
	queue  []queuedMessage
	// hasDropped is set if the latest message did not fit queue.
	hasDropped bool
}

type queuedMessage struct {
	stream      *stream
	arrivedAt   monotime.Time
	followsDrop bool
	payload     [messageSize]byte
}

// receiveMessage queues payload, unless the socket buffer of a UDP input is full. sender is nil for Equipment.
func (i *input) receiveMessage(sender *stream, payload *[messageSize]byte) {
	network := i.node.network
	if i.key.port != 0 && len(i.queue)*messageSize >= i.stream.ComputeBufferSize(driver.MaxInputStallTime) {
		i.hasDropped = true
		network.traffic.InputDropCount++
		return
	}
	i.queue = append(i.queue, queuedMessage{stream: sender, arrivedAt: i.node.readClock(), followsDrop: i.hasDropped, payload: *payload})
	i.hasDropped = false
	i.poller.Wake()
	i.node.wakeLoop(network.now)
}

// SetPoller implements driver.AsyncInput.
func (i *input) SetPoller(poller driver.Poller) error {
	i.poller = poller
	return nil
}

// Poll implements driver.Input.
func (i *input) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	for index := range i.queue {
		message := &i.queue[index]
		if message.arrivedAt > now || index*i.node.network.packetWeight >= maxPollMessageCount {
			i.queue = slices.Delete(i.queue, 0, index)
			return max(now, i.queue[0].arrivedAt)
		}
		if message.followsDrop {
			ingress.ReportLoss()
		}
		i.node.loop.cost += i.node.network.ComputePacketCost(messageSize)
		if !ingress.Offer(message.arrivedAt, message.payload[:]) && message.stream != nil && !message.stream.isSourceExempt() {
			message.stream.recordBrokenPromise("policed", "%s dropped a message of %s, whose sender is within its rate", i.node.id, message.stream.id)
		}
	}
	i.queue = i.queue[:0]
	return monotime.Never
}

// FillStatus implements driver.Input.
func (*input) FillStatus(*api.InputStatus) {}

// Close implements driver.Input.
func (i *input) Close() { delete(i.node.inputs, i.key) }

// udpOutput implements driver.PooledOutput, like a real one. The gateway has no workers, so its steps pace and send.
type udpOutput struct{ driver.Output }

func (udpOutput) UsesSendPool() {}

// output passes the messages that the gateway writes for stream to the receiver that checks them.
type output struct {
	node       *node
	id         string
	info       *driver.StreamInfo
	stream     *stream
	isUDP      bool
	hasWritten bool
	// UDP cannot announce a gap, so the gateway must count one discontinuity for each of gapCount.
	gapCount uint64
}

// getReceiver follows a handover, by which the gateway passes an open output to the next stream at its address.
func (o *output) getReceiver() *receiver {
	if o.info.Number != o.stream.number {
		o.stream, o.hasWritten, o.gapCount = o.node.network.streams[o.info.Number], false, 0
	}
	return o.stream.receivers[o.id]
}

// Write implements driver.Output.
func (o *output) Write(_ monotime.Time, message []byte) {
	receiver := o.getReceiver()
	if number := binary.BigEndian.Uint32(message[numberOffset:]); number != o.stream.number {
		receiver.recordViolation("misdelivered", "has stream number %d, and got a message of number %d", o.stream.number, number)
		return
	}
	if o.isUDP {
		o.checkAddressOwner(receiver)
	}
	o.checkChangeOfSender(receiver, message)
	if index := binary.BigEndian.Uint64(message[indexOffset:]); !o.hasWritten {
		o.hasWritten = true
		receiver.startOutput()
	} else if o.isUDP && index > receiver.nextIndex {
		o.gapCount++
		o.node.outputsWithGaps, receiver.isSkipAnnounced = append(o.node.outputsWithGaps, o), true
	}
	receiver.checkMessage(message)
}

// checkAddressOwner checks that a deleted stream has drained before a newer one writes to its address.
func (o *output) checkAddressOwner(receiver *receiver) {
	if owner := o.node.outputOwners[o.id]; owner > o.stream.number && o.stream.committed == nil {
		receiver.recordViolation("misdelivered", "got a message of a deleted stream after one of stream number %d", owner)
	}
	o.node.outputOwners[o.id] = o.stream.number
}

// Notify implements driver.Output.
func (o *output) Notify(_ monotime.Time, event driver.Event) {
	if event != driver.EventEnd {
		o.getReceiver().isSkipAnnounced = true
	}
}

// Flush implements driver.Output.
func (*output) Flush(monotime.Time) {}

// FillStatus implements driver.Output.
func (*output) FillStatus(*api.OutputStatus) {}

// Close implements driver.Output.
func (*output) Close() {}

// checkDiscontinuityCounts checks that the gateway has counted each gap at its UDP outputs (I9).
func (n *node) checkDiscontinuityCounts(now monotime.Time) {
	for _, output := range n.outputsWithGaps {
		var measurements nodeapi.Measurements
		n.gateway.Measure(now, &measurements)
		if status, isListed := measurements.Receivers[output.stream.number]; isListed && status.DiscontinuityCount < output.gapCount {
			output.stream.receivers[output.id].recordViolation("silent gap", "had %d gaps, and discontinuity_count is %d", output.gapCount, status.DiscontinuityCount)
		}
	}
	n.outputsWithGaps = n.outputsWithGaps[:0]
}
