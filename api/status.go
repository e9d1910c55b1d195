package api

// Status summarizes the cluster.
type Status struct {
	// Leader is the id of the Raft leader. It is empty in a stale read on a replica that knows none.
	Leader string `json:"leader"`
	// Replica is the id of the manager that built this document.
	Replica         string            `json:"replica"`
	Version         string            `json:"version"`
	Epoch           uint64            `json:"epoch"`
	Term            uint64            `json:"term"`
	AppliedIndex    uint64            `json:"applied_index"`
	TopologyVersion uint64            `json:"topology_version"`
	Managers        []TopologyManager `json:"managers"`
	// ManagerStates is parallel to Managers. It is what Replica knows about each one.
	ManagerStates []ManagerStatus `json:"manager_states"`

	StreamCount           int `json:"stream_count"`
	InstallingStreamCount int `json:"installing_stream_count"`
	ExposedStreamCount    int `json:"exposed_stream_count"`
	// RecoveringStreamCount counts the streams that do not yet have the protection that the relays and links in service allow,
	// or still have a bypass that they no longer need.
	RecoveringStreamCount int          `json:"recovering_stream_count"`
	Relays                HealthCounts `json:"relays"`
	Gateways              HealthCounts `json:"gateways"`
	Links                 HealthCounts `json:"links"`
	// OldestReportAgeMs is the age of the oldest of the nodes' reports on which these counts are based.
	OldestReportAgeMs int64 `json:"oldest_report_age_ms,omitempty"`
	// DrainingStreams holds the ids of the deleted streams that are still delivering what they accepted.
	DrainingStreams []string `json:"draining_streams,omitempty"`
	// Drains holds every drain and maintenance window.
	Drains []DrainWindow `json:"drains,omitempty"`
	// ClusterVersion selects the behaviour in use. Builds lists the programs that the processes run.
	ClusterVersion uint32       `json:"cluster_version"`
	Builds         []BuildCount `json:"builds"`
	// Warnings names the managers whose states differ, and the certificates that have expired or will within
	// CertificateWarningPeriod. It includes the warnings of each link.
	Warnings []string `json:"warnings,omitempty"`
}

// ManagerState says whether a manager takes part in the cluster.
type ManagerState string

// The values of ManagerState.
const (
	ManagerUp ManagerState = "up"
	// ManagerBehind is a manager that runs, but is catching up or has no contact with a leader.
	ManagerBehind      ManagerState = "behind"
	ManagerDiskStalled ManagerState = "disk-stalled"
	ManagerUnreachable ManagerState = "unreachable"
)

// ManagerStatus is the state of one manager.
type ManagerStatus struct {
	ID    string       `json:"id"`
	State ManagerState `json:"state"`
	// AppliedIndex is the last value that the manager has reported, or 0.
	AppliedIndex uint64 `json:"applied_index"`
}

// HealthCounts counts nodes or links by Health.
type HealthCounts struct {
	Up      int `json:"up"`
	Down    int `json:"down"`
	Unknown int `json:"unknown"`
}

// Add counts one more node or link.
func (c *HealthCounts) Add(health Health) {
	switch health {
	case HealthUp:
		c.Up++
	case HealthDown:
		c.Down++
	case HealthUnknown:
		c.Unknown++
	}
}

// ClusterConfig is the content of cluster.json: what a client needs to call the API.
type ClusterConfig struct {
	// API maps each manager's id to its base URL.
	API       map[string]string `json:"api"`
	CAFile    string            `json:"ca_file"`
	TokenFile string            `json:"token_file"`
}
