package endpoint

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/datarhei/gosrt/fec"
)

const (
	modeListener = "listener"
	modeCaller   = "caller"

	minPassphraseLength = 10
	maxPassphraseLength = 79
	maxStreamIDLength   = 512

	// maxMilliseconds separates the two units of a duration: srt-live-transmit counts
	// milliseconds and ffmpeg microseconds, and no useful value is valid in both.
	maxMilliseconds = 10_000
	// maxMicroseconds is the longest latency that a handshake can carry.
	maxMicroseconds = math.MaxUint16 * 1000
)

// MaxPeerLatency is the highest latency that a gateway allows for if only the SRT peer asks for it.
const MaxPeerLatency = 10 * time.Second

// SRTOptions holds the options of an srt:// URL.
type SRTOptions struct {
	SRTTransport
	// StreamID is what a caller sends, or what a listener requires of its callers.
	StreamID   string
	Passphrase string
	// KeyLength is the AES key's length in bytes.
	KeyLength int
	// MinVersion is the lowest SRT version of a peer, as in 0x010502 for 1.5.2.
	MinVersion int
	// PeerIdleTimeoutMs is the silence that ends a connection. Zero selects the default.
	PeerIdleTimeoutMs int

	// mode is empty when the URL leaves it to the host: a wildcard listens, any other host is called.
	mode string
}

// SRTTransport holds the options that apply to every connection of one socket.
type SRTTransport struct {
	// ReceiveLatency and PeerLatency are the minimum SRT latencies toward and from the gateway.
	ReceiveLatency time.Duration
	PeerLatency    time.Duration
	// SendDropDelay extends the time for which the sender retransmits a packet.
	SendDropDelay time.Duration
	// MSS is the largest IP packet in bytes.
	MSS int
	// ReorderTolerance is the most packets that may overtake one before it is reported as lost.
	ReorderTolerance int
	// KeyRefreshRate and KeyPreAnnounce are in packets. Zero selects the default.
	KeyRefreshRate int
	KeyPreAnnounce int
	// CryptoMode is 0 for the caller's choice, 1 for AES-CTR or 2 for AES-GCM.
	CryptoMode int
	// PacketFilter configures forward error correction.
	PacketFilter string
}

var defaultSRTOptions = SRTOptions{
	SRTTransport: SRTTransport{ReceiveLatency: 120 * time.Millisecond, PeerLatency: 120 * time.Millisecond, MSS: 1500},
	KeyLength:    16,
}

var srtOptions = optionTable{
	localAddressOption, sourcesOption, blockOption, ttlOption, tosOption,
	{[]string{"mode"}, parseMode},
	{[]string{"streamid", "srt_streamid"}, parseStreamIDOption},
	{[]string{"passphrase"}, parsePassphrase},
	{[]string{"pbkeylen"}, parseKeyLength},
	{[]string{"transtype", "congestion", "smoother"}, parseTransmissionType},
	{[]string{"packetfilter"}, parsePacketFilter},
	{[]string{"port"}, parseLocalPort},
	{[]string{"bind"}, parseBindAddress},
	{[]string{"bindtodevice"}, parseInterface},
	{[]string{"ipv6only"}, parseIPv6Only},
	{[]string{"rcvlatency"}, func(e *Endpoint, value string) error { return parseDuration(value, &e.SRT.ReceiveLatency) }},
	{[]string{"peerlatency"}, func(e *Endpoint, value string) error { return parseDuration(value, &e.SRT.PeerLatency) }},
	{[]string{"snddropdelay"}, func(e *Endpoint, value string) error { return parseDuration(value, &e.SRT.SendDropDelay) }},
	{[]string{"latency", "tsbpddelay"}, func(e *Endpoint, value string) error {
		return parseDuration(value, &e.SRT.ReceiveLatency, &e.SRT.PeerLatency)
	}},
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.MSS }, 128, 1500, "mss"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.ReorderTolerance }, 0, math.MaxInt32, "lossmaxttl"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.KeyRefreshRate }, 0, math.MaxInt32, "kmrefreshrate"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.KeyPreAnnounce }, 0, math.MaxInt32, "kmpreannounce"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.CryptoMode }, 0, 2, "cryptomode"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.MinVersion }, 0, math.MaxInt32, "minversion"),
	newIntegerOption(func(e *Endpoint) *int { return &e.SRT.PeerIdleTimeoutMs }, 0, math.MaxInt32, "peeridletimeo"),
	// The gateway derives buffers and rates from the stream, always enforces encryption, and retries for ever.
	{names: strings.Fields(`blocking connect_timeout conntimeo drifttracer enforced_encryption enforcedencryption fc ffs
		inputbw linger listen_timeout maxbw maxrexmitbw messageapi mininputbw nakreport oheadbw payload_size
		payloadsize pkt_size rcvbuf recv_buffer_size retransmitalgo send_buffer_size sndbuf timeout tlpktdrop tsbpd
		tsbpdmode udp_rcvbuf udp_sndbuf`)},
}

