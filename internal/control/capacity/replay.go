// Package capacity answers capacity-planning questions without a cluster. It
// replays a workload through admission, bounds from below the backbone that any
// protected scheme needs for it, and lists the links worth upgrading.
package capacity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Request is a create, an update or a delete, with its line number in the workload file.
type Request struct {
	Line   int
	Time   time.Time
	Change admission.Request
}

// Options configures Replay.
type Options struct {
	// BackboneScale multiplies the relay-to-relay capacities.
	BackboneScale float64
	Admission     admission.Options
}

// Report is the result of Replay.
type Report struct {
	BackboneScale float64 `json:"backbone_scale"`
	// AdmittedCount and RefusedCount count creates.
	AdmittedCount      int `json:"admitted_count"`
	RefusedCount       int `json:"refused_count"`
	RefusedUpdateCount int `json:"refused_update_count"`
	// PreemptionCount counts the streams that requests displaced.
	PreemptionCount int `json:"preemption_count"`
	// RefusedDemandFraction weights each create by its rate times its number of receivers.
	RefusedDemandFraction float64 `json:"refused_demand_fraction"`
	// OverheadFactor is the link capacity used for each unit of payload rate.
	OverheadFactor float64 `json:"overhead_factor"`
	// PeakBackboneUtilization is the highest reserved share of the whole backbone.
	PeakBackboneUtilization float64 `json:"peak_backbone_utilization"`
	// LowerBound is nil if no stream has to use the backbone.
	LowerBound *LowerBound      `json:"lower_bound"`
	Upgrades   []Upgrade        `json:"upgrades"`
	Refusals   []RefusedRequest `json:"refusals"`
	// Delays is nil if no stream is alive at the end.
	Delays *Delays `json:"delays"`
	// Streams holds the streams that are alive at the end.
	Streams []api.Stream `json:"streams"`
}

