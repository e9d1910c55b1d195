package simulation

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

// encoderSpacing is the time between two messages of an Encoder, which makes 1.05 Mbit/s.
const encoderSpacing = 10 * time.Millisecond

// Equipment is encoders and decoders that know only UDP ports, and nothing of streams.
// It records their traffic for package oracle. Each port is unique in the whole network.
type Equipment struct {
	Encoders []*Encoder
	Decoders map[uint16]*oracle.Output
	// HandleOutput, if set, gets each message in place of its decoder.
	HandleOutput func(decoder *oracle.Output, message []byte)
}

// Encoder sends a programme to an input and a backup input. Its arrays are in that order.
type Encoder struct {
	Programme *oracle.Programme
	// Ports holds zero for an input that gets nothing.
	Ports [2]uint16
	// HasEnded is set once the programme has no further messages.
	HasEnded   bool
	sentCounts [2]int
}

func (e *Equipment) sendMessages(network *Network) {
	now := network.Elapsed()
	for number, encoder := range e.Encoders {
		programme := encoder.Programme
		if now%encoderSpacing == 0 && !encoder.HasEnded {
			programme.SentAt = append(programme.SentAt, now)
		}
		for side, delay := range [...]time.Duration{0, programme.Skew} {
			for count := &encoder.sentCounts[side]; *count < len(programme.SentAt) && programme.SentAt[*count]+delay <= now; *count++ {
				var payload [messageSize]byte
				writeMessageHeader(payload[:], uint32(number), uint64(*count))
				if programme.IsSwitched {
					payload[encoderOffset] = byte(side)
				}
				network.sendToPort(encoder.Ports[side], &payload)
			}
		}
	}
}

func (n *Network) sendToPort(port uint16, payload *[messageSize]byte) {
	for _, node := range n.nodes {
		if input := node.inputs[inputKey{port: port}]; input != nil {
			input.receiveMessage(nil, payload)
		}
	}
}

// recordingOutput passes a gateway's messages to a decoder of the Equipment. It implements driver.Output.
type recordingOutput struct {
	node    *node
	decoder *oracle.Output // nil for a native output
}

func (o recordingOutput) Write(_ monotime.Time, message []byte) {
	switch network := o.node.network; {
	case o.decoder == nil:
	case network.options.Equipment.HandleOutput != nil:
		network.options.Equipment.HandleOutput(o.decoder, message)
	default:
		o.decoder.Deliveries = append(o.decoder.Deliveries, oracle.Delivery{
			At: network.Elapsed(), Gateway: o.node.id, Programme: network.options.Equipment.Encoders[binary.BigEndian.Uint32(message[numberOffset:])].Programme,
			Encoder: int(message[encoderOffset]), Index: int(binary.BigEndian.Uint64(message[indexOffset:])),
		})
	}
}

func (recordingOutput) Notify(monotime.Time, driver.Event) {}
func (recordingOutput) Flush(monotime.Time)                {}
func (recordingOutput) FillStatus(*api.OutputStatus)       {}
func (recordingOutput) Close()                             {}
