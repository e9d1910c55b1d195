package endpoint

import (
	"errors"
	"fmt"
	"net/netip"
)

// UDPOptions holds the options of a udp:// URL. Zero values select the defaults.
type UDPOptions struct {
	// LocalAddress selects the multicast interface by its address, and is an output's source address.
	LocalAddress netip.Addr
	// Interface selects the multicast interface by its name.
	Interface string
	// LocalPort is an output's source port.
	LocalPort int
	// TTL is an output's time to live, or hop limit in IPv6.
	TTL int
	// TOS is an output's type-of-service byte, or traffic class in IPv6.
	TOS int
	// BufferSize is the socket buffer's size in bytes.
	BufferSize int
}

var udpOptionParsers = optionParsers{
	"localaddr":   parseLocalAddress,
	"adapter":     parseLocalAddress,
	"interface":   parseInterface,
	"iface":       parseInterface,
	"sources":     parseSources,
	"source":      parseSources,
	"buffer_size": parseBufferSize,
	"rcvbuf":      parseBufferSize,
	"sndbuf":      parseBufferSize,
	"localport":   func(e *Endpoint, value string) error { return parseInteger(&e.UDP.LocalPort, value, 1, 65535) },
	"ttl":         func(e *Endpoint, value string) error { return parseInteger(&e.UDP.TTL, value, 1, 255) },
	"iptos":       func(e *Endpoint, value string) error { return parseInteger(&e.UDP.TOS, value, 0, 255) },

	"pkt_size":         ignoreOption,
	"fifo_size":        ignoreOption,
	"overrun_nonfatal": ignoreOption,
	"reuse":            ignoreOption,
	"timeout":          ignoreOption,
}

func parseLocalAddress(e *Endpoint, value string) error {
	address, err := netip.ParseAddr(value)
	if err != nil || address.IsMulticast() {
		return fmt.Errorf("is %q, must be a local IP address", value)
	}
	if !address.IsUnspecified() {
		e.UDP.LocalAddress = address.Unmap()
	}
	return nil
}

func parseInterface(e *Endpoint, value string) error {
	e.UDP.Interface = value
	return nil
}

func parseBufferSize(e *Endpoint, value string) error {
	return parseInteger(&e.UDP.BufferSize, value, 4096, 1<<28)
}

func (e *Endpoint) validateUDP() error {
	if e.UDP.Interface != "" && !e.IP.IsMulticast() {
		return errors.New("option interface applies only to a multicast group")
	}
	if e.Direction == Input && e.UDP.LocalPort != 0 {
		return errors.New("option localport applies only to an output")
	}
	if e.Direction == Input && e.UDP.LocalAddress.IsValid() && !e.IP.IsMulticast() && e.UDP.LocalAddress != e.IP {
		return errors.New("a unicast input takes its local address as the host, not as option localaddr")
	}
	for _, address := range append([]netip.Addr{e.UDP.LocalAddress}, e.Sources...) {
		if address.IsValid() && e.IP.IsValid() && address.Is4() != e.IP.Is4() {
			return fmt.Errorf("%s and %s belong to different address families", address, e.IP)
		}
	}
	return nil
}
