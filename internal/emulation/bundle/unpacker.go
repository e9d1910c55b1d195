package bundle

import (
	"net/netip"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxClockDrift is the highest rate at which the clocks of two hosts are expected to diverge.
const maxClockDrift = 200e-6

// unpacker restores the datagrams that reach one socket in bundles.
type unpacker struct {
	dictionary *dictionary
	onTransit  TransitFunc
	clocks     map[netip.Addr]*remoteClock
	// buffer holds the data of every datagram since the latest reset, and datagrams the result of the latest call.
	buffer    []byte
	datagrams []udpbatch.Message
}

// remoteClock converts the times of another host. It takes the fastest recent bundle to have had no transit time.
type remoteClock struct {
	offset    time.Duration
	updatedAt monotime.Time
}

// convertSendTime returns the local time at which a bundle was sent, which is at most arrivedAt.
func (c *remoteClock) convertSendTime(sentAt time.Duration, arrivedAt monotime.Time) monotime.Time {
	offset := arrivedAt.Sub(monotime.Time(sentAt))
	if c.updatedAt != 0 {
		drift := time.Duration(maxClockDrift * float64(max(0, arrivedAt.Sub(c.updatedAt))))
		offset = min(offset, c.offset+drift)
	}
	c.offset = offset
	c.updatedAt = max(c.updatedAt, arrivedAt)
	return monotime.Time(sentAt).Add(offset)
}

// reset invalidates the data of all earlier datagrams.
func (u *unpacker) reset() { u.buffer = u.buffer[:0] }

// unpackMessage is a wan.Unpacker. The kernel may have merged bundles and plain datagrams into message.
func (u *unpacker) unpackMessage(message *udpbatch.Message) []udpbatch.Message {
	u.datagrams = u.datagrams[:0]
	hasBundle := false
	for datagram := range message.Datagrams() {
		sentAt, isBundle := parseHeader(datagram)
		if !isBundle {
			u.addDatagrams(message, message.ArrivedAt, datagram, len(datagram))
			continue
		}
		hasBundle = true
		host := message.Source.Addr()
		if u.clocks[host] == nil {
			u.clocks[host] = &remoteClock{}
		}
		departedAt := u.clocks[host].convertSendTime(sentAt, message.ArrivedAt)
		u.onTransit(host, departedAt, message.ArrivedAt)
		u.buffer = u.dictionary.expandBundle(u.buffer, datagram, func(expanded record) {
			u.addDatagrams(message, departedAt.Add(-expanded.age), expanded.data, expanded.datagramSize)
		})
	}
	if !hasBundle || len(u.datagrams) == 0 {
		return nil
	}
	return u.datagrams
}

func (u *unpacker) addDatagrams(message *udpbatch.Message, enteredAt monotime.Time, data []byte, segmentSize int) {
	u.datagrams = append(u.datagrams, udpbatch.Message{
		Data: data, SegmentSize: segmentSize, Source: message.Source, Destination: message.Destination, ArrivedAt: enteredAt,
	})
}
