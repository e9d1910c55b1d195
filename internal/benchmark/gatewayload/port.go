package gatewayload

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// An output's port has portFactor times its payload rate, as 100 Mbit/s for a stream of 80.
	portFactor = 1.25
	// frameOverhead is the size of the UDP, IPv4 and Ethernet headers, with the preamble and the gap between frames.
	frameOverhead = 66
)

// port models the queue of a switch port in front of one decoder.
type port struct {
	bytesPerSecond float64
	idleAt         monotime.Time
	// maxima holds the longest queue, in bytes, of each second up to currentSecond that had a datagram.
	maxima        []float64
	currentSecond monotime.Time
}

func newPort(payloadBps float64) *port { return &port{bytesPerSecond: payloadBps * portFactor / 8} }

func (p *port) addDatagram(arrivedAt monotime.Time, size int) {
	frameSeconds := float64(size+frameOverhead) / p.bytesPerSecond
	p.idleAt = max(p.idleAt, arrivedAt).Add(time.Duration(frameSeconds * float64(time.Second)))
	if second := arrivedAt.Truncate(time.Second); second > p.currentSecond || len(p.maxima) == 0 {
		p.currentSecond = second
		p.maxima = append(p.maxima, 0)
	}
	latest := &p.maxima[len(p.maxima)-1]
	*latest = max(*latest, p.idleAt.Sub(arrivedAt).Seconds()*p.bytesPerSecond)
}

func (p *port) takeMaxima() []float64 {
	maxima := p.maxima
	p.maxima = nil
	return maxima
}
