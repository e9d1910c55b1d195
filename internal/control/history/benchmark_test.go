package history

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/must"
)

var dailyStreamCount = flag.Int("daily-streams", 48, "streams a day in BenchmarkStreamHistory; 4800 keep 400 on air for two hours each")

const (
	benchmarkSeconds       = 90*24*3600 - 7200
	benchmarkRelayCount    = 60
	benchmarkReceiverCount = 120
)

func buildBenchmarkTree(receiverCount int) []hop {
	hops := []hop{{Node: "studio", Parent: noParent}}
	for index := range benchmarkRelayCount {
		hops = append(hops, hop{Node: fmt.Sprint("r", index), Parent: (index + 2) / 3})
	}
	for index := range receiverCount {
		site := fmt.Sprint("site-", index)
		hops = append(hops, hop{Node: site, Parent: 1 + index%benchmarkRelayCount, Site: site})
	}
	return hops
}

func (f *fixture) addShortStreams() {
	streamCount := 90 * *dailyStreamCount
	for index := range streamCount {
		start := float64(index) * (benchmarkSeconds - 7200) / float64(streamCount)
		f.stream = version{ID: fmt.Sprint("event-", index), Number: uint32(index + 2), Hops: buildBenchmarkTree(10 + index%111)}
		f.addVersion(start, f.stream)
		f.addVersion(start+7200, version{})
		for _, receiver := range f.stream.Hops[1+benchmarkRelayCount:] {
			f.addRecord(receiver.Node, start, start+7200, nodeapi.HistoryRecord{
				RecordID: nodeapi.RecordID{Boot: math.MaxUint64}, Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(start).UnixNano(), PlayoutDelay: time.Second, MessageRate: 760,
			})
		}
		if len(f.entries) > 5000 {
			f.commit()
		}
	}
}

// addPermanentStream stores ten link failures and five stalls of the encoder for each day.
func (f *fixture) addPermanentStream() {
	f.stream = version{ID: "channel", Number: 1, Source: "studio", Hops: buildBenchmarkTree(benchmarkReceiverCount)}
	for _, node := range f.stream.Hops {
		f.addProcess(node.Node, 0, benchmarkSeconds)
	}
	for index := range 900 {
		at, child := float64(index)*benchmarkSeconds/900, f.stream.Hops[1+index%(len(f.stream.Hops)-1)]
		f.addVersion(at, f.stream)
		f.addLinkFailure(child.Node, f.stream.Hops[child.Parent].Node, at+60, at+70)
		f.addLinkFailure(f.stream.Hops[child.Parent].Node, child.Node, at+60, at+70)
		if f.addVersion(at+61, f.stream); index%2 == 0 {
			for _, receiver := range f.stream.Hops[1+benchmarkRelayCount:] {
				f.addRecord(receiver.Node, at+600, at+603, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseInputLost})
			}
		}
	}
}

// BenchmarkStreamHistory reports 90 days of a stream with 120 receivers, merged from three replicas that share one file.
func BenchmarkStreamHistory(b *testing.B) {
	f := newFixture(b)
	f.addShortStreams()
	f.addPermanentStream()
	slices.SortFunc(f.entries, func(a, b archive.Entry) int { return strings.Compare(a.Key, b.Key) })
	f.commit()
	server := httptest.NewServer(f)
	defer server.Close()
	replicated := archive.New(archive.Config{
		Database: f.database, Client: server.Client(), ListPeers: func() []archive.Peer { return []archive.Peer{{URL: server.URL}, {URL: server.URL}} },
	})
	var report api.StreamHistory
	var longest time.Duration
	for b.Loop() {
		start := time.Now()
		report = must.Get(BuildStreamHistory(b.Context(), replicated, f.state, "channel", Query{Now: start, MaxIncidentCount: 10_000}))
		must.Get(json.Marshal(report))
		longest = max(longest, time.Since(start))
	}
	b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
	b.ReportMetric(float64(len(report.Incidents)+report.OmittedIncidentCount), "incidents")
	b.ReportMetric(float64(must.Get(f.database.MeasureSize()))/1e6, "stored-MB")
}

// BenchmarkStreamHistoryList reports all streams of the latest 30 days. With -daily-streams 1430, each week has 10,000.
func BenchmarkStreamHistoryList(b *testing.B) {
	f := newFixture(b)
	f.addShortStreams()
	f.commit()
	from := time.Now().AddDate(0, 0, -30)
	var streamCount, heapGrowth int64
	for initialHeap := measureLiveHeap(); b.Loop(); {
		streamCount = 0
		err := VisitStreamHistories(b.Context(), f, f.state, Query{Now: time.Now(), From: from}, func(report api.StreamHistory) error {
			if streamCount++; streamCount%1000 == 0 {
				heapGrowth = max(heapGrowth, measureLiveHeap()-initialHeap)
			}
			return json.NewEncoder(io.Discard).Encode(report)
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(streamCount), "streams")
	b.ReportMetric(float64(heapGrowth)/1e6, "live-MB")
}
