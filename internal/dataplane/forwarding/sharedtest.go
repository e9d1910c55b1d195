package forwarding

import (
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sharedTest lets a link test, which runs on the first lane at both ends, cover the link's other lanes.
type sharedTest struct {
	// receivedBytes is the sum of the lanes' LinkCounters.ReceivedBytes.
	receivedBytes atomic.Uint64
	// lossAnnouncedAt is the monotime.Time of the latest query with MayCauseLoss.
	lossAnnouncedAt atomic.Int64
	// queriedAt is the monotime.Time of the latest query.
	queriedAt                     atomic.Int64
	isRecovering, needsFastRepair atomic.Bool
}

// sharedTestView is what one lane has last exchanged with a sharedTest.
type sharedTestView struct {
	receivedBytes                 uint64
	lossAnnouncedAt, queriedAt    monotime.Time
	isRecovering, needsFastRepair bool
}

func (p *peer) exchangeTestState(shared *sharedTest) {
	view := &p.testView
	if addedBytes := p.counters.ReceivedBytes - view.receivedBytes; addedBytes > 0 {
		shared.receivedBytes.Add(addedBytes)
		view.receivedBytes += addedBytes
	}
	if p.ownsLink() {
		storeIfChanged(&shared.isRecovering, p.isTestRecovering())
		storeIfChanged(&shared.needsFastRepair, p.needsFastRepair())
		return
	}
	view.isRecovering = shared.isRecovering.Load()
	view.needsFastRepair = shared.needsFastRepair.Load()
	p.followMeterQuery(monotime.Time(shared.queriedAt.Load()))
	if announcedAt := monotime.Time(shared.lossAnnouncedAt.Load()); announcedAt != view.lossAnnouncedAt {
		view.lossAnnouncedAt = announcedAt
		p.session.DiscountTestLoss(announcedAt)
	}
}

// storeIfChanged leaves flag in the caches of the other shards.
func storeIfChanged(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// isTestRecovering is linkmeter.Meter.IsRecoveringFromLoss for the test of the peer's link, if it has one.
func (p *peer) isTestRecovering() bool {
	return p.testView.isRecovering || (p.test != nil && p.test.meter.IsRecoveringFromLoss())
}

// needsFastRepair is linkmeter.Meter.NeedsFastRepair for the test of the peer's link, if it has one.
func (p *peer) needsFastRepair() bool {
	return p.testView.needsFastRepair || (p.test != nil && p.test.meter.NeedsFastRepair())
}

// answerMeterQuery counts the bytes of the other lanes as of their latest Step.
func (p *peer) answerMeterQuery(now monotime.Time, query wire.MeterQuery) wire.MeterResponse {
	receivedBytes := p.counters.ReceivedBytes
	if shared := p.lanes.layout.shared; shared != nil {
		receivedBytes += shared.test.receivedBytes.Load() - p.testView.receivedBytes
		shared.test.queriedAt.Store(int64(now))
		if query.MayCauseLoss {
			shared.test.lossAnnouncedAt.Store(int64(now))
		}
	}
	p.followMeterQuery(now)
	return p.session.AnswerMeterQuery(now, query, receivedBytes)
}
