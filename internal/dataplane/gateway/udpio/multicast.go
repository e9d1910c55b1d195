package udpio

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

func openGroupSocket(group netip.AddrPort, sources []netip.Addr, multicastInterface *net.Interface) (*net.UDPConn, error) {
	connection, err := bindGroup(group, multicastInterface)
	if err != nil {
		return nil, fmt.Errorf("bind group %s: %w", group, err)
	}
	socket, groupAddress := newOptionSetters(connection, group.Addr()), net.UDPAddrFromAddrPort(group)
	if len(sources) == 0 {
		err = socket.JoinGroup(multicastInterface, groupAddress)
	}
	for _, source := range sources {
		err = cmp.Or(err, socket.JoinSourceSpecificGroup(multicastInterface, groupAddress, &net.UDPAddr{IP: source.AsSlice()}))
	}
	if errors.Is(err, unix.ENOBUFS) || errors.Is(err, unix.ENOMEM) {
		err = fmt.Errorf("%w (%s)", err, describeMembershipLimits(group.Addr(), len(sources)))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("join group %s: %w", group.Addr(), err), connection.Close())
	}
	return connection, nil
}

// describeMembershipLimits names every limit on a socket's memberships, because the kernel has one error for them.
func describeMembershipLimits(group netip.Addr, sourceCount int) string {
	if group.Is6() {
		return fmt.Sprintf("raise net.ipv6.mld_max_msf to the %d sources, or net.core.optmem_max", sourceCount)
	}
	return fmt.Sprintf("raise net.ipv4.igmp_max_msf to the %d sources, net.ipv4.igmp_max_memberships or net.core.optmem_max", sourceCount)
}

// bindGroup binds the group's own address. Package net would bind the wildcard
// address, and the socket would get the datagrams of every group on its port.
func bindGroup(group netip.AddrPort, multicastInterface *net.Interface) (*net.UDPConn, error) {
	family, level, allGroupsOption := unix.AF_INET, unix.IPPROTO_IP, unix.IP_MULTICAST_ALL
	if group.Addr().Is6() {
		family, level, allGroupsOption = unix.AF_INET6, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_ALL
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), group.String())
	defer file.Close()
	if group.Addr().Is6() { // Linux matches an IPv6 membership by its group alone, whichever interface has the datagram.
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, multicastInterface.Index)
	}
	if err := errors.Join(
		err,
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		// ip(7): otherwise the socket also gets what other sockets have joined on other interfaces.
		unix.SetsockoptInt(descriptor, level, allGroupsOption, 0),
		unix.Bind(descriptor, newGroupAddress(group, multicastInterface)),
	); err != nil {
		return nil, err
	}
	connection, err := net.FilePacketConn(file)
	udpConnection, _ := connection.(*net.UDPConn)
	return udpConnection, err
}

func newGroupAddress(group netip.AddrPort, multicastInterface *net.Interface) unix.Sockaddr {
	if group.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: group.Addr().As4(), Port: int(group.Port())}
	}
	return &unix.SockaddrInet6{Addr: group.Addr().As16(), Port: int(group.Port()), ZoneId: uint32(multicastInterface.Index)}
}

// findMulticastInterface returns nil when the URL leaves the choice to the routing table.
func findMulticastInterface(group netip.Addr, options endpoint.SocketOptions) (found *net.Interface, err error) {
	if name := cmp.Or(options.Interface, group.Zone()); name != "" {
		found, err = findInterfaceByName(name)
	} else if options.LocalAddress.IsValid() {
		found, err = findInterfaceByAddress(options.LocalAddress)
	}
	return found, err
}

func findInterfaceByName(nameOrIndex string) (found *net.Interface, err error) {
	if index, parseErr := strconv.Atoi(nameOrIndex); parseErr == nil {
		found, err = net.InterfaceByIndex(index)
	} else {
		found, err = net.InterfaceByName(nameOrIndex)
	}
	if err != nil {
		return nil, fmt.Errorf("find interface %q: %w", nameOrIndex, err)
	}
	return found, nil
}

func findInterfaceByAddress(local netip.Addr) (*net.Interface, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, fmt.Errorf("list interfaces: %w", err)
	}
	isLocal := func(address net.Addr) bool {
		network, isIP := address.(*net.IPNet)
		return isIP && network.IP.Equal(local.AsSlice())
	}
	for index := range interfaces {
		if addresses, err := interfaces[index].Addrs(); err == nil && slices.ContainsFunc(addresses, isLocal) {
			return &interfaces[index], nil
		}
	}
	return nil, fmt.Errorf("no interface has the address %s", local)
}

// convertZoneToIndex gives an IPv6 zone the numeric form that udpbatch needs.
func convertZoneToIndex(address netip.AddrPort) (netip.AddrPort, error) {
	if address.Addr().Zone() == "" {
		return address, nil
	}
	zone, err := findInterfaceByName(address.Addr().Zone())
	if err != nil {
		return address, err
	}
	return netip.AddrPortFrom(address.Addr().WithZone(strconv.Itoa(zone.Index)), address.Port()), nil
}
