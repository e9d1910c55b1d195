package endpoint

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"strings"
)

// Limits of Endpoint.BufferSize. Like the kernel, the parser moves other sizes into this range.
const (
	minBufferSize = 4096
	maxBufferSize = 1 << 28
)

var udpOptions = optionTable{
	localAddressOption, sourcesOption, blockOption, ttlOption, tosOption,
	{[]string{"interface", "iface"}, parseInterface},
	{[]string{"localport", "local_port", "localrtpport", "local_rtpport"}, parseLocalPort},
	{[]string{"buffer_size"}, parseBufferSize},
	{[]string{"rcvbuf"}, parseBufferSize},
	{[]string{"sndbuf"}, parseBufferSize},
	{[]string{"dscp"}, parseDSCP},
	{[]string{"offload"}, parseOffload},
	{[]string{"fec"}, func(*Endpoint, string) error { return errors.New("is not supported: a stream carries one port") }},
	{names: strings.Fields(`bitrate broadcast burst_bits connect fifo_size local_rtcpport localrtcpport mcloop multicast
		overrun_nonfatal pkt_size reuse reuse_socket rtcp_port rtcpport timeout udplite_coverage write_to_source`)},
}

func parseBufferSize(e *Endpoint, value string) error {
	var size int
	err := parseInteger(&size, value, 0, math.MaxInt32)
	if size > 0 {
		e.BufferSize = min(max(size, e.BufferSize, minBufferSize), maxBufferSize)
	}
	return err
}

func parseOffload(e *Endpoint, value string) error {
	if value != "1" {
		return fmt.Errorf("is %q, must be 1 or left out", value)
	}
	e.UsesOffload = true
	return nil
}

func parseDSCP(e *Endpoint, value string) error {
	codePoint := e.Socket.TOS >> 2
	err := parseInteger(&codePoint, value, 0, 63)
	e.Socket.TOS = codePoint << 2
	return err
}

func (e *Endpoint) validateUDP() error {
	if e.Socket.Interface != "" && !e.IP.IsMulticast() {
		return errors.New("option interface applies only to a multicast group")
	}
	for _, address := range append([]netip.Addr{e.Socket.LocalAddress}, e.Sources.Allowed...) {
		if address.IsValid() && e.IP.IsValid() && address.Is4() != e.IP.Is4() {
			return fmt.Errorf("%s and %s belong to different address families", address, e.IP)
		}
	}
	return nil
}
