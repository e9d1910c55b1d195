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

// TopologyNode is a relay, a site, or one of a site's gateways.
type TopologyNode struct {
	ID        string   `json:"id"`
	Latitude  *float64 `json:"latitude,omitempty"`
	Longitude *float64 `json:"longitude,omitempty"`
	// Address is the node's host:port: UDP for overlay links, TCP for its control endpoint.
	Address string `json:"address,omitempty"`
	// RiskGroups names the groups, such as a building, with which the node fails. Those of a site apply to its gateways.
	RiskGroups []string `json:"risk_groups,omitempty"`
	// ThroughputMbps limits the wire rate that admission reserves, under any one failure, on the links from a relay,
	// or from and to a gateway. That of a site applies to each gateway without its own. It needs cluster version 4.
	ThroughputMbps *float64 `json:"throughput_mbps,omitempty"`
	// Labels are for sites only.
	Labels map[string]string `json:"labels,omitempty"`
	// Gateways lists a site's one or two gateways. Without it, the site is its own gateway.
	Gateways []TopologyNode `json:"gateways,omitempty"`
}

// TopologyLink is a circuit between two relays or gateways. Capacity is per direction and delay is one way.
type TopologyLink struct {
	// ID defaults to "a:b". Only one of the links between two nodes can have the default.
	ID           string  `json:"id,omitempty"`
	A            string  `json:"a"`
	B            string  `json:"b"`
	CapacityMbps float64 `json:"capacity_mbps"`
	// ReverseCapacityMbps is the capacity from B to A. The default is CapacityMbps.
	ReverseCapacityMbps *float64 `json:"reverse_capacity_mbps,omitempty"`
	DelayMs             float64  `json:"delay_ms"`
	// MTU is the largest IP packet in bytes. Zero means 1500.
	MTU int `json:"mtu,omitempty"`
	// StandbyFeeds, if false, keeps standby feeds off the link, as on a circuit that is billed by volume.
	StandbyFeeds *bool `json:"standby_feeds,omitempty"`
	// BackupOnly keeps primary trees off the link, as on a venue's thin second circuit. It needs cluster version 4.
	BackupOnly bool `json:"backup_only,omitempty"`
	// RiskGroups names the groups, such as a duct, with which the link fails.
	RiskGroups []string `json:"risk_groups,omitempty"`
	// AAddress and BAddress are the host:port of each end on this circuit. The defaults are the nodes' addresses.
	AAddress string `json:"a_address,omitempty"`
	BAddress string `json:"b_address,omitempty"`
	// BurstBytes is the committed burst size of the carrier's policer. Zero means that none is declared.
	BurstBytes int `json:"burst_bytes,omitempty"`
	// OverheadBytes is what the carrier counts for each packet beyond the IP packet.
	OverheadBytes int `json:"overhead_bytes,omitempty"`
	// DSCP is the code point of the link's packets.
	DSCP int `json:"dscp,omitempty"`
}