func parseMode(e *Endpoint, value string) error {
	switch value {
	case modeListener, "server":
		e.SRT.mode = modeListener
	case modeCaller, "client":
		e.SRT.mode = modeCaller
	case "default":
	case "rendezvous":
		return errors.New("must be listener or caller: rendezvous is not supported")
	default:
		return fmt.Errorf("is %q, must be listener or caller", value)
	}
	return nil
}

func parseStreamIDOption(e *Endpoint, value string) error {
	if len(value) > maxStreamIDLength {
		return fmt.Errorf("has %d bytes, the limit is %d", len(value), maxStreamIDLength)
	}
	if value == RedactedValue {
		e.ambiguity = fmt.Errorf("option streamid %w", errPlaceholder)
	}
	e.SRT.StreamID = value
	return nil
}

var errPlaceholder = errors.New("is the placeholder from an API response, send the real value")

func parsePassphrase(e *Endpoint, value string) error {
	if value == RedactedValue {
		return errPlaceholder
	}
	if len(value) < minPassphraseLength || len(value) > maxPassphraseLength {
		return fmt.Errorf("must have %d to %d bytes", minPassphraseLength, maxPassphraseLength)
	}
	e.SRT.Passphrase = value
	return nil
}

func parseKeyLength(e *Endpoint, value string) error {
	if value != "0" && (parseInteger(&e.SRT.KeyLength, value, 16, 32) != nil || e.SRT.KeyLength%8 != 0) {
		return fmt.Errorf("is %q, must be 16, 24 or 32, or 0 for the default", value)
	}
	return nil
}

func parseTransmissionType(_ *Endpoint, value string) error {
	if value != "live" {
		return fmt.Errorf("is %q, only live is supported", value)
	}
	return nil
}

func parsePacketFilter(e *Endpoint, value string) error {
	if err := fec.CheckLocal(value); err != nil {
		return fmt.Errorf("is %q: %w", value, err)
	}
	e.SRT.PacketFilter = value
	return nil
}

// parseBindAddress accepts IP, IP:PORT and :PORT.
func parseBindAddress(e *Endpoint, value string) error {
	host, port, err := net.SplitHostPort(value)
	if err != nil {
		host, port = value, "0"
	}
	if host != "" {
		if err := parseLocalAddress(e, host); err != nil {
			return err
		}
	}
	return parseLocalPort(e, port)
}

// parseIPv6Only turns :: into the empty host, which listens on both address families.
func parseIPv6Only(e *Endpoint, value string) error {
	isIPv6Only := 1
	err := parseInteger(&isIPv6Only, value, 0, 1)
	if isIPv6Only == 0 && e.IP == netip.IPv6Unspecified() {
		e.Host, e.IP = "", netip.Addr{}
	}
	return err
}

func parseDuration(value string, destinations ...*time.Duration) error {
	var number int
	if err := parseInteger(&number, value, 0, maxMicroseconds); err != nil || value == defaultValue {
		return err
	}
	unit := time.Millisecond
	if number > maxMilliseconds {
		unit = time.Microsecond
	}
	for _, destination := range destinations {
		*destination = time.Duration(number) * unit
	}
	return nil
}

func (e *Endpoint) validateSRT() error {
	if e.IP.IsMulticast() {
		return fmt.Errorf("SRT cannot use the multicast address %s", e.IP)
	}
	return nil
}

// CanShareListener reports whether one listening SRT socket can serve both
// endpoints: no caller matches both stream ids, and their other options agree.
func (e Endpoint) CanShareListener(other Endpoint) bool {
	return ParseStreamID(e.SRT.StreamID).excludes(ParseStreamID(other.SRT.StreamID)) && e.CanShareSocket(other)
}

// CanShareSocket reports whether two SRT listeners agree in the options that belong to their socket.
func (e Endpoint) CanShareSocket(other Endpoint) bool {
	return e.SRT.SRTTransport == other.SRT.SRTTransport && e.Socket == other.Socket
}
