package nodeapi

const (
	// InstalledTablePath is where a node gives a manager its table, as a snapshot Update. A relay omits its streams.
	InstalledTablePath = "/node/v1/installed-table"
	// InstalledStreamsPath is where a gateway gives a manager the entries of its table, as a []Stream.
	InstalledStreamsPath = "/node/v1/installed-streams"
)