// RefusedRequest is a create or an update that admission refused.
type RefusedRequest struct {
	Line   int    `json:"line"`
	Op     string `json:"op"`
	ID     string `json:"id"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

// Replay submits requests in order, and skips those for a refused stream.
// An invalid request ends it with an *api.Problem and the line number.
func Replay(ctx context.Context, network api.Topology, requests []Request, options Options) (Report, error) {
	options.Admission.DisableRateSearch = true
	driver, err := admission.NewDriver(topology.ScaleBackbone(network, options.BackboneScale), options.Admission)
	if err != nil {
		return Report{}, fmt.Errorf("backbone scale %v: %w", options.BackboneScale, err)
	}
	graph := driver.State().Graph()
	r := replayer{driver: driver, demand: newDemandLog(graph), peaks: newPeakLoads(graph), report: Report{
		BackboneScale: options.BackboneScale, OverheadFactor: plan.OverheadFactor,
		Refusals: []RefusedRequest{}, Streams: []api.Stream{},
	}}
	for _, request := range requests {
		if err := ctx.Err(); err != nil {
			return Report{}, fmt.Errorf("replay stopped at line %d: %w", request.Line, err)
		}
		r.recordStarts(request.Time)
		r.demand.now = request.Time
		if err := cmp.Or(driver.AdvanceTo(request.Time), r.submitAndCount(request)); err != nil {
			return Report{}, fmt.Errorf("line %d: %w", request.Line, err)
		}
		r.peaks.recordLedger(driver.State().SelectInstant(request.Time).Ledger())
	}
	r.recordStarts(ledger.AllTime.End.ToTime())
	r.demand.sortChanges()
	return r.finishReport(), nil
}

type replayer struct {
	driver *admission.Driver
	demand *demandLog
	peaks  *peakLoads
	report Report
	// totalWeight and refusedWeight sum the rate times the number of receivers over creates.
	totalWeight, refusedWeight float64
	// startTimes holds the starts of bookings that peaks has not recorded yet.
	startTimes []time.Time
}

// recordStarts records the load at each start up to limit.
func (r *replayer) recordStarts(limit time.Time) {
	r.startTimes = slices.DeleteFunc(r.startTimes, func(startAt time.Time) bool {
		if startAt.After(r.demand.now) && !startAt.After(limit) {
			r.peaks.recordLedger(r.driver.State().SelectInstant(startAt).Ledger())
		}
		return !startAt.After(limit)
	})
}

// submitAndCount is submitRequest that also counts the pre-emptions.
func (r *replayer) submitAndCount(request Request) error {
	lastSequence := r.driver.State().LastEventSequence()
	err := r.submitRequest(request)
	for _, event := range r.driver.State().ListEvents(lastSequence, state.MaxEventCount) {
		if event.Kind == api.EventStreamPreempted {
			r.report.PreemptionCount++
		}
	}
	return err
}

func (r *replayer) submitRequest(request Request) error {
	switch change := request.Change.(type) {
	case admission.CreateStream:
		if r.isAdmitted(change.ID) {
			return r.repeatCreate(change)
		}
		r.startTimes = append(r.startTimes, change.Spec.StartAt)
		return r.createStream(request.Line, change)
	case admission.UpdateStream:
		r.startTimes = append(r.startTimes, change.Patch.StartAt)
		return r.updateStream(request.Line, change)
	case admission.DeleteStream:
		r.demand.endFlow(change.ID)
		if !r.isAdmitted(change.ID) {
			return nil
		}
	}
	return r.driver.Submit(request.Change)
}

func (r *replayer) isAdmitted(id string) bool { return r.driver.State().FindStream(id) != nil }

// repeatCreate accepts the same specification again, and rejects any other as invalid input.
func (r *replayer) repeatCreate(create admission.CreateStream) error {
	err := r.driver.Submit(create)
	if api.IsProblem(err, api.ProblemConflict) {
		return api.NewProblem(api.ProblemInvalid, "duplicate id: %v", err)
	}
	return err
}

func (r *replayer) createStream(line int, create admission.CreateStream) error {
	refusal, err := r.recordRefusal(RefusedRequest{Line: line, Op: "create", ID: create.ID}, r.driver.Submit(create))
	if err != nil {
		return err
	}
	create.Spec, _ = admission.CompleteSpec(r.driver.State(), create.ID, create.Spec) // Admission has found it valid.
	weight := create.Spec.RateMbps * float64(len(create.Spec.Receivers))
	r.totalWeight += weight
	if refusal.Reason == "" {
		r.report.AdmittedCount++
	} else {
		r.report.RefusedCount++
		r.refusedWeight += weight
	}
	if dependsOnlyOnCapacity(refusal) {
		r.demand.createFlow(create.ID, create.Spec, weight, refusal.Link)
	}
	return nil
}

func (r *replayer) updateStream(line int, update admission.UpdateStream) error {
	if !r.isAdmitted(update.ID) {
		r.demand.updateFlow(update.ID, update.Patch, "")
		return nil
	}
	refusal, err := r.recordRefusal(RefusedRequest{Line: line, Op: "update", ID: update.ID}, r.driver.Submit(update))
	if err != nil {
		return err
	}
	if refusal.Reason != "" {
		r.report.RefusedUpdateCount++
	}
	if dependsOnlyOnCapacity(refusal) {
		r.demand.updateFlow(update.ID, update.Patch, refusal.Link)
	}
	return nil
}

// recordRefusal returns the zero Refusal if admissionErr is nil, and admissionErr if it is not a refusal.
func (r *replayer) recordRefusal(request RefusedRequest, admissionErr error) (api.Refusal, error) {
	refusal := api.Refusal{Reason: "address-in-use"}
	if problem, isProblem := errors.AsType[*api.Problem](admissionErr); isProblem && problem.Refusal != nil {
		refusal = *problem.Refusal
	} else if !api.IsProblem(admissionErr, api.ProblemAddressInUse) {
		return api.Refusal{}, admissionErr
	}
	request.Reason, request.Detail = refusal.Reason, admissionErr.Error()
	r.report.Refusals = append(r.report.Refusals, request)
	return refusal, nil
}

// dependsOnlyOnCapacity reports whether a request was accepted, or would be with more capacity.
func dependsOnlyOnCapacity(refusal api.Refusal) bool {
	return refusal.Reason == "" || refusal.Reason == string(planner.ReasonCapacity)
}

func (r *replayer) finishReport() Report {
	r.report.Delays = summarizeDelays(r.driver.State())
	final := r.driver.State()
	for _, stream := range final.ListStreams() {
		r.report.Streams = append(r.report.Streams, final.DescribeStream(stream))
	}
	if r.totalWeight > 0 {
		r.report.RefusedDemandFraction = r.refusedWeight / r.totalWeight
	}
	r.report.PeakBackboneUtilization = r.peaks.backboneUtilization
	r.report.LowerBound = findLowerBound(r.demand, r.report.BackboneScale, r.totalWeight)
	r.report.Upgrades = r.peaks.listUpgrades(r.demand)
	return r.report
}
