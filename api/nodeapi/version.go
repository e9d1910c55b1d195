package nodeapi

// A cluster version enables the commands, stored fields, table fields and frames that older builds would misread.
const (
	// ClusterVersion2 enables what the build 79b422b does not support.
	ClusterVersion2 = 2
	// ClusterVersion3 enables what the build 78c6add does not support.
	ClusterVersion3 = 3
	// ClusterVersion4 enables what the build dbaeebd does not support.
	ClusterVersion4 = 4
	// MaxClusterVersion is the highest cluster version that this build supports. A new cluster starts with it.
	MaxClusterVersion = ClusterVersion4
)
