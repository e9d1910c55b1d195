package nodeapi

// MaxClusterVersion is the highest cluster version that this build supports. A build that adds a command, a
// table field or a frame that older ones would misread raises it, and uses that only once the cluster has the new version.
const MaxClusterVersion = 1
