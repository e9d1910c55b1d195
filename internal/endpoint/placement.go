package endpoint

// NodeAddress is the host and the UDP port of a relay or a gateway. The zero value is an unknown address.
type NodeAddress struct {
	socket Endpoint
}

// ParseNodeAddress returns the zero value unless address has the form host:port.
func ParseNodeAddress(address string) NodeAddress {
	socket := Endpoint{Scheme: SchemeUDP, Direction: Input}
	if socket.parseAuthority(address) != nil {
		return NodeAddress{}
	}
	return NodeAddress{socket}
}

// GetPort returns the node's UDP port.
func (a NodeAddress) GetPort() uint16 { return a.socket.Port }

func (a NodeAddress) sharesMachineWith(other NodeAddress) bool {
	return a.socket.Host != "" && a.socket.Host == other.socket.Host || a.socket.IP.IsLoopback() && other.socket.IP.IsLoopback()
}

// Placement is an endpoint at a gateway. The gateway's address decides what
// a wildcard, a loopback address or a multicast group refers to.
type Placement struct {
	Endpoint
	Gateway NodeAddress
}

// Occupies reports whether the endpoint binds the address of node, or sends to it.
func (p Placement) Occupies(node NodeAddress) bool {
	nodeSocket := Placement{node.socket, node}
	if p.IsListener() {
		isLocal := p.Gateway.sharesMachineWith(node)
		return p.reaches(nodeSocket) || isLocal && p.Port == nodeSocket.Port && p.coversHostOf(node.socket)
	}
	source := p.getSource()
	return p.reaches(nodeSocket) || source.Port != 0 && Placement{source, p.Gateway}.Occupies(node)
}

// Feeds reports whether the messages of the output p enter input.
func (p Placement) Feeds(input Placement) bool {
	if p.Scheme != input.Scheme || p.IsListener() == input.IsListener() {
		return false
	}
	caller, listener := p, input
	if p.IsListener() {
		caller, listener = input, p
	}
	return caller.reaches(listener) && ParseStreamID(listener.SRT.StreamID).Accepts(ParseStreamID(caller.SRT.StreamID))
}

// reaches reports whether listener gets a datagram that p's gateway sends to p's address.
func (p Placement) reaches(listener Placement) bool {
	isLocal := p.Gateway.sharesMachineWith(listener.Gateway)
	switch {
	case p.Port != listener.Port || p.isWildcard():
		return false
	case p.IP.IsMulticast():
		// Sites commonly use one group on their separate networks.
		return isLocal && p.IP == listener.IP && p.mayShareInterface(listener.Endpoint)
	case p.IP.IsLoopback():
		return isLocal && listener.coversHostOf(p.Endpoint)
	default:
		return p.Host == listener.Host || p.Host == listener.Gateway.socket.Host && listener.coversHostOf(p.Endpoint)
	}
}

// coversHostOf reports whether e listens on the host of local, which is an address or a name of e's machine.
func (e Endpoint) coversHostOf(local Endpoint) bool {
	return e.Host == local.Host || e.overlapsByWildcard(local) || e.isWildcard() && !local.IP.IsValid()
}
