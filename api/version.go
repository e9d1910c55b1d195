package api

// ClusterVersion is the body of a request to raise the cluster version, and of its response.
type ClusterVersion struct {
	ClusterVersion uint32 `json:"cluster_version"`
}

// Build identifies the program that a manager, relay or gateway runs.
type Build struct {
	Version string `json:"version"`
	// MaxClusterVersion is the highest cluster version that the program supports.
	MaxClusterVersion uint32 `json:"max_cluster_version"`
}

// BuildCount counts the processes whose last report named one Build.
type BuildCount struct {
	Build
	ManagerCount int `json:"manager_count"`
	RelayCount   int `json:"relay_count"`
	GatewayCount int `json:"gateway_count"`
}
