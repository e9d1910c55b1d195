// Package api defines the documents of Treecast's HTTP API.
package api

import "time"

// Mode selects what a receiver does about a packet that is late.
type Mode string

// Delivery modes.
const (
	ModeReliable   Mode = "reliable"
	ModeBestEffort Mode = "best-effort"
)

// SourceMode selects how a stream combines its input and its backup input.
type SourceMode string

// Source modes.
const (
	// SourceModeSwitch carries one of two independent encoders at a time.
	SourceModeSwitch SourceMode = "switch"
	// SourceModeMerge carries each packet of two identical RTP flows once (SMPTE ST 2022-7).
	SourceModeMerge SourceMode = "merge"
)

// The default of a merged stream's max_skew_ms is class C of ST 2022-7.
const (
	DefaultMaxSkewMs = 150
	HighestMaxSkewMs = 500
)

// InputName names one of the two inputs of a stream.
type InputName string

// Input names.
const (
	InputPrimary InputName = "primary"
	InputBackup  InputName = "backup"
)

// Protection selects how a stream's backup tree is reserved.
type Protection string

// Protection schemes.
const (
	ProtectionShared  Protection = "shared"
	ProtectionHitless Protection = "hitless"
	// ProtectionNone reserves no backup tree. It needs cluster version 4.
	ProtectionNone Protection = "none"
)

// StreamState tells whether the newest plan generation carries the stream.
type StreamState string

// Stream states.
const (
	StreamInstalling StreamState = "installing"
	StreamActive     StreamState = "active"
)

// StreamSpec is the body of a request to create a stream.
// In a request, an element "KEY=VALUE" of a list of receivers selects every site with that label.
type StreamSpec struct {
	Source       string             `json:"source"`
	Receivers    []string           `json:"receivers"`
	RateMbps     float64            `json:"rate_mbps"`
	Mode         Mode               `json:"mode,omitempty"`
	Protection   Protection         `json:"protection,omitempty"`
	Input        string             `json:"input,omitempty"`
	Outputs      map[string]URLList `json:"outputs,omitempty"`
	Labels       map[string]string  `json:"labels,omitempty"`
	AllowExposed bool               `json:"allow_exposed" required:"false"`
	BurstMs      *float64           `json:"burst_ms,omitempty"`
	MaxDelayMs   *float64           `json:"max_delay_ms,omitempty"`
	LatencyMs    *float64           `json:"latency_ms,omitempty"`
	// BackupSource, like Source, is a site or a gateway. It and BackupInput give the stream a second input.
	BackupSource string     `json:"backup_source,omitempty"`
	BackupInput  string     `json:"backup_input,omitempty"`
	SourceMode   SourceMode `json:"source_mode,omitempty"`
	// MaxSkewMs is how far one input of a merged stream may lag behind the other and still fill its holes.
	MaxSkewMs *float64 `json:"max_skew_ms,omitempty"`
	// MaxLatencyMs bounds the time from input to output, through any one kill, pause or cut.
	MaxLatencyMs *float64 `json:"max_latency_ms,omitempty"`

	// StartAt and EndAt make the stream a booking, which holds capacity only between them. Each is optional.
	StartAt time.Time `json:"start_at,omitzero" required:"false"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
	// Priority orders pre-emption, re-protection and shedding. The higher value wins.
	Priority int `json:"priority,omitempty"`
	// Preemptible lets a request with QueryPreempt and a higher Priority displace the stream.
	Preemptible bool `json:"preemptible,omitempty"`
	// OutputTemplate is the output of each receiver that Outputs omits. In it, {site} stands for the
	// site's id and {label.KEY} for one of its labels. The stream keeps it for receivers that are added later,
	// but a response has only the expanded Outputs.
	OutputTemplate string `json:"output_template,omitempty"`
}

// StreamPatch is the body of a request to change a stream. Absent fields keep their values.
type StreamPatch struct {
	AddReceivers    []string           `json:"add_receivers,omitempty"`
	RemoveReceivers []string           `json:"remove_receivers,omitempty"`
	RateMbps        *float64           `json:"rate_mbps,omitempty"`
	Input           *string            `json:"input,omitempty"`
	Outputs         map[string]URLList `json:"outputs,omitempty"`
	Protection      *Protection        `json:"protection,omitempty"`
	Labels          map[string]*string `json:"labels,omitempty"`
	AllowExposed    *bool              `json:"allow_exposed,omitempty"`
	BurstMs         *float64           `json:"burst_ms,omitempty"`
	LatencyMs       *float64           `json:"latency_ms,omitempty"`
	// An empty BackupSource or BackupInput removes the backup input.
	BackupSource *string     `json:"backup_source,omitempty"`
	BackupInput  *string     `json:"backup_input,omitempty"`
	SourceMode   *SourceMode `json:"source_mode,omitempty"`
	MaxSkewMs    *float64    `json:"max_skew_ms,omitempty"`
	// SelectInput changes a switched stream to that input, as soon as it has a signal.
	SelectInput InputName `json:"select_input,omitempty"`
	// AutomaticLatency removes LatencyMs.
	AutomaticLatency bool `json:"automatic_latency,omitempty"`
	// MaxLatencyMs removes the limit if it is zero.
	MaxLatencyMs *float64 `json:"max_latency_ms,omitempty"`

	StartAt time.Time `json:"start_at,omitzero" required:"false"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
	// OpenEnded removes EndAt.
	OpenEnded   bool  `json:"open_ended,omitempty"`
	Priority    *int  `json:"priority,omitempty"`
	Preemptible *bool `json:"preemptible,omitempty"`
	// OutputTemplate is StreamSpec.OutputTemplate for AddReceivers, or for every receiver if that is empty.
	OutputTemplate string `json:"output_template,omitempty"`
	// SuspendReceivers stops the delivery to receivers, which keep their reservations and outputs until ResumeReceivers.
	SuspendReceivers []string `json:"suspend_receivers,omitempty"`
	ResumeReceivers  []string `json:"resume_receivers,omitempty"`
}

