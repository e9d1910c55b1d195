package tablefeed_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for other arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPalomarTables admits the streams of Palomar's peak, and builds every node's update after each.
func BenchmarkPalomarTables(b *testing.B) {
	for _, hasGrants := range []bool{false, true} {
		b.Run(fmt.Sprint("grants=", hasGrants), func(b *testing.B) {
			for b.Loop() {
				measureTables(b, hasGrants)
			}
		})
	}
}

func measureTables(b *testing.B, hasGrants bool) {
	current := state.New()
	commit := func(request admission.Request) {
		command := must.Get(admission.Decide(admission.Input{State: current}, request)).Command
		if !hasGrants {
			command.GrantKey = nil
		}
		current = current.Clone()
		if err := current.Apply(nodeapi.Position{Index: current.Position().Index + 1}, command); err != nil {
			b.Fatal(err)
		}
	}
	commit(admission.Bootstrap{Topology: must.Get(topology.Parse("topology", workload.PalomarTopology))})
	var nodeIDs []string
	var feeds []*tablefeed.Feed
	for node := range topology.NodeIndex(current.Graph().NodeCount()) {
		id := current.Graph().NodeID(node)
		publicKey := must.Get(sealedtable.ComputePublicKey(sealedtabletest.Credentials{ID: id}))
		commit(admission.RegisterNodeKey{NodeID: id, PublicKey: publicKey})
		nodeIDs = append(nodeIDs, id)
		feeds = append(feeds, tablefeed.New(sealedtabletest.Credentials{ID: "manager"}, rand.NewChaCha8([32]byte{}), id, publicKey))
	}
	for _, feed := range feeds {
		must.Get(feed.BuildUpdate(current))
	}
	var admissionTime, tableTime time.Duration
	var streamCount, recordBytes int
	for _, event := range must.Get(workload.Parse("workload", workload.PalomarPeak)) {
		if event.Op != workload.OpCreate {
			continue
		}
		previous, startTime := current, readCPUTime()
		commit(admission.CreateStream{ID: event.ID, Spec: event.Spec})
		admittedTime := readCPUTime()
		batch := tablefeed.NewBatch(previous, current, nodeIDs, store.RunInParallel)
		for _, feed := range feeds {
			for _, table := range must.Get(feed.BuildBatchUpdate(batch)).Tables {
				for _, record := range table.Records {
					recordBytes += len(record.Ciphertext)
				}
			}
		}
		admissionTime += admittedTime - startTime
		tableTime += readCPUTime() - admittedTime
		streamCount++
	}
	b.ReportMetric(float64(admissionTime.Microseconds())/float64(streamCount), "admission-µs/stream")
	b.ReportMetric(float64(tableTime.Microseconds())/float64(streamCount), "table-µs/stream")
	b.ReportMetric(float64(recordBytes)/float64(streamCount), "record-B/stream")
}
