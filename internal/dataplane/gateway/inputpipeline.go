package gateway

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// inputPipeline takes one stream from its inputs to the engine. It has no source at a gateway that only receives.
type inputPipeline struct {
	*streamState
	set                  *inputSet
	stepTask, sampleTask runqueue.Task[*inputPipeline]
	// deadline is the result of the current step.
	deadline       monotime.Time
	source, backup *source
	selector       *selector
	marks          markWriter
	// predecessor is the booking that has handed its input to this one, while awaitsPredecessor holds. successor is the reverse.
	predecessor, successor *inputPipeline
	// loopback, if set, gets each packet that the pipeline publishes.
	loopback func(now monotime.Time, payload []byte)
	change   mergeChange
	// publishedCount is the number of packets since the inputs were created.
	publishedCount uint64
	// hasInputBacklog is set if the latest Poll has left messages. skippedStepCount counts the steps since then that had no time for it.
	hasInputBacklog  bool
	skippedStepCount int
}

func (p *inputPipeline) initialize(state *streamState, set *inputSet) {
	p.streamState = state
	p.set = set
	p.stepTask.Value = p
	p.sampleTask.Value = p
}

func (p *inputPipeline) iterateInputs(yield func(*source) bool) {
	for _, input := range [...]*source{p.source, p.backup} {
		if input != nil && !yield(input) {
			return
		}
	}
}

func (p *inputPipeline) appendInputs(inputs []*source) []*source {
	return slices.AppendSeq(inputs, p.iterateInputs)
}

// activate makes the next step visit the pipeline, if it has an input.
func (p *inputPipeline) activate() {
	if p.source != nil || p.backup != nil {
		p.set.steps.Wake(&p.stepTask)
	}
}

func (p *inputPipeline) stepInputs(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	for input := range p.iterateInputs {
		deadline = min(deadline, input.step(now))
	}
	return deadline
}

// readBacklogs follows a change of the period and precedes the other changes, so
// what has already arrived is policed under the old settings. hadEnded is the previous hasEnded.
func (p *inputPipeline) readBacklogs(now monotime.Time, hadEnded bool) {
	if !p.hasEnded {
		p.successor = nil
	}
	for _, input := range p.appendInputs(nil) {
		if p.hasEnded != hadEnded {
			input.closeReplaced()
			input.drainTime = input.computeDrainTime()
		}
		input.readBacklog(now)
	}
}

func (p *inputPipeline) configure(now monotime.Time, entry *nodeapi.Stream) {
	if entry.Input != nil {
		if p.source == nil {
			p.source = newSource(p, entry.MTU)
		}
		p.source.configure(now, entry.Input)
	}
	p.configureBackup(now, entry)
	p.configureSelector(now, entry)
	for _, input := range p.appendInputs(nil) {
		input.recorder.Configure(now, p.env.options.History, entry)
	}
	p.activate()
}

func (p *inputPipeline) configureBackup(now monotime.Time, entry *nodeapi.Stream) {
	if entry.BackupInput != nil {
		if p.backup == nil {
			p.backup = newSource(p, entry.MTU)
		}
		p.backup.configure(now, entry.BackupInput)
	} else if p.backup != nil {
		p.backup.recorder.Stop(now)
		p.backup.close()
		p.backup = nil
	}
}

func (p *inputPipeline) configureSelector(now monotime.Time, entry *nodeapi.Stream) {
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
		if entry.Selection.Revision != 0 && p.publishedCount == 0 {
			p.selector.startDeadline = now.Add(health.LossTimeout)
		}
	}
	p.selector.configure(now, entry)
}

func (p *inputPipeline) close() {
	p.set.steps.Remove(&p.stepTask)
	p.set.samples.Remove(&p.sampleTask)
	for _, input := range p.appendInputs(nil) {
		input.close()
	}
	p.source, p.backup, p.selector, p.change, p.publishedCount = nil, nil, nil, mergeChange{}, 0
}
