// Package endpoint parses the URLs of stream inputs and outputs. The manager
// uses it to validate requests and to redact responses, and the gateway to open sockets.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"unicode"
)

// MaxURLLength is the longest URL that Parse accepts, in bytes.
const MaxURLLength = 2048

// Schemes of a parsed Endpoint. Parse maps rtp:// to SchemeUDP.
const (
	SchemeUDP = "udp"
	SchemeSRT = "srt"
	// SchemeProbe is the traffic generator and verifier of an emulated cluster.
	SchemeProbe = "probe"
	// SchemeNative is the native protocol. It has no URL: an empty input URL selects it.
	SchemeNative = "native"
)

// Direction tells whether messages enter or leave the overlay at an endpoint.
type Direction uint8

// Directions.
const (
	Input Direction = iota
	Output
)

// Endpoint is a validated input or output URL.
type Endpoint struct {
	Scheme    string
	Direction Direction
	// Host is a DNS name, an IP address, or empty for every local address.
	Host string
	// IP is valid when Host is an IP address or "localhost".
	IP   netip.Addr
	Port uint16
	// Sources restricts the remote addresses that a listening endpoint accepts.
	Sources SourceFilter
	Socket  SocketOptions
	// BufferSize is the socket buffer of a udp:// URL in bytes. Zero selects the default.
	BufferSize int
	// UsesOffload turns on GSO or GRO for a udp:// URL, which a stream of several Gbit/s needs. It is off because no peer
	// confirms that the host's offload works, and because drop counts become lower bounds. See journal/output-workers.md.
	UsesOffload bool
	SRT         SRTOptions
	// ProbeOptions holds the query of a probe:// URL, which this package does not interpret.
	ProbeOptions url.Values

	rawURL    string
	ambiguity error
}

// ParseInput parses the input URL of a stream. The empty URL selects the native protocol.
func ParseInput(rawURL string) (Endpoint, error) {
	if rawURL == "" {
		return NewNative(Input), nil
	}
	return Parse(rawURL, Input)
}

// ParseOutput parses one output URL of a stream.
func ParseOutput(rawURL string) (Endpoint, error) { return Parse(rawURL, Output) }

// NewNative returns the endpoint of the native protocol.
func NewNative(direction Direction) Endpoint {
	return Endpoint{Scheme: SchemeNative, Direction: direction, rawURL: SchemeNative}
}

// Parse validates rawURL for use in direction. Its errors never contain a passphrase.
func Parse(rawURL string, direction Direction) (Endpoint, error) {
	if len(rawURL) > MaxURLLength {
		return Endpoint{}, fmt.Errorf("URL has %d bytes, the limit is %d", len(rawURL), MaxURLLength)
	}
	parsed := Endpoint{Direction: direction, Socket: SocketOptions{TTL: DefaultTTL}, rawURL: rawURL}
	if err := parsed.parse(rawURL); err != nil {
		return Endpoint{}, fmt.Errorf("URL %q: %s", parsed, Redact(err.Error()))
	}
	return parsed, nil
}

func (e *Endpoint) parse(rawURL string) error {
	if strings.ContainsFunc(rawURL, unicode.IsControl) {
		return errors.New("contains a control character")
	}
	// The query bypasses net/url, because an SRT stream id may hold an unescaped "#".
	base, query, _ := strings.Cut(rawURL, "?")
	scheme, authority, _ := strings.Cut(base, "://")
	switch strings.ToLower(scheme) {
	case SchemeUDP, "rtp":
		e.Scheme = SchemeUDP
		return e.parseSocketURL(authority, query, udpOptions, e.validateUDP)
	case SchemeSRT:
		e.Scheme = SchemeSRT
		e.SRT = defaultSRTOptions
		return e.parseSocketURL(authority, query, srtOptions, e.validateSRT)
	case SchemeProbe:
		e.Scheme, e.Host = SchemeProbe, authority
		var err error
		e.ProbeOptions, err = url.ParseQuery(query)
		return err
	default:
		return errors.New("must start with udp://, rtp:// or srt://")
	}
}

