package simulation

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxRepeatTime is how much of a stream the takeover of a site's output may repeat.
const maxRepeatTime = 20 * time.Millisecond

// areExempt reports whether first is exempt, and so is second unless it is nil.
func areExempt(first, second *node) bool { return first.isExempt && (second == nil || second.isExempt) }

// SetEncoderStopped stops or starts the sender at one of the two inputs of a stream.
func (n *Network) SetEncoderStopped(streamID string, input api.InputName, isStopped bool) {
	stream := n.getStream(streamID)
	if input == api.InputBackup {
		stream.isEncoderStopped[1] = isStopped
	} else {
		stream.isEncoderStopped[0] = isStopped
	}
}

func (s *stream) trackBackupInput() {
	s.backup = nil
	if _, backup := s.network.graph.ResolveSources(s.spec.Source, s.spec.BackupSource); backup != topology.NoNode {
		s.backup, s.backupInput = s.network.nodes[backup], newInputKey(s.number, must.Get(endpoint.ParseInput(s.spec.BackupInput)))
	}
}

// listOpenInputs returns the input and the backup input, or nil for one that is not open.
func (s *stream) listOpenInputs() (inputs [2]*input) {
	if inputs[0] = s.source.inputs[s.input]; s.backup != nil {
		inputs[1] = s.backup.inputs[s.backupInput]
	}
	return inputs
}

// queueMessage sends the payload to each of inputs. Only the encoders of a switched stream differ.
func (s *stream) queueMessage(inputs [2]*input) {
	for index, input := range inputs {
		if s.payload[encoderOffset], s.payload[resumedOffset] = 0, 0; s.spec.SourceMode == api.SourceModeSwitch {
			if s.payload[encoderOffset] = byte(index); s.wasEncoderStopped[index] {
				s.payload[resumedOffset] = 1
			}
		}
		s.wasEncoderStopped[index] = s.isEncoderStopped[index]
		if input != nil && !s.isEncoderStopped[index] {
			input.receiveMessage(s, &s.payload)
		}
	}
}

// trackSiteOutputs gives each gateway of a site its own receivers. The two of a pair share those for the site's outputs.
func (s *stream) trackSiteOutputs(siteID string) {
	trackURL := func(gateway *node, url string) *receiver {
		tracked := s.trackOutput(gateway.id, must.Get(endpoint.ParseOutput(url)))
		tracked.playoutLatency = state.ConvertMsToDuration(s.committed.LatencyMs())
		return tracked
	}
	gateways := s.network.graph.FindGateways(siteID)
	first := s.network.nodes[gateways[0]]
	for _, index := range gateways {
		gateway := s.network.nodes[index]
		s.trackOutput(gateway.id, endpoint.NewNative(endpoint.Output))
		for _, url := range s.spec.Outputs[gateway.id] {
			trackURL(gateway, url)
		}
		for _, url := range s.spec.Outputs[siteID] {
			if shared := trackURL(first, url); gateway != first {
				shared.partner, s.receivers[formatOutputID(gateway.id, must.Get(endpoint.ParseOutput(url)))] = gateway, shared
			}
		}
	}
}

// checkChangeOfSender lets r continue at message if that comes from the other encoder, or
// repeats a little after a takeover. The gateway must announce or count either.
func (o *output) checkChangeOfSender(r *receiver, message []byte) {
	index, sentAt := binary.BigEndian.Uint64(message[indexOffset:]), monotime.Time(binary.BigEndian.Uint64(message[sentAtOffset:]))
	if message[resumedOffset] != 0 && message[encoderOffset] == r.encoder {
		r.nextIndex = max(r.nextIndex, index) // the encoder itself has left the others out
	}
	isSwitch := r.nextIndex > 0 && message[encoderOffset] != r.encoder
	isRepeat := r.partner != nil && r.writer != o.node && index < r.nextIndex && r.sentAt.Sub(sentAt) < maxRepeatTime
	o.hasWritten = o.hasWritten || (r.partner != nil && r.writer != nil)
	if r.encoder, r.writer = message[encoderOffset], o.node; !isSwitch && !isRepeat {
		return
	}
	switch {
	case !o.hasWritten:
	case o.isUDP:
		o.gapCount, o.node.outputsWithGaps = o.gapCount+1, append(o.node.outputsWithGaps, o)
	case !r.isSkipAnnounced:
		r.recordViolation("silent gap", "got message %d from the other encoder", index)
	}
	if isSwitch && r.isMessageRequired(index) && r.deliveredAt != 0 {
		r.switchCount++
		gap := max(o.node.network.now.Sub(r.deliveredAt), sentAt.Sub(r.sentAt))
		if r.playoutLatency == 0 {
			r.recordExtremes(gap, 0)
		}
		if gap > plan.MaxGap {
			r.recordViolation("gap", "waited %v for the other encoder", gap)
		}
	}
	r.nextIndex = index
}
