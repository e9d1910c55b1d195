package endpoint

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	modeListener = "listener"
	modeCaller   = "caller"

	minPassphraseLength = 10
	maxPassphraseLength = 79
	maxStreamIDLength   = 512

	// maxLatencyMs separates the two units of the latency option: srt-live-transmit
	// counts milliseconds and ffmpeg microseconds, and no useful value is valid in both.
	maxLatencyMs = 10_000
)

// SRTOptions holds the options of an srt:// URL.
type SRTOptions struct {
	// StreamID is what a caller sends, or what a listener requires of its callers.
	StreamID   string
	Passphrase string
	// KeyLength is the AES key's length in bytes.
	KeyLength int
	// ReceiveLatency and PeerLatency are the minimum SRT latencies toward and from the gateway.
	ReceiveLatency time.Duration
	PeerLatency    time.Duration

	// mode is empty when the URL leaves it to the host: a wildcard listens, any other host is called.
	mode string
}

var defaultSRTOptions = SRTOptions{KeyLength: 16, ReceiveLatency: 120 * time.Millisecond, PeerLatency: 120 * time.Millisecond}

var srtOptionParsers = optionParsers{
	"mode":         parseMode,
	"streamid":     parseStreamIDOption,
	"srt_streamid": parseStreamIDOption,
	"passphrase":   parsePassphrase,
	"pbkeylen":     parseKeyLength,
	"sources":      parseSources,
	"source":       parseSources,
	"transtype":    parseTransmissionType,
	"rcvlatency":   func(e *Endpoint, value string) error { return parseLatency(value, &e.SRT.ReceiveLatency) },
	"peerlatency":  func(e *Endpoint, value string) error { return parseLatency(value, &e.SRT.PeerLatency) },
	"latency": func(e *Endpoint, value string) error {
		return parseLatency(value, &e.SRT.ReceiveLatency, &e.SRT.PeerLatency)
	},

	"pkt_size":        ignoreOption,
	"payload_size":    ignoreOption,
	"payloadsize":     ignoreOption,
	"timeout":         ignoreOption,
	"listen_timeout":  ignoreOption,
	"connect_timeout": ignoreOption,
	"conntimeo":       ignoreOption,
}

func parseMode(e *Endpoint, value string) error {
	switch value {
	case modeListener, "server":
		e.SRT.mode = modeListener
	case modeCaller, "client":
		e.SRT.mode = modeCaller
	default:
		return fmt.Errorf("is %q, must be listener or caller", value)
	}
	return nil
}

func parseStreamIDOption(e *Endpoint, value string) error {
	if len(value) > maxStreamIDLength {
		return fmt.Errorf("has %d bytes, the limit is %d", len(value), maxStreamIDLength)
	}
	e.SRT.StreamID = value
	return nil
}

func parsePassphrase(e *Endpoint, value string) error {
	if value == RedactedValue {
		return errors.New("is the placeholder from an API response, send the real value")
	}
	if len(value) < minPassphraseLength || len(value) > maxPassphraseLength {
		return fmt.Errorf("must have %d to %d bytes", minPassphraseLength, maxPassphraseLength)
	}
	e.SRT.Passphrase = value
	return nil
}

func parseKeyLength(e *Endpoint, value string) error {
	if parseInteger(&e.SRT.KeyLength, value, 16, 32) != nil || e.SRT.KeyLength%8 != 0 {
		return fmt.Errorf("is %q, must be 16, 24 or 32", value)
	}
	return nil
}

func parseTransmissionType(_ *Endpoint, value string) error {
	if value != "live" {
		return fmt.Errorf("is %q, only live is supported", value)
	}
	return nil
}

func parseLatency(value string, destinations ...*time.Duration) error {
	var number int
	if err := parseInteger(&number, value, 0, maxLatencyMs*1000); err != nil {
		return err
	}
	unit := time.Millisecond
	if number > maxLatencyMs {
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

// CanShareListener reports whether one listening socket can serve both sets of options.
func (o SRTOptions) CanShareListener(other SRTOptions) bool {
	resource, otherResource := ParseStreamID(o.StreamID).Resource, ParseStreamID(other.StreamID).Resource
	return resource != "" && otherResource != "" && resource != otherResource &&
		o.ReceiveLatency == other.ReceiveLatency && o.PeerLatency == other.PeerLatency
}

// StreamID holds the keys of an SRT stream id that select a stream.
type StreamID struct {
	// Resource is the whole of a plain stream id, or the r key of the "#!::" form.
	Resource string
	// Mode is the m key: "publish", "request", "bidirectional" or empty.
	Mode string
}

// ParseStreamID interprets an SRT stream id. It ignores vendors' keys.
func ParseStreamID(streamID string) StreamID {
	pairs, isStructured := strings.CutPrefix(streamID, "#!::")
	if !isStructured {
		return StreamID{Resource: streamID}
	}
	var parsed StreamID
	for pair := range strings.SplitSeq(pairs, ",") {
		switch key, value, _ := strings.Cut(pair, "="); key {
		case "r":
			parsed.Resource = value
		case "m":
			parsed.Mode = value
		}
	}
	return parsed
}