// Plan is one generation of a stream's trees. Each map is keyed by node id.
type Plan struct {
	Primary    map[string]string `json:"primary"`
	Backup     map[string]string `json:"backup"`
	DetourHops map[string]int    `json:"detour_hops"`
	// PrimaryLinks and BackupLinks hold the id of the link from each parent.
	PrimaryLinks map[string]string `json:"primary_links"`
	BackupLinks  map[string]string `json:"backup_links"`
}

// LatencyParts holds the terms whose sum is the automatic playout latency.
type LatencyParts struct {
	// PathMs is the delay of the longest primary path.
	PathMs float64 `json:"path_ms"`
	// FailoverMs is the plan's predicted gap.
	FailoverMs float64 `json:"failover_ms"`
	// BurstMs is the time that a full burst needs at the reserved rate.
	BurstMs float64 `json:"burst_ms"`
	// SlackMs is the allowance for later plans.
	SlackMs float64 `json:"slack_ms"`
	// SkewMs is the part of max_skew_ms above DefaultMaxSkewMs.
	SkewMs float64 `json:"skew_ms,omitempty"`
}

// Sum returns the automatic playout latency.
func (p LatencyParts) Sum() float64 {
	return p.PathMs + p.FailoverMs + p.BurstMs + p.SlackMs + p.SkewMs
}