func (e *Endpoint) parseSocketURL(authority, query string, options optionTable, validate func() error) error {
	if err := e.parseAuthority(authority); err != nil {
		return err
	}
	if err := options.apply(e, query); err != nil {
		return err
	}
	switch {
	case e.IsListener():
		if err := e.adoptLocalAddress(); err != nil {
			return err
		}
	case len(e.Sources.Allowed)+len(e.Sources.Blocked) > 0:
		return errors.New("options sources and block apply only where the gateway listens")
	case e.isWildcard():
		return errors.New("needs the host to send to")
	}
	return validate()
}

func (e *Endpoint) parseAuthority(authority string) error {
	// VLC and ffmpeg users mark a local address with a leading "@".
	authority = strings.TrimSuffix(strings.TrimPrefix(authority, "@"), "/")
	host, portText, err := net.SplitHostPort(authority)
	if err != nil {
		return errors.New("address must have the form HOST:PORT, with an IPv6 address in brackets")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return fmt.Errorf("port is %q, must be 1 to 65535", portText)
	}
	e.Host, e.Port = strings.Replace(host, "%25", "%", 1), uint16(port)
	if strings.EqualFold(host, "localhost") {
		e.Host = "127.0.0.1"
	}
	if ip, err := netip.ParseAddr(e.Host); err == nil {
		e.IP = ip.Unmap()
		e.Host = e.IP.String()
	} else if host != "" && !isHostName(host) {
		return fmt.Errorf("host %q is neither an IP address nor a DNS name", host)
	}
	return nil
}

// isHostName requires a letter in the last label, which rules out mistyped IPv4 addresses.
func isHostName(host string) bool {
	isLetter := func(r rune) bool { return r < unicode.MaxASCII && unicode.IsLetter(r) }
	isInvalid := func(r rune) bool { return !isLetter(r) && (r < '0' || r > '9') && r != '_' && r != '-' }
	var label string
	for label = range strings.SplitSeq(strings.TrimSuffix(host, "."), ".") {
		if label == "" || strings.ContainsFunc(label, isInvalid) {
			return false
		}
	}
	return strings.ContainsFunc(label, isLetter)
}

// String returns the URL as Redact leaves it.
func (e Endpoint) String() string { return Redact(e.rawURL) }

// CheckUnambiguous returns an error if the URL parses, but probably not to what its author
// meant: an empty or a repeated option can silently remove a restriction. The manager
// refuses such a URL in a request. Parse accepts it, because an admitted stream may have it.
func (e Endpoint) CheckUnambiguous() error { return e.ambiguity }

// IsListener reports whether the gateway binds the endpoint's address.
func (e Endpoint) IsListener() bool {
	switch e.Scheme {
	case SchemeUDP:
		return e.Direction == Input
	case SchemeSRT:
		return e.SRT.mode == modeListener || e.SRT.mode == "" && e.isWildcard()
	default:
		return false
	}
}

func (e Endpoint) isWildcard() bool { return e.Host == "" || e.IP.IsUnspecified() }

// ConflictsWith reports whether one gateway cannot serve both endpoints,
// because both listen on the same address. Inputs may share a multicast group,
// and SRT listeners may share an address if CanShareListener allows it.
func (e Endpoint) ConflictsWith(other Endpoint) bool {
	if !e.IsListener() || !other.IsListener() || e.Port != other.Port {
		return false
	}
	if e.Host != other.Host {
		return e.overlapsByWildcard(other) || other.overlapsByWildcard(e)
	}
	if e.Scheme == SchemeSRT && other.Scheme == SchemeSRT {
		return !e.CanShareListener(other)
	}
	return !e.IP.IsMulticast()
}

// Covers reports whether a UDP input at e would get every unicast datagram that one at other gets, apart from their source filters.
func (e Endpoint) Covers(other Endpoint) bool {
	isUnicastUDP := e.Scheme == SchemeUDP && other.Scheme == SchemeUDP && !e.IP.IsMulticast() && !other.IP.IsMulticast()
	return isUnicastUDP && e.Port == other.Port && (e.Host == other.Host || e.overlapsByWildcard(other))
}

// overlapsByWildcard reports whether e is a wildcard address that covers other.
// The empty host covers both address families, 0.0.0.0 and :: only their own.
func (e Endpoint) overlapsByWildcard(other Endpoint) bool {
	return e.Host == "" || e.IP.IsUnspecified() && other.IP.IsValid() && e.IP.Is4() == other.IP.Is4()
}
