package nodeapi

import (
	"reflect"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// ReportPath is the manager endpoint that takes a POSTed Report. Any replica
// accepts it and forwards it to the leader, which keeps it as soft state.
const ReportPath = "/node/v1/report"

// Report is a node's current state. A node sends one with Measurements every
// second, and one without soon after any other field changes.
type Report struct {
	// Installed is the position of the table that the forwarding engine uses.
	Installed Position `json:"installed"`
	// NeighborCopies is the position at which the node holds its neighbours' entries and manifests.
	NeighborCopies Position    `json:"neighbor_copies,omitzero"`
	Links          []LinkState `json:"links"`
	// Unconfirmed lists the generations at Installed in which this node is a
	// receiver that no marker from the source has reached yet.
	Unconfirmed []StreamGeneration `json:"unconfirmed,omitempty"`
	// DrainingStreams lists the deleted streams at Installed whose messages this gateway has not all sent.
	DrainingStreams []uint32 `json:"draining_streams,omitempty"`
	// ShedStreams lists the streams that the node has stopped carrying for lack of CPU time.
	ShedStreams []uint32 `json:"shed_streams,omitempty"`
	// StarvingParents lists the keys of the links that are up, but over which a primary parent has sent
	// no packet of some stream for 500 ms, while the node's detour delivers it.
	StarvingParents []string `json:"starving_parents,omitempty"`
	// StallAges holds how long ago the node's recent stalls ended. Their effect on its links is no fault of the circuits.
	StallAges []time.Duration `json:"stall_ages_ns,omitempty"`
	// IsOverloaded is set while the node lacks CPU time.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// InputFaults is added by the process that runs the node.
	InputFaults []InputFault `json:"input_faults,omitempty"`
	// Finishes holds the ends of native transmissions that no earlier report has carried, by stream number. The agent adds it.
	Finishes map[uint32]api.Finish `json:"finishes,omitempty"`
	// InputSwitches holds the recent incidents with api.CauseSourceSwitch. The leader writes one event for each.
	InputSwitches []HistoryRecord `json:"input_switches,omitempty"`
	// Alarms holds the other faults that only this node can observe. The leader sets each Target to the node.
	Alarms []api.Alarm `json:"alarms,omitempty"`
	// Build is the program that the node runs.
	Build api.Build `json:"build,omitzero"`
	// DetouredStreams lists the streams for which this node uses its own detour.
	DetouredStreams []uint32      `json:"detoured_streams,omitempty"`
	Measurements    *Measurements `json:"measurements,omitempty"`
	// MeasurementChanges replaces Measurements once a ReportResponse has confirmed a MeasurementID. The agent sets both.
	MeasurementChanges *MeasurementChanges `json:"measurement_changes,omitempty"`
	MeasurementID      uint64              `json:"measurement_id,omitempty"`
	// Credentials is added by the process that runs the node.
	Credentials CredentialReport `json:"credentials,omitzero"`
}

// StreamGeneration names one plan generation.
type StreamGeneration struct {
	Stream     uint32 `json:"stream"`
	Generation uint32 `json:"generation"`
}

// LinkState is one end's view of a link session.
type LinkState struct {
	Peer string `json:"peer"`
	// LinkID is the Link.ID in the node's table.
	LinkID string `json:"link_id,omitempty"`
	Up     bool   `json:"up"`
	// DownReason is "starting", "timeout", "peer-down", "peer-restart", "mtu", "loss",
	// "send-error", "version", "certificate", "refused" or "address".
	DownReason string `json:"down_reason,omitempty"`
	// DownDetail describes what keeps the link down, if the node knows.
	DownDetail string `json:"down_detail,omitempty"`
	// DegradeReason is "loss", "delay" or "peer-late" while the traffic from Peer is degraded.
	DegradeReason string `json:"degrade_reason,omitempty"`
	// DownCount counts transitions from up to down since the process started.
	DownCount uint64 `json:"down_count,omitempty"`
	// Delay is half of the shortest round trip in a recent period of several seconds, or zero.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// Test is set from the end of a test until a ReportResponse omits its request.
	Test *LinkTestResult `json:"test,omitempty"`
}

// Key returns the link's key.
func (s LinkState) Key() string { return FormatLinkKey(s.Peer, s.LinkID) }

// Measurements holds a node's rates and counters.
type Measurements struct {
	// SentBps is the wire rate on each link, by its key.
	SentBps   map[string]int64              `json:"sent_bps,omitempty"`
	Inputs    map[uint32]api.InputStatus    `json:"inputs,omitempty"`
	Receivers map[uint32]api.ReceiverStatus `json:"receivers,omitempty"`
	// BackupInputs is Inputs for each Stream.BackupInput.
	BackupInputs map[uint32]api.InputStatus `json:"backup_inputs,omitempty"`
	// LeasedStreams lists the streams whose lease this gateway holds.
	LeasedStreams []uint32 `json:"leased_streams,omitempty"`
	// BufferingStreams lists the streams whose first message for an output of this gateway still waits for its playout time.
	BufferingStreams []uint32 `json:"buffering_streams,omitempty"`
}

// MeasurementChanges is Measurements whose Receivers has only the changes since the report with the MeasurementID BaseID.
// The status of any other receiver stays as it was, except for AdvanceFaultMs. A leader without that report ignores it.
type MeasurementChanges struct {
	BaseID uint64 `json:"base_id"`
	Measurements
	RemovedReceivers []uint32 `json:"removed_receivers,omitempty"`
}

// AdvanceFaultMs returns the api.ReceiverStatus.FaultMs of a receiver that has not changed for elapsed.
func AdvanceFaultMs(faultMs int64, elapsed time.Duration) int64 {
	if faultMs == 0 {
		return 0
	}
	return faultMs + elapsed.Milliseconds()
}

// AreReceiversEqual compares a and b, and their SRT connections with areConnectionsEqual. It may replace a.Outputs by a changed copy.
func AreReceiversEqual(a, b *api.ReceiverStatus, areConnectionsEqual func(a, b api.SRTConnection) bool) bool {
	for index := range min(len(a.Outputs), len(b.Outputs)) {
		connections := b.Outputs[index].SRTConnections
		if len(connections) > 0 && slices.EqualFunc(a.Outputs[index].SRTConnections, connections, areConnectionsEqual) {
			a.Outputs = slices.Clone(a.Outputs)
			a.Outputs[index].SRTConnections = connections
		}
	}
	return reflect.DeepEqual(a, b)
}
