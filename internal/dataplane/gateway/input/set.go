package input

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxStepPacketCount is about the megabyte that one iteration reads from the links.
const maxStepPacketCount = 1024

// Set is what the input pipelines of a gateway share.
type Set struct {
	schedules schedule.Set[driver.Input, *inputPoller, *Source]
	// steps and samples hold the pipelines that the next step and the next sample must visit.
	steps, samples runqueue.Queue[*Pipeline]
	VisitCount     uint64
	events         inputEvents
}

// NewSet takes Options.EventLoop.
func NewSet(loop driver.EventLoop) *Set {
	set := &Set{}
	set.events.loop = loop
	set.schedules.HandOver = handOverInput
	return set
}

// Reconcile opens no input, and closes or hands over those that the schedules no longer grant.
func (s *Set) Reconcile() { s.schedules.Reconcile() }

// Step reads the inputs that have an event or a deadline, and returns the next deadline.
func (s *Set) Step(now monotime.Time) monotime.Time {
	s.events.activatePipelines()
	due := s.steps.TakeDue(now)
	// Older streams publish first, whichever had its event first, because an overloaded node favours them.
	// Those that a step had no time for go ahead of them.
	slices.SortFunc(due, func(a, b *runqueue.Task[*Pipeline]) int {
		return cmp.Or(cmp.Compare(b.Value.skippedStepCount, a.Value.skippedStepCount), cmp.Compare(a.Value.Info.Number, b.Value.Info.Number))
	})
	due = due[:s.stepInputs(now, due)]
	// A selector follows all inputs, because it may continue the merge of another stream.
	for _, task := range due {
		p := task.Value
		s.VisitCount++
		if p.selector != nil {
			p.deadline = min(p.deadline, p.selector.step(now))
		}
		s.steps.SetDeadline(task, p.deadline)
		s.samples.Wake(&p.sampleTask)
		if p.needsPolling(now) {
			p.Activate()
		}
	}
	return pipeline.ComputeDeadline(now, &s.steps)
}

// stepInputs returns how many of due it has stepped. It stops at maxStepPacketCount or at
// an input with a backlog, so that an iteration stays shorter than the pacers of the links.
func (s *Set) stepInputs(now monotime.Time, due []*runqueue.Task[*Pipeline]) (steppedCount int) {
	var packetCount uint64
	hasBacklog := false
	for index, task := range due {
		p := task.Value
		if hasBacklog {
			p.skippedStepCount++
			s.steps.SetDeadline(task, now)
			continue
		}
		prefetchPipelines(due[index+1:])
		previousCount := p.PublishedCount
		p.skippedStepCount, p.hasInputBacklog = 0, false
		p.deadline = p.stepInputs(now)
		packetCount += p.PublishedCount - previousCount
		steppedCount = index + 1
		hasBacklog = p.hasInputBacklog || packetCount >= maxStepPacketCount
		if hasBacklog {
			p.Env.Engine.RecordInputBacklog()
		}
	}
	return steppedCount
}

// Sample records the faults that no message reveals.
func (s *Set) Sample(now monotime.Time) {
	for _, task := range s.samples.TakeDue(now) {
		s.VisitCount++
		for input := range task.Value.iterateInputs {
			input.sample(now)
			if input.Recorder.IsOnAir() {
				s.samples.Wake(task)
			}
		}
	}
}

// needsPolling reports whether the pipeline depends on another stream, another gateway or
// the engine's load, or compares the health of two inputs. Those changes are not events of its own.
func (p *Pipeline) needsPolling(now monotime.Time) bool {
	if p.predecessor != nil || (p.selector != nil && (p.selector.lease != nil || now < p.selector.startDeadline)) {
		return true
	}
	for input := range p.iterateInputs {
		if p.HasEnded || input.Input.IsWaiting() || input.isCatchingUp || input.awaitsAdmission || input.backlog != nil {
			return true
		}
		if p.selector != nil && input.health.GetScore(now, true) != health.ScoreFailed {
			return true
		}
	}
	return false
}

// inputEvents finds the pipelines whose AsyncInputs have messages.
type inputEvents struct {
	// loop is nil if nothing waits for these events.
	loop driver.EventLoop
	// sockets is keyed by descriptor.
	sockets     map[int]*inputPoller
	descriptors []int

	mutex sync.Mutex
	woken []*inputPoller
}

func (e *inputEvents) activatePipelines() {
	if len(e.sockets) > 0 {
		e.descriptors = e.loop.AppendReadableSockets(e.descriptors[:0])
		for _, descriptor := range e.descriptors {
			e.sockets[descriptor].activatePipeline()
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, poller := range e.woken {
		poller.isWoken = false
		poller.activatePipeline()
	}
	clear(e.woken)
	e.woken = e.woken[:0]
}

// inputPoller is the Poller of one AsyncInput.
type inputPoller struct {
	events *inputEvents
	// pipeline is the input's current owner, or nil after close.
	pipeline *Pipeline
	// The mutex of events guards isWoken.
	isWoken bool
}

// activatePipeline accepts a nil poller.
func (p *inputPoller) activatePipeline() {
	if p != nil && p.pipeline != nil {
		p.pipeline.Activate()
	}
}

func (p *inputPoller) close() {
	p.pipeline = nil
	maps.DeleteFunc(p.events.sockets, func(_ int, other *inputPoller) bool { return other == p })
}

// AddSocket implements Poller.
func (p *inputPoller) AddSocket(descriptor int) error {
	events := p.events
	if events.loop == nil {
		return errors.New("add input socket: Options.EventLoop is nil")
	}
	if events.sockets == nil {
		events.sockets = map[int]*inputPoller{}
	}
	events.sockets[descriptor] = p
	return events.loop.AddSocket(descriptor)
}

// Wake implements Poller.
func (p *inputPoller) Wake() {
	events := p.events
	events.mutex.Lock()
	if !p.isWoken {
		p.isWoken = true
		events.woken = append(events.woken, p)
	}
	events.mutex.Unlock()
	if events.loop != nil {
		events.loop.Wake()
	}
}
