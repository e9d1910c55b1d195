package api

// WhatIf predicts the effect of failures on the current reservations.
type WhatIf struct {
	// Failure holds the ids of nodes, links and risk groups that fail together, separated by commas.
	Failure string `json:"failure"`
	// DetouredStreams would switch to reserved detours and keep every receiver.
	DetouredStreams []string `json:"detoured_streams"`
	// InterruptedStreams would lose a receiver, at least until the managers restore it, or detour over a link that lacks capacity.
	InterruptedStreams []string `json:"interrupted_streams"`
	// Restored holds the receivers that would be cut off, and for which the managers would find another path.
	Restored []WhatIfReceivers `json:"restored"`
	// Dark holds the receivers that would stay cut off, for lack of a path or of capacity.
	Dark []WhatIfReceivers `json:"dark"`
	// PreemptedStreams would be displaced to restore streams of higher priority.
	PreemptedStreams []string `json:"preempted_streams"`
	// Arcs would carry detours.
	Arcs []WhatIfArc `json:"arcs"`
}

// WhatIfReceivers names some receiving sites of one stream.
type WhatIfReceivers struct {
	Stream    string   `json:"stream"`
	Receivers []string `json:"receivers"`
}

// WhatIfArc is the reserved load of one direction of a link under the failures.
type WhatIfArc struct {
	Link        string `json:"link"`
	From        string `json:"from"`
	To          string `json:"to"`
	CapacityBps int64  `json:"capacity_bps"`
	PrimaryBps  int64  `json:"primary_bps"`
	DetourBps   int64  `json:"detour_bps"`
}
