package endpoint

import (
	"maps"
	"reflect"
	"strings"
)

// SharesAddress reports whether one gateway cannot use both endpoints for two streams at a
// time: both listen on one address, or both are outputs with one destination.
func (e Endpoint) SharesAddress(other Endpoint) bool {
	return e.ConflictsWith(other) || e.hasSameDestination(other)
}

// SharesDestination reports whether two outputs at gateways of the same site send to one address.
func (p Placement) SharesDestination(other Placement) bool {
	return p.hasSameDestination(other.Endpoint) && (!p.IP.IsLoopback() || p.Gateway.sharesMachineWith(other.Gateway))
}

// hasSameDestination includes an SRT caller's stream id, and the interface of a multicast group if both URLs select one.
func (e Endpoint) hasSameDestination(other Endpoint) bool {
	switch {
	case !e.isSender() || !other.isSender() || e.Port != other.Port:
		return false
	case !strings.EqualFold(strings.TrimSuffix(e.Host, "."), strings.TrimSuffix(other.Host, ".")):
		return false
	case e.Scheme == SchemeSRT && other.Scheme == SchemeSRT:
		return maps.Equal(ParseStreamID(e.SRT.StreamID), ParseStreamID(other.SRT.StreamID))
	case e.IP.IsMulticast():
		return e.mayShareInterface(other)
	}
	return true
}

func (e Endpoint) mayShareInterface(other Endpoint) bool {
	return mayBeEqual(e.Socket.Interface, other.Socket.Interface) && mayBeEqual(e.Socket.LocalAddress, other.Socket.LocalAddress)
}

// getSource returns the address that a sender or a caller binds, as a listener. Its port is zero if the kernel chooses it.
func (e Endpoint) getSource() Endpoint {
	source := Endpoint{Scheme: SchemeUDP, Direction: Input, IP: e.Socket.LocalAddress, Port: uint16(e.Socket.LocalPort)}
	if source.IP.IsValid() {
		source.Host = source.IP.String()
	}
	return source
}

// ConflictsBySourcePort reports whether the source port of either endpoint keeps one gateway from binding the other.
// Two outputs with one destination do not conflict, because they are never open together.
func (e Endpoint) ConflictsBySourcePort(other Endpoint) bool {
	getBound := func(e Endpoint) Endpoint {
		if e.IsListener() {
			return e
		}
		return e.getSource()
	}
	return (!e.IsListener() || !other.IsListener()) && !e.hasSameDestination(other) && getBound(e).Port != 0 && getBound(e).ConflictsWith(getBound(other))
}

func (e Endpoint) isSender() bool { return e.Direction == Output && e.Port != 0 && !e.IsListener() }

// mayBeEqual compares two options whose zero value leaves the choice to the kernel.
func mayBeEqual[T comparable](a, b T) bool {
	var unset T
	return a == b || a == unset || b == unset
}

// Equal reports whether the two URLs have the same meaning, so that one socket can serve both.
func (e Endpoint) Equal(other Endpoint) bool {
	isListener := e.IsListener()
	e.rawURL, e.ambiguity, e.SRT.mode = other.rawURL, other.ambiguity, other.SRT.mode
	return isListener == other.IsListener() && reflect.DeepEqual(e, other)
}
