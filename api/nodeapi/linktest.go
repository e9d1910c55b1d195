package nodeapi

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// LinkTestTimeout is the longest time that a node takes for a link test.
const LinkTestTimeout = 50 * time.Second

// ReportResponse is the leader's answer to a Report. An empty body stands for the zero value.
type ReportResponse struct {
	// LinkTests lists the tests that the node must run or keep reporting. The node cancels all others.
	LinkTests []LinkTestRequest `json:"link_tests,omitempty"`
	// MeasurementID is that of the report, if the leader has stored its measurements.
	MeasurementID uint64 `json:"measurement_id,omitempty"`
}

// LinkTestRequest asks a node to measure a link toward its peer.
type LinkTestRequest struct {
	ID      string `json:"id"`
	LinkKey string `json:"link_key"`
}

// LinkTestResult answers the LinkTestRequest with the same ID. Its fields are those of api.ArcTest.
type LinkTestResult struct {
	ID string `json:"id"`
	// Limit is empty if the peer did not answer.
	Limit         api.TestLimit `json:"limit,omitempty"`
	CapacityBps   int64         `json:"capacity_bps"`
	RoundTrip     time.Duration `json:"round_trip_ns"`
	DatagramCount int64         `json:"datagram_count"`
	LostCount     int64         `json:"lost_count"`
	MTU           int           `json:"mtu"`
}
