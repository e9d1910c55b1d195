// Package input takes a stream from its inputs to the forwarding engine:
//
//	driver.Input -> health -> policer -> hold queue -> selector (with two inputs) -> framing.Packer -> engine
package input

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Pipeline takes one stream from its inputs to the engine. It has no source at a gateway that only receives.
type Pipeline struct {
	*pipeline.Stream
	set                  *Set
	stepTask, sampleTask runqueue.Task[*Pipeline]
	// deadline is the result of the current step.
	deadline       monotime.Time
	source, backup *Source
	selector       *selector
	marks          pipeline.MarkWriter
	// predecessor is the booking that has handed its input to this one, while awaitsPredecessor holds. successor is the reverse.
	predecessor, successor *Pipeline
	// loopback, if set, gets each packet that the pipeline publishes.
	Loopback func(now monotime.Time, payload []byte)
	change   mergeChange
	// PublishedCount is the number of packets since the inputs were created.
	PublishedCount uint64
	// hasInputBacklog is set if the latest Poll has left messages. skippedStepCount counts the steps since then that had no time for it.
	hasInputBacklog  bool
	skippedStepCount int
}

// Initialize precedes every other method.
func (p *Pipeline) Initialize(state *pipeline.Stream, set *Set) {
	p.Stream = state
	p.set = set
	p.stepTask.Value = p
	p.sampleTask.Value = p
}

func (p *Pipeline) iterateInputs(yield func(*Source) bool) {
	for _, input := range [...]*Source{p.source, p.backup} {
		if input != nil && !yield(input) {
			return
		}
	}
}

// AppendInputs appends the sources of the stream at this gateway.
func (p *Pipeline) AppendInputs(inputs []*Source) []*Source {
	return slices.AppendSeq(inputs, p.iterateInputs)
}

// Activate makes the next step visit the pipeline, if it has an input.
func (p *Pipeline) Activate() {
	if p.source != nil || p.backup != nil {
		p.set.steps.Wake(&p.stepTask)
	}
}

func (p *Pipeline) stepInputs(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	for input := range p.iterateInputs {
		deadline = min(deadline, input.step(now))
	}
	return deadline
}

// ReadBacklogs follows a change of the period and precedes the other changes, so
// what has already arrived is policed under the old settings. hadEnded is the previous hasEnded.
func (p *Pipeline) ReadBacklogs(now monotime.Time, hadEnded bool) {
	if !p.HasEnded {
		p.successor = nil
	}
	for _, input := range p.AppendInputs(nil) {
		if p.HasEnded != hadEnded {
			input.closeReplaced()
			input.drainTime = input.computeDrainTime()
			input.filterForSuccessor()
		}
		input.readBacklog(now)
	}
	if merge := p.findMergePoint(); merge != nil && p.HasEnded != hadEnded {
		merge.contribution.updateEnd(now)
	}
}

// HasSource reports whether the stream's primary input is at this gateway.
func (p *Pipeline) HasSource() bool { return p.source != nil }

// FindLease returns nil unless another gateway has the stream's other input.
func (p *Pipeline) FindLease() *pipeline.Lease {
	if p.selector == nil {
		return nil
	}
	return p.selector.lease
}

// DiscardBacklogs publishes what the inputs have received, and returns how many held messages it has discarded.
func (p *Pipeline) DiscardBacklogs(now monotime.Time) (discardCount int) {
	for _, input := range p.AppendInputs(nil) {
		input.readBacklog(now)
		discardCount += input.held.Discard(0)
	}
	return discardCount
}

// Configure installs entry.
func (p *Pipeline) Configure(now monotime.Time, entry *nodeapi.Stream) {
	p.marks.Configure(now, p.Env.Clock, entry.LatestStart, p.getMaxInputLatency())
	p.marks.TakeStarts = entry.TakeStarts
	if entry.Input != nil {
		if p.source == nil {
			p.source = newSource(p, entry.MTU)
		}
		p.source.configure(now, entry.Input)
	}
	p.configureBackup(now, entry)
	p.configureSelector(now, entry)
	for _, input := range p.AppendInputs(nil) {
		input.Recorder.Configure(now, p.Env.Options.History, entry)
	}
	p.Activate()
}

func (p *Pipeline) configureBackup(now monotime.Time, entry *nodeapi.Stream) {
	if entry.BackupInput != nil {
		if p.backup == nil {
			p.backup = newSource(p, entry.MTU)
		}
		p.backup.configure(now, entry.BackupInput)
	} else if p.backup != nil {
		p.backup.Recorder.Stop(now)
		p.backup.close()
		p.backup = nil
	}
}

func (p *Pipeline) configureSelector(now monotime.Time, entry *nodeapi.Stream) {
	local := cmp.Or(p.source, p.backup)
	if p.selector != nil && p.backup == nil {
		p.selector.selectInput(p.selector.local)
	}
	if entry.Selection == nil || local == nil {
		p.endMerge(now)
		p.selector = nil
		return
	}
	if p.selector == nil || p.selector.local != local {
		p.selector = &selector{pipeline: p, local: local, selected: local}
		if entry.Selection.Revision != 0 && p.PublishedCount == 0 {
			p.selector.startDeadline = now.Add(health.LossTimeout)
		}
	}
	p.selector.configure(now, entry)
}

// Close removes the inputs. The pipeline can be configured again.
func (p *Pipeline) Close() {
	p.set.steps.Remove(&p.stepTask)
	p.set.samples.Remove(&p.sampleTask)
	for _, input := range p.AppendInputs(nil) {
		input.close()
	}
	p.source, p.backup, p.selector, p.change, p.PublishedCount = nil, nil, nil, mergeChange{}, 0
}