// Stream is an admitted stream: its specification with defaults, and its plan.
type Stream struct {
	ID string `json:"id"`
	StreamSpec
	State StreamState `json:"state"`
	// ETag is the value for If-Match. Only an update changes it.
	ETag               string   `json:"etag"`
	SuspendedReceivers []string `json:"suspended_receivers,omitempty"`
	// SuspendedSelectors holds the "KEY=VALUE" labels of a suspension. A site that joins one of them is suspended too.
	SuspendedSelectors []string `json:"suspended_selectors,omitempty"`
	// PreemptedBy is the stream that has displaced this one, or that will at PreemptAt.
	PreemptedBy string    `json:"preempted_by,omitempty"`
	PreemptAt   time.Time `json:"preempt_at,omitzero" required:"false"`
	// PreemptedStreams lists the streams that the request displaces. Only the answer to a request with QueryPreempt has it.
	PreemptedStreams []string `json:"preempted_streams,omitempty"`
	// TakenFrom lists the streams whose output addresses this one takes. Only the answer to a request with QueryTakeOutputs has it.
	TakenFrom []string `json:"taken_from,omitempty"`
	// TakenSites lists the sites at which the stream has a take that is booked, lasts or has just ended. They need not be Receivers.
	TakenSites []string `json:"taken_sites,omitempty"`
	// Selection identifies PreemptedStreams and TakenFrom, in the answers that can have them. See QuerySelection.
	Selection string `json:"selection,omitempty"`
	// ExposedFailures lists the nodes, links and risk groups whose failure would now cut off a receiver, or interrupt it
	// for more than 300 ms. It omits a site's only gateway and a stream's only source.
	ExposedFailures []string `json:"exposed_failures"`
	ReservedBps     int64    `json:"reserved_bps"`
	Plan            Plan     `json:"plan,omitzero"`
	// Gateways holds the two gateways of each receiver that has a pair. Plan names those, and not their site.
	Gateways map[string][]string `json:"gateways,omitempty"`
	// Generation is the number of Plan. Each new plan of the stream has a higher one.
	Generation uint32 `json:"generation"`
	// BaseGeneration is lower than Generation while Plan is a temporary bypass of a failure or a drain.
	BaseGeneration uint32 `json:"base_generation"`
	// LatencyParts explains the automatic playout latency.
	LatencyParts LatencyParts `json:"latency_parts,omitzero"`
	// CoveredBurstMs is, under MaxLatencyMs, the longest burst that is never late. A longer one within BurstMs is late but not dropped.
	CoveredBurstMs *float64 `json:"covered_burst_ms,omitempty"`
	// Warnings describes conditions that need an operator, such as a sender above its rate.
	Warnings []string `json:"warnings,omitempty"`
	// InputStatus and ReceiverStatus are the gateways' latest measurements. ReceiverStatus has
	// each receiving site, and also each gateway of a pair.
	InputStatus       *InputStatus              `json:"input_status,omitempty"`
	BackupInputStatus *InputStatus              `json:"backup_input_status,omitempty"`
	ReceiverStatus    map[string]ReceiverStatus `json:"receiver_status,omitempty"`
	// OnAirReceiverCount is the number of receivers whose state is EndpointOnAir.
	OnAirReceiverCount int `json:"on_air_receiver_count"`
	// ErroredReceiverCounts counts the receivers that do not get the stream intact although it is due, by cause.
	ErroredReceiverCounts map[Cause]int `json:"errored_receiver_counts,omitempty"`
}

// ListGateways returns the ids under which Plan has a receiving site.
func (s *Stream) ListGateways(site string) []string {
	if gateways := s.Gateways[site]; len(gateways) > 0 {
		return gateways
	}
	return []string{site}
}

// GetLiveInputStatus returns BackupInputStatus if only that input is on air, and otherwise InputStatus.
func (s *Stream) GetLiveInputStatus() *InputStatus {
	if s.BackupInputStatus.isOnAir() && !s.InputStatus.isOnAir() {
		return s.BackupInputStatus
	}
	return s.InputStatus
}

// HasDeadStandby reports whether just one of a stream's two inputs is on air.
func (s *Stream) HasDeadStandby() bool {
	return s.BackupSource != "" && s.InputStatus.isOnAir() != s.BackupInputStatus.isOnAir()
}

func (s *InputStatus) isOnAir() bool { return s != nil && s.State == EndpointOnAir }

// StreamList is the response that lists streams, ordered by id.
type StreamList struct {
	Streams []Stream `json:"streams"`
}
