package udpio

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// interfaceSelector is the part of an input's URL that selects its interface. Exactly one field is set.
type interfaceSelector struct {
	name         string
	localAddress netip.Addr
	routedGroup  netip.Addr
}

// newInterfaceSelector needs dependsOnInterface(local).
func newInterfaceSelector(local netip.Addr, options endpoint.SocketOptions) interfaceSelector {
	switch name := cmp.Or(options.Interface, local.Zone()); {
	case name != "":
		return interfaceSelector{name: name}
	case options.LocalAddress.IsValid():
		return interfaceSelector{localAddress: options.LocalAddress}
	default:
		return interfaceSelector{routedGroup: local}
	}
}

func (s interfaceSelector) findIndex() (int, error) {
	if s.routedGroup.IsValid() {
		index, err := findRouteIndex(s.routedGroup)
		if err != nil {
			return 0, fmt.Errorf("find the route to group %s (option interface or localaddr selects the network): %w", s.routedGroup, err)
		}
		return index, nil
	}
	found, err := findMulticastInterface(netip.Addr{}, endpoint.SocketOptions{Interface: s.name, LocalAddress: s.localAddress})
	if err != nil {
		return 0, err
	}
	return found.Index, nil
}

// findRouteIndex returns the index of the interface to which the routing table leads group; see rtnetlink(7).
func findRouteIndex(group netip.Addr) (int, error) {
	descriptor, err := openNetlinkSocket(0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	if _, err := unix.Write(descriptor, encodeRouteRequest(group)); err != nil {
		return 0, err
	}
	response := make([]byte, 1024)
	size, err := unix.Read(descriptor, response) // The kernel has answered within the write.
	if err != nil {
		return 0, err
	}
	messages, err := syscall.ParseNetlinkMessage(response[:size])
	if err != nil {
		return 0, err
	}
	if messages[0].Header.Type == unix.NLMSG_ERROR {
		return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(messages[0].Data)))
	}
	attributes, err := syscall.ParseNetlinkRouteAttr(&messages[0])
	for _, attribute := range attributes {
		if attribute.Attr.Type == unix.RTA_OIF {
			return int(binary.NativeEndian.Uint32(attribute.Value)), nil
		}
	}
	return 0, cmp.Or(err, errors.New("the route has no interface"))
}

func encodeRouteRequest(destination netip.Addr) []byte {
	address := destination.AsSlice()
	var request struct {
		Header    unix.NlMsghdr
		Route     unix.RtMsg
		Attribute unix.RtAttr
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request) + len(address)), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST}
	request.Route = unix.RtMsg{Family: unix.AF_INET, Dst_len: uint8(destination.BitLen())}
	if destination.Is6() {
		request.Route.Family = unix.AF_INET6
	}
	request.Attribute = unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(address)), Type: unix.RTA_DST}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // Every field has a fixed size.
	return append(encoded, address...)
}
