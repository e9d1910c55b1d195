package api

// Topology is the network as a topology file describes it.
type Topology struct {
	// Version is set by an export. A change that names another version is refused.
	Version  uint64            `json:"version,omitempty"`
	Managers []TopologyManager `json:"managers,omitempty"`
	Relays   []TopologyNode    `json:"relays"`
	Sites    []TopologyNode    `json:"sites"`
	Links    []TopologyLink    `json:"links"`
}

// TopologyManager is one manager replica of a real deployment.
type TopologyManager struct {
	ID string `json:"id"`
	// Address is the host:port of the HTTPS API.
	Address string `json:"address"`
	// RaftAddress is the host:port for replication. The default is the port after Address.
	RaftAddress string `json:"raft_address,omitempty"`
}

// TopologyNode is a relay or a site.
type TopologyNode struct {
	ID        string   `json:"id"`
	Latitude  *float64 `json:"latitude,omitempty"`
	Longitude *float64 `json:"longitude,omitempty"`
	// Address is the node's host:port: UDP for overlay links, TCP for its control endpoint.
	Address string `json:"address,omitempty"`
}

// TopologyLink joins two nodes. Capacity is per direction and delay is one way.
type TopologyLink struct {
	A            string  `json:"a"`
	B            string  `json:"b"`
	CapacityMbps float64 `json:"capacity_mbps"`
	DelayMs      float64 `json:"delay_ms"`
	// MTU is the largest IP packet in bytes. Zero means 1500.
	MTU int `json:"mtu,omitempty"`
}
