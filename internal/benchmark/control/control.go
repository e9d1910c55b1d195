// Package control measures three real managers under the load of simulated relays and gateways,
// which have URLs, receivers' statuses and history, while a dashboard and a scraper read.
package control

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// Options holds the parameters of Run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// The backbone has three links for each relay, and each site has two.
	RelayCount, SiteCount, StreamCount int
	// ManagerCoreCount is the number of cores that each manager may use.
	ManagerCoreCount int
	// ClientCount is the number of concurrent requests in the phases that measure a rate.
	ClientCount int
	// RequestRate is the number of creates a second in the phases that measure latency.
	RequestRate float64
	// Duration is the least length of those phases. Timeout is the time after which a phase starts no request and stops waiting.
	Duration, Timeout time.Duration
	// Phases selects from ListPhases. The streams are created unless StateDirectory has them.
	Phases []string
	// StateDirectory, unless empty, keeps the cluster as it is after the creates. A later run starts from that.
	StateDirectory string
	// OutputDirectory, unless empty, gets the managers' logs, and their CPU profiles for each 4 s of each phase.
	OutputDirectory string
	// OnPhase gets the result of each phase.
	OnPhase func(PhaseResult) error
}

// PhaseResult describes one phase.
type PhaseResult struct {
	Phase   string  `json:"phase"`
	Seconds float64 `json:"duration_s"`
	// Requests describes the creates.
	Requests *RequestResult `json:"requests,omitempty"`
	// Recovery describes the streams or receivers that a failure has affected.
	Recovery *Recovery `json:"recovery,omitempty"`
	// FirstAcknowledgementSeconds is the time from a failure of managers until a create succeeds.
	FirstAcknowledgementSeconds float64 `json:"first_acknowledgement_s,omitempty"`
	// ReplannedCount counts the lasting streams that got a new generation during the stalls.
	ReplannedCount int `json:"replanned_stream_count,omitempty"`
	// Reads has the latencies of the dashboard and the scraper, by document.
	Reads map[string]Latencies `json:"reads"`
	// ElectionCount is the rise of the Raft term.
	ElectionCount uint64 `json:"election_count"`
	// Cores is the CPU time for each second: of the leader, of both followers, and of the simulated nodes with the clients.
	Cores map[string]float64 `json:"cores"`
}

// Summary holds the main results. A field is zero if its phase did not run.
type Summary struct {
	CreateRate float64 `json:"creates_per_second"`
	// UnplannedElectionCount counts the elections of the phases in which no manager failed.
	UnplannedElectionCount uint64 `json:"unplanned_election_count"`
	// ReprotectionSeconds is the time until the last stream of the busiest relay had a bypass or a refusal.
	// If UnprotectedCount streams had neither at the timeout, it is that timeout.
	ReprotectionSeconds float64 `json:"reprotection_s"`
	UnprotectedCount    int     `json:"unprotected_stream_count"`
}

type phase struct {
	name string
	run  func(*benchmark, context.Context, *PhaseResult) error
	// stopsManagers is set if the phase causes an election.
	stopsManagers bool
	// warmUpTime passes, with the readers, before the measurement.
	warmUpTime time.Duration
}

const createPhase, relayPhase = "create", "relay-death"

// idleWarmUpTime outlasts the history that the creates cause: each receiver revises its record 2 and 16 s after its start.
const idleWarmUpTime = 20 * time.Second

var phases = []phase{
	{name: createPhase, run: (*benchmark).createStreams},
	{name: "idle", run: (*benchmark).stayIdle, warmUpTime: idleWarmUpTime},
	{name: "steady", run: (*benchmark).sendSteadyRequests},
	{name: relayPhase, run: (*benchmark).killBusiestRelay},
	{name: "three-relays", run: (*benchmark).killThreeRelays},
	{name: "leader-death", run: (*benchmark).killLeader, stopsManagers: true},
	{name: "restart", run: (*benchmark).restartManagers, stopsManagers: true},
	{name: "stalls", run: (*benchmark).sendRequestsDuringStalls},
	{name: "flapping", run: (*benchmark).createDuringFlaps},
	{name: "bookings", run: (*benchmark).bookWeek},
}

// ListPhases returns the names of the phases in their order.
func ListPhases() (names []string) {
	for _, listed := range phases {
		names = append(names, listed.name)
	}
	return names
}

func (o Options) validate() error {
	for _, name := range o.Phases {
		if !slices.Contains(ListPhases(), name) {
			return fmt.Errorf("phase is %q, must be one of %s", name, strings.Join(ListPhases(), ", "))
		}
	}
	if o.ManagerCoreCount < 1 || o.ClientCount < 1 || o.RequestRate <= 0 || o.Duration <= 0 || o.Timeout < o.Duration {
		return fmt.Errorf("manager cores (%d), clients (%d), request rate (%v) and duration (%v) must be positive, and timeout (%v) at least the duration",
			o.ManagerCoreCount, o.ClientCount, o.RequestRate, o.Duration, o.Timeout)
	}
	return nil
}

// Run starts a cluster and runs the selected phases on it.
func Run(ctx context.Context, options Options) (summary Summary, err error) {
	if err := options.validate(); err != nil {
		return summary, err
	}
	if options.OutputDirectory != "" {
		if err := os.MkdirAll(options.OutputDirectory, 0o700); err != nil {
			return summary, err
		}
	}
	b, err := newBenchmark(options)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, b.stopCluster()) }()
	isLoaded, err := b.loadCluster()
	if err == nil && !isLoaded {
		err = b.bootstrapCluster(ctx)
	}
	if err == nil {
		err = b.startCluster(ctx)
	}
	if err != nil {
		return summary, fmt.Errorf("start the cluster: %w", err)
	}
	for _, next := range phases {
		isSelected := slices.Contains(options.Phases, next.name)
		if next.name == createPhase {
			isSelected = !isLoaded
		}
		if !isSelected {
			continue
		}
		result, err := b.measurePhase(ctx, next)
		if err = errors.Join(err, options.OnPhase(result)); err != nil {
			return summary, fmt.Errorf("phase %s: %w", next.name, err)
		}
		summary.addPhase(next, result)
		if next.name == createPhase && options.StateDirectory != "" {
			if err := b.saveCluster(ctx); err != nil {
				return summary, fmt.Errorf("save the cluster: %w", err)
			}
		}
	}
	return summary, nil
}

func (s *Summary) addPhase(ended phase, result PhaseResult) {
	if !ended.stopsManagers {
		s.UnplannedElectionCount += result.ElectionCount
	}
	switch ended.name {
	case createPhase:
		s.CreateRate = result.Requests.AdmittedRate
	case relayPhase:
		s.ReprotectionSeconds = result.Recovery.MaxSeconds
		s.UnprotectedCount = result.Recovery.UnfinishedCount
	}
}
