package srtio

import (
	"cmp"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const (
	// handshakeTimeout covers the two round trips of a handshake over two satellite hops, with repetitions.
	handshakeTimeout = 5 * time.Second
	// libraryIdleTimeout leaves a silent peer to connection.monitor, which first delivers what has arrived.
	libraryIdleTimeout = 30 * 24 * time.Hour
	// minKeyRefreshRate is the fewest packets in which a key can be retired, and the next one announced.
	minKeyRefreshRate = 3
)

// newConfig returns gosrt's settings without those that select one stream of a listener.
func newConfig(options endpoint.SRTOptions) srt.Config {
	config := srt.DefaultConfig()
	config.ConnectionTimeout, config.PeerIdleTimeout = handshakeTimeout, libraryIdleTimeout
	config.ReceiverLatency, config.PeerLatency, config.SendDropDelay = options.ReceiveLatency, options.PeerLatency, options.SendDropDelay
	config.LossMaxTTL, config.PacketFilter = uint32(options.ReorderTolerance), options.PacketFilter

	config.MSS = uint32(options.MSS)
	config.PayloadSize = config.MSS - srt.UDP_HEADER_SIZE - srt.SRT_HEADER_SIZE
	// This bound is fixed for all the streams of a listener. The monitor adds one that follows each stream's rate.
	config.FC = proxy.MaxBufferedPacketCount
	config.ReceiverBufferSize = proxy.MaxBufferedPacketCount * config.MSS
	config.UDPReceiveBufferSize = proxy.SocketBufferSize

	config.PBKeylen, config.CryptoMode = options.KeyLength, options.CryptoMode
	config.KMRefreshRate = max(cmp.Or(uint64(options.KeyRefreshRate), config.KMRefreshRate), minKeyRefreshRate)
	config.KMPreAnnounce = min(cmp.Or(uint64(options.KeyPreAnnounce), config.KMPreAnnounce), (config.KMRefreshRate-1)/2)
	return config
}
