package history

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
)

// Sample is one reading of the counters of every host and of every running relay and gateway.
type Sample struct {
	At time.Duration
	// DemandBps sums rate times receivers over the streams that are sending.
	DemandBps float64
	Hosts     []HostSample
	Nodes     []NodeSample
}

// HostSample holds the counters of one host.
type HostSample struct {
	CoreCount int
	// BusySeconds and IdleSeconds sum all cores. Time that a hypervisor took is busy.
	BusySeconds, IdleSeconds float64
	// StealSeconds sums the time that a hypervisor withheld from the cores.
	StealSeconds float64
	// SentBytes and SentPacketCount are those of the interface with the host's address, unless that is loopback.
	SentBytes, SentPacketCount uint64
	// SocketOverflowCount counts the kernel's drops at the outside receivers.
	SocketOverflowCount uint64
}

// NodeSample holds the counters of one relay or gateway since its process started.
type NodeSample struct {
	ID string
	// HostIndex is the index of the node's host in Sample.Hosts.
	HostIndex int
	// StartedAt identifies the process.
	StartedAt, At time.Duration
	CPUTime       time.Duration
	ResidentBytes int
	// SendTime is the time in send calls on the overlay socket, and RunQueueTime that in which threads waited for a core.
	SendTime, RunQueueTime time.Duration
	// SentBytes is the wire traffic on each link, by its key.
	SentBytes        map[string]uint64
	SentPayloadBytes uint64
	// SentFeedBytes is the standby feeds' part of SentPayloadBytes. ResentBytes is the payload of repairs, which is no part of it.
	SentFeedBytes, ResentBytes uint64
	// DuplicateBytes is the payload that arrived a second time, except through standby feeds.
	DuplicateBytes uint64
	// PlannedFeedCount and FlowingFeedCount describe the standby feeds to the node at the time At.
	PlannedFeedCount, FlowingFeedCount int
	// Loads holds what the streams take on each link at the time At, by its key.
	Loads map[string]*arcload.Load
	// StreamNumbers holds the number of each stream with a claim in Loads, by its id.
	StreamNumbers map[string]uint32
	// LinkDropCount counts the overflows of the emulated queues that lead to the node.
	LinkDropCount       uint64
	SocketOverflowCount uint64
	// MaxLateness is the longest delay of a wake-up of the event loop.
	MaxLateness time.Duration
}

// Observations holds what the hosts saw happen, in no particular order.
type Observations struct {
	LinkEvents []LinkEvent
	Buckets    []Bucket
	Exits      []Exit
	Stalls     []Stall
	// LocalMaxGaps is in order of time for each subscription.
	LocalMaxGaps []LocalMaxGap
}

// Append adds the observations of other.
func (o *Observations) Append(other Observations) {
	o.LinkEvents = append(o.LinkEvents, other.LinkEvents...)
	o.Buckets = append(o.Buckets, other.Buckets...)
	o.Exits = append(o.Exits, other.Exits...)
	o.Stalls = append(o.Stalls, other.Stalls...)
	o.LocalMaxGaps = append(o.LocalMaxGaps, other.LocalMaxGaps...)
}

// LinkState is one end's verdict on a link.
type LinkState string

// Link states.
const (
	LinkUp        LinkState = "up"
	LinkSuspected LinkState = "suspected"
	LinkDown      LinkState = "down"
	// LinkBypassed means that the node has started a detour around the link, for whatever reason.
	LinkBypassed LinkState = "bypassed"
)

// LinkEvent is a change of a link that Node decided by itself, not by following its peer. Peer is the key of the link.
type LinkEvent struct {
	At         time.Duration
	Node, Peer string
	State      LinkState
	Reason     string
}

// Exit is the end of a process that the launcher did not stop.
type Exit struct {
	At     time.Duration
	Node   string
	Status string
}

// MinStall is the shortest stall that a node records.
const MinStall = 5 * time.Millisecond

// Stall lasts from the deadline of an iteration of a node's event loop until that iteration started.
type Stall struct {
	Node string
	// FromHost, if set, is the IP address of a host. The interval is then the transit of a bundle from there to Node.
	FromHost string
	Interval
}
