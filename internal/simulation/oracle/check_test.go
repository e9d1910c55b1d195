package oracle

import (
	"slices"
	"testing"
	"time"
)

const (
	spacing = 10 * time.Millisecond
	latency = 200 * time.Millisecond
)

func newRequest(second int) Request {
	sentAt := time.Duration(second) * time.Second
	return Request{sentAt, sentAt + 5*spacing}
}

// addStream adds a stream of a new programme with 1,000 messages in 10 s, and returns their timely deliveries.
func addStream(record *Record, create Request) (deliveries []Delivery) {
	programme := &Programme{Gateways: []string{"in-a", "in-b"}}
	for index := range 1000 {
		programme.SentAt = append(programme.SentAt, time.Duration(index)*spacing)
		deliveries = append(deliveries, Delivery{At: programme.SentAt[index] + latency, Gateway: "out-a", Programme: programme, Index: index})
	}
	record.Streams = append(record.Streams, &Stream{Programme: programme, Outputs: record.Outputs, Create: create, Delete: NoRequest, EndAt: Never, MaxLatency: latency})
	return deliveries
}

// run is the messages of one stream from index first to before end.
type run struct {
	stream, first, end int
	delay              time.Duration
	isFromPartner      bool
}

func TestCheckRecord(t *testing.T) {
	suspend := func(r *Record) {
		r.Streams[0].Blackouts = []*Blackout{{Outputs: r.Outputs, Stop: newRequest(4), Resume: newRequest(6)}}
	}
	extendLate := func(r *Record) {
		r.Streams[0].EndAt, r.Streams[0].EndChanges = 4*time.Second, []EndChange{{newRequest(5), 8 * time.Second, ActivationTime}}
	}
	take := func(r *Record) {
		r.Streams[1].Create, r.Streams[1].Delete, r.Streams[1].TakesOutputs = newRequest(4), newRequest(6), true
	}
	handOver := func(gap time.Duration) func(*Record) {
		return func(r *Record) {
			r.Streams[0].EndAt = 4 * time.Second
			r.Streams[1].Programme, r.Streams[1].Create, r.Streams[1].StartAt = r.Streams[0].Programme, newRequest(0), 4*time.Second+gap
		}
	}
	stopPrimary := func(r *Record) {
		r.Streams[0].Programme.Gateways, r.Streams[0].Programme.IsSwitched = []string{"in-b"}, true
	}
	fail := func(gateway string, isSwitched bool) func(*Record) {
		return func(r *Record) {
			r.Faults, r.Streams[0].Programme.IsSwitched = []*Fault{{StartAt: 4 * time.Second, EndAt: 5 * time.Second, Gateway: gateway}}, isSwitched
		}
	}
	silenceTaker := func(r *Record) {
		take(r)
		r.Streams[1].Programme.Gateways, r.Faults = []string{"in-c"}, []*Fault{{StartAt: 3 * time.Second, EndAt: 7 * time.Second, Gateway: "in-c"}}
		first := *r.Streams[1]
		first.Programme, first.Create, first.Delete = r.Streams[2].Programme, newRequest(2), newRequest(4)
		r.Streams[2] = &first
	}
	transfer := func(second int, failedGateway string) func(*Record) {
		return func(r *Record) {
			fail(failedGateway, false)(r)
			r.Outputs[0].Gateways, r.Outputs[0].Transfer = []string{"out-a"}, &Transfer{newRequest(second), "out-b"}
		}
	}
	for name, test := range map[string]struct {
		edit         func(*Record)
		runs         []run
		expectedKind string
	}{
		"complete":                  {nil, []run{{end: 1000}}, ""},
		"one message is missing":    {nil, []run{{end: 500}, {first: 501, end: 1000}}, "lost"},
		"one message comes twice":   {nil, []run{{end: 501}, {first: 500, end: 1000}}, "repeated"},
		"pause":                     {nil, []run{{end: 500}, {first: 500, end: 1000, delay: maxGap}}, "gap"},
		"lag":                       {nil, []run{{end: 1000, delay: time.Second}}, "late"},
		"blackout":                  {suspend, []run{{end: 382}, {first: 602, end: 1000}}, ""},
		"blackout plays its buffer": {suspend, []run{{end: 400}, {first: 602, end: 1000}}, "forbidden"},
		"blackout leaks at its end": {suspend, []run{{end: 382}, {first: 590, end: 1000}}, "forbidden"},
		"late extension":            {extendLate, []run{{end: 400}, {first: 520, end: 800}}, ""},
		"extension stays dark":      {extendLate, []run{{end: 400}}, "lost"},
		"extension does not end":    {extendLate, []run{{end: 400}, {first: 520, end: 810}}, "forbidden"},
		"take":                      {take, []run{{end: 402}, {stream: 1, first: 402, end: 602}, {first: 602, end: 1000}}, ""},
		"take returns late":         {take, []run{{end: 402}, {stream: 1, first: 402, end: 602}, {first: 640, end: 1000}}, "gap"},
		"taker pauses":              {take, []run{{end: 402}, {stream: 1, first: 402, end: 420}, {stream: 1, first: 460, end: 602}, {first: 602, end: 1000}}, "gap"},
		"taker fails over before it is active": {
			func(r *Record) { take(r); fail("", false)(r) }, []run{{end: 402}, {stream: 1, first: 402, end: 420}, {stream: 1, first: 460, end: 602}, {first: 602, end: 1000}}, "gap",
		},
		"handover":                 {handOver(0), []run{{end: 1000}}, ""},
		"handover loses":           {handOver(0), []run{{end: 402}, {first: 403, end: 1000}}, "lost"},
		"bookings are 20 ms apart": {handOver(2 * spacing), []run{{end: 402}, {first: 403, end: 1000}}, ""},
		"take is interleaved": {
			take, []run{{end: 402}, {stream: 1, first: 402, end: 403}, {first: 402, end: 403}, {stream: 1, first: 403, end: 602}, {first: 602, end: 1000}}, "interleaved",
		},
		"second taker is silent":            {silenceTaker, []run{{end: 202}, {stream: 2, first: 202, end: 402}, {first: 602, end: 1000}}, ""},
		"silent taker returns late":         {silenceTaker, []run{{end: 202}, {stream: 2, first: 202, end: 402}, {first: 640, end: 1000}}, "gap"},
		"second taker is silent unprovoked": {func(r *Record) { silenceTaker(r); r.Faults[0].Gateway = "in-d" }, []run{{end: 202}, {stream: 2, first: 202, end: 402}, {first: 602, end: 1000}}, "gap"},
		"transfer to a recovering gateway":  {transfer(6, "out-b"), []run{{end: 600}, {first: 640, end: 1000, isFromPartner: true}}, ""},
		"loss before a transfer to it":      {transfer(6, "out-b"), []run{{end: 500}, {first: 501, end: 600}, {first: 600, end: 1000, isFromPartner: true}}, "lost"},
		"transfer from a failed gateway":    {transfer(5, "out-a"), []run{{end: 380}, {first: 505, end: 1000, isFromPartner: true}}, ""},
		"loss after a transfer from it":     {transfer(5, "out-a"), []run{{end: 380}, {first: 520, end: 1000, isFromPartner: true}}, "lost"},
		"takeover":                          {fail("out-a", false), []run{{end: 382}, {first: 380, end: 1000, isFromPartner: true}}, ""},
		"takeover repeats 50 ms":            {fail("out-a", false), []run{{end: 386}, {first: 380, end: 1000, isFromPartner: true}}, "repeated"},
		"takeover repeats twice":            {fail("out-a", false), []run{{end: 382}, {first: 381, end: 400, isFromPartner: true}, {first: 399, end: 1000}}, "repeated"},
		"switch":                            {fail("in-a", true), []run{{end: 400}, {first: 412, end: 1000}}, ""},
		"only the backup encoder sends":     {stopPrimary, []run{{first: 135, end: 1000}}, ""},
		"the backup encoder starts late":    {stopPrimary, []run{{first: 145, end: 1000}}, "lost"},
		"merge loses":                       {fail("in-a", false), []run{{end: 400}, {first: 412, end: 1000}}, "lost"},
	} {
		output := &Output{Name: "out", Gateways: []string{"out-a", "out-b"}}
		record := &Record{Outputs: []*Output{output}}
		timely := [][]Delivery{addStream(record, newRequest(0)), addStream(record, NoRequest), addStream(record, NoRequest)}
		if test.edit != nil {
			test.edit(record)
		}
		for _, run := range test.runs {
			for _, delivery := range timely[run.stream][run.first:run.end] {
				if delivery.At += run.delay; run.isFromPartner {
					delivery.Gateway = "out-b"
				}
				output.Deliveries = append(output.Deliveries, delivery)
			}
		}
		violations := CheckRecord(record).Violations
		if (len(violations) == 0) != (test.expectedKind == "") || slices.ContainsFunc(violations, func(v Violation) bool { return v.Kind != test.expectedKind }) {
			t.Errorf("%s: violations are %v, expected %q", name, violations, test.expectedKind)
		}
	}
}
