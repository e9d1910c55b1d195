package nodeapi

// InstalledStreamsPath is where a gateway gives a manager the entries of its table, as a []Stream without routes.
const InstalledStreamsPath = "/node/v1/installed-streams"
