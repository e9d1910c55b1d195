// Package inspection counts the RTP errors in an input and passes its payload to package mpegts, so that a fault
// upstream of the gateway can be told from one in the network. It detects RTP by itself, does no I/O and reads no clock.
package inspection

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
)

// An input is RTP after rtpDetectionCount packets that each follow the previous one within maxDetectionDistance.
const (
	rtpDetectionCount    = 8
	maxDetectionDistance = 100
)

// Inspector checks the messages of one input. The zero value is ready to use.
type Inspector struct {
	// isRTP is set when rtpVoteCount reaches rtpDetectionCount, and cleared when it returns to zero.
	isRTP        bool
	rtpVoteCount int
	latestID     rtp.ID
	// sequenceErrorCount holds the errors that are not reported yet, because the input may not be RTP.
	sequenceErrorCount uint64

	isRestarting, mayChangeFormat bool
	transport                     mpegts.Checker
	classifier                    rtp.Classifier
}

// Restart declares that the next message does not follow the previous one, for a reason that is already counted.
func (i *Inspector) Restart() { i.isRestarting = true }

// AllowFormatChange declares that the next message may be the first of a sender with another format.
func (i *Inspector) AllowFormatChange() { i.mayChangeFormat = true }

// Inspect checks the input's next message. FEC and RTCP are no programme.
func (i *Inspector) Inspect(arrival monotime.Time, message []byte) (result mpegts.Result) {
	class := i.classifier.Classify(message)
	if i.isRTP && class.Kind == rtp.KindAuxiliary {
		return result
	}
	if class.Kind != rtp.KindAuxiliary {
		i.checkSequence(class.ID)
	}
	if i.isRTP {
		if class.Kind == rtp.KindOther {
			return mpegts.Result{HasProgramme: true}
		}
		message = rtp.ParsePayload(message)
	}
	if i.isRestarting {
		i.transport.Restart()
	}
	if i.mayChangeFormat {
		i.transport.ForgetTables()
	}
	i.transport.Check(arrival, message, &result)
	if i.mayChangeFormat && result.Errors.SyncErrorCount > 0 {
		i.transport = mpegts.Checker{}
		result = mpegts.Result{}
		i.transport.Check(arrival, message, &result)
	}
	i.isRestarting = false
	i.mayChangeFormat = false
	if i.isRTP {
		result.Errors.SequenceErrorCount = i.sequenceErrorCount
		i.sequenceErrorCount = 0
	}
	return result
}

// GetCondition returns the result of mpegts.Checker.GetCondition.
func (i *Inspector) GetCondition() *mpegts.Condition { return i.transport.GetCondition() }

// SampleStatus returns the result of mpegts.Checker.SampleStatus.
func (i *Inspector) SampleStatus(now monotime.Time) *api.TransportStream {
	return i.transport.SampleStatus(now)
}

// checkSequence counts a sequence error, and updates whether the input is RTP.
func (i *Inspector) checkSequence(id rtp.ID) {
	if id.IsSameFlow(i.latestID) && !id.Follows(i.latestID) && !i.isRestarting {
		i.sequenceErrorCount++
	}
	if id.FollowsWithin(i.latestID, maxDetectionDistance) {
		i.rtpVoteCount = min(i.rtpVoteCount+1, rtpDetectionCount)
	} else if i.rtpVoteCount = max(i.rtpVoteCount-1, 0); i.rtpVoteCount == 0 {
		i.sequenceErrorCount = 0
	}
	if id.IsValid {
		i.latestID = id
	}
	if isRTP := i.rtpVoteCount == rtpDetectionCount || (i.isRTP && i.rtpVoteCount > 0); isRTP != i.isRTP {
		i.isRTP, i.transport = isRTP, mpegts.Checker{}
	}
}
