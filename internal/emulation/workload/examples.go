package workload

import _ "embed" // for the example files

// The example files. Callers must not modify them.
var (
	// SmallTopology has 8 relays and 10 sites.
	//go:embed examples/small.topology.json
	SmallTopology []byte

	// SmallPeak runs 12 streams and three failures on SmallTopology in 30 s.
	//go:embed examples/small-peak.jsonl
	SmallPeak []byte

	// Demo is SmallPeak on an 18 s schedule.
	//go:embed examples/demo.jsonl
	Demo []byte

	// PalomarTopology has 60 relays, 180 backbone links and 140 sites.
	//go:embed examples/palomar.topology.json
	PalomarTopology []byte

	// PalomarPeak runs 400 streams and three failures on PalomarTopology in 55 s.
	//go:embed examples/palomar-peak.jsonl
	PalomarPeak []byte
)

// DemoPairedSite is the site of SmallTopology at which Demo needs a pair of gateways.
const DemoPairedSite = "den-1"
