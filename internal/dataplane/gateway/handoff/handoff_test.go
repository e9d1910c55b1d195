package handoff

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

func takeRecords(t *testing.T, subscriber *Subscriber) (messages []string, events []driver.Event) {
	t.Helper()
	for batch := must.Get(subscriber.TakeBatch(t.Context())); batch.Len() > 0; {
		if record, message := batch.Pop(); len(message) > 0 {
			messages = append(messages, string(message))
		} else {
			events = append(events, record.Event)
		}
	}
	return messages, events
}

func TestBackpressureBlocksSenderAndDropsNothing(t *testing.T) {
	inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{AdmissionTime: monotime.Now().Add(time.Hour)}
	sender, pushedCount := must.Get(inbox.Claim(t.Context(), "a")), 0
	for message := make([]byte, 1024); sender.attemptPush(monotime.Now(), message); pushedCount++ {
		if retryAt := inbox.Poll(monotime.Now(), &recorder); retryAt != recorder.AdmissionTime || pushedCount*len(message) > 2*defaultWindow {
			t.Fatalf("after %d messages Poll returns %d, expected a bounded inbox that waits for the policer", pushedCount, retryAt)
		}
	}
	finished := make(chan error, 1)
	go func() { finished <- errors.Join(sender.Push(monotime.Now(), []byte("last")), sender.Finish()) }()
	gatewaytest.WaitUntil(t, "the sender has finished", func() bool {
		inbox.Poll(recorder.AdmissionTime, &recorder)
		return len(finished) > 0
	})
	sender.Release()
	inbox.Poll(recorder.AdmissionTime, &recorder)
	if err := <-finished; err != nil || len(recorder.Messages) != pushedCount+1 || !slices.Equal(recorder.Ends, []bool{true}) {
		t.Errorf("got %d of %d messages, ends %v and error %v", len(recorder.Messages), pushedCount+1, recorder.Ends, err)
	}
}

func TestSilentSenderIsDisplaced(t *testing.T) {
	inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{}
	first := must.Get(inbox.Claim(t.Context(), "a"))
	_ = first.Push(monotime.Now(), []byte("old"))
	inbox.Poll(monotime.Now(), &recorder)
	second := must.Get(inbox.Claim(t.Context(), "b"))
	if err := first.Push(monotime.Now(), []byte("late")); err == nil || !strings.Contains(err.Error(), "sender at b took over") {
		t.Errorf("got error %v, expected a takeover", err)
	}
	first.Release()
	_ = second.Push(monotime.Now(), []byte("new"))
	inbox.Poll(monotime.Now(), &recorder)
	if !slices.Equal(recorder.Messages, []string{"old", "new"}) || !slices.Equal(recorder.Ends, []bool{false}) {
		t.Errorf("got %+v, expected both senders' messages and one abort", recorder)
	}
	if inbox.Close(); !errors.Is(context.Cause(second.Context()), ErrClosed) {
		t.Error("Close did not end the sender")
	}
}

func TestSenderThatLeavesGoesOffAir(t *testing.T) {
	for _, isFinishing := range []bool{false, true} {
		inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{AdmissionTime: monotime.Never}
		first := must.Get(inbox.Claim(t.Context(), "a"))
		_ = first.Push(monotime.Now(), []byte("ahead of the rate"))
		inbox.Poll(monotime.Now(), &recorder)
		_ = first.Push(monotime.Now(), []byte("behind a discarded message"))
		if first.cancel(nil); isFinishing && first.Finish() == nil {
			t.Error("Finish succeeded before the stream had the messages")
		}
		first.Release()
		inbox.offerTaken(monotime.Now(), &recorder)
		recorder.AdmissionTime = 0
		_ = must.Get(inbox.Claim(t.Context(), "b")).Push(monotime.Now(), []byte("new"))
		inbox.Poll(monotime.Now(), &recorder)
		if !slices.Equal(recorder.Messages, []string{"new"}) || !slices.Equal(recorder.Ends, []bool{false}) {
			t.Errorf("isFinishing %t: got %+v, expected one abort and the new sender's message", isFinishing, recorder)
		}
	}
}

func TestSenderWithBacklogIsNotDisplaced(t *testing.T) {
	inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{AdmissionTime: monotime.Never}
	sender := must.Get(inbox.Claim(t.Context(), "a"))
	_ = sender.Push(monotime.Now(), []byte("waiting"))
	if inbox.Poll(monotime.Now(), &recorder); sender.hasTimedOut(monotime.Now().Add(time.Minute)) {
		t.Error("the sender timed out while its message waited for the stream")
	}
}

func TestReportedLossKeepsItsPosition(t *testing.T) {
	inbox, recorder := NewInbox(DropExcess), gatewaytest.Recorder{}
	sender := must.Get(inbox.Claim(t.Context(), "a"))
	_ = sender.Push(monotime.Now(), []byte("first"))
	sender.ReportLoss()
	_ = sender.Push(monotime.Now(), []byte("third"))
	if inbox.Poll(monotime.Now(), &recorder); len(recorder.Messages) != 2 || !slices.Equal(recorder.LossIndices, []int{1}) {
		t.Errorf("got %+v, expected a loss between two messages", recorder)
	}
}

func TestSlowSubscriberAffectsNoOtherAndRecovers(t *testing.T) {
	outbox := new(NewOutbox(gatewaytest.NewStreamInfo()))
	output, slow, fast := gatewaytest.Output{Output: outbox}, must.Get(outbox.Subscribe()), must.Get(outbox.Subscribe())
	sent := gatewaytest.BuildMessages("m", 100, api.MaxMessageSize)
	for _, message := range sent {
		output.WriteMessages(message)
		if messages, events := takeRecords(t, fast); !slices.Equal(messages, []string{message}) || events != nil {
			t.Fatalf("the fast subscriber got %d messages and events %v", len(messages), events)
		}
	}
	outbox.Notify(monotime.Now(), driver.EventEnd)
	messages, events := takeRecords(t, slow)
	keptCount := len(sent) - int(output.GetStatus().DropCount)
	if !slices.Equal(messages, sent[:keptCount]) || !slices.Equal(events, []driver.Event{driver.EventOverflow, driver.EventEnd}) {
		t.Errorf("the slow subscriber got %d messages and events %v, expected %d, an overflow and the end", len(messages), events, keptCount)
	}
	output.WriteMessages("next")
	if messages, events := takeRecords(t, slow); !slices.Equal(messages, []string{"next"}) || events != nil {
		t.Errorf("after catching up it got %.12q and events %v", messages, events)
	}
}

func TestSubscriberInMidStreamGetsDiscontinuity(t *testing.T) {
	outbox, now := new(NewOutbox(gatewaytest.NewStreamInfo())), monotime.Now()
	outbox.Write(now, []byte("missed"))
	subscriber := must.Get(outbox.Subscribe())
	outbox.Write(now, []byte("seen"))
	if messages, events := takeRecords(t, subscriber); len(messages) != 1 || !slices.Equal(events, []driver.Event{driver.EventJoin}) {
		t.Errorf("got %q and events %v, expected one message and a join", messages, events)
	}
}

func TestSubscriberCountIsLimited(t *testing.T) {
	outbox := new(NewOutbox(gatewaytest.NewStreamInfo()))
	for range MaxSubscriberCount {
		must.Get(outbox.Subscribe()).Release()
		must.Get(outbox.Subscribe())
	}
	if _, err := outbox.Subscribe(); err == nil {
		t.Errorf("subscriber %d was accepted", MaxSubscriberCount+1)
	}
}

func TestJoinDependsOnTheTransmissionAndNotOnTime(t *testing.T) {
	now := monotime.Now()
	for name, test := range map[string]struct {
		prepare  func(*Outbox)
		expected []driver.Event
	}{
		"new stream":               {func(*Outbox) {}, nil},
		"paused sender":            {func(o *Outbox) { o.Write(now, []byte("missed")) }, []driver.Event{driver.EventJoin}},
		"gateway joined":           {func(o *Outbox) { o.Notify(now, driver.EventJoin) }, []driver.Event{driver.EventJoin}},
		"gateway joined when idle": {func(o *Outbox) { o.Notify(now, driver.EventJoin); o.StartTransmission() }, nil},
		"sender finished":          {func(o *Outbox) { o.Write(now, []byte("old")); o.Notify(now, driver.EventEnd) }, nil},
	} {
		outbox := new(NewOutbox(gatewaytest.NewStreamInfo()))
		test.prepare(outbox)
		subscriber := must.Get(outbox.Subscribe())
		outbox.Write(now.Add(time.Hour), []byte("seen"))
		if _, events := takeRecords(t, subscriber); !slices.Equal(events, test.expected) {
			t.Errorf("%s: the events are %v, expected %v", name, events, test.expected)
		}
	}
}

func TestEachNativeSenderStartsOneTransmission(t *testing.T) {
	inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{}
	for range 2 {
		sender := must.Get(inbox.Claim(t.Context(), "a"))
		_, _ = sender.Push(monotime.Now(), []byte("first")), sender.Push(monotime.Now(), []byte("second"))
		inbox.Poll(monotime.Now(), &recorder)
		sender.Release()
	}
	if !slices.Equal(recorder.StartIndices, []int{0, 2}) {
		t.Errorf("StartIndices is %v, expected [0 2]", recorder.StartIndices)
	}
}

func TestOutboxThatOpensInMidStreamReportsAJoin(t *testing.T) {
	stream := gatewaytest.NewStreamInfo()
	stream.Position = new(streampos.New(1, 20))
	outbox := new(NewOutbox(stream))
	subscriber := must.Get(outbox.Subscribe())
	outbox.Write(monotime.Now(), []byte("seen"))
	if _, events := takeRecords(t, subscriber); !slices.Equal(events, []driver.Event{driver.EventJoin}) {
		t.Errorf("the events are %v, expected one join", events)
	}
}

func TestFinishWaitsUntilTheSourceHasNoBacklog(t *testing.T) {
	inbox, recorder := NewInbox(Backpressure), gatewaytest.Recorder{IsBacklogged: true}
	sender, finished := must.Get(inbox.Claim(t.Context(), "a")), make(chan error)
	go func() { finished <- sender.Finish() }()
	gatewaytest.WaitUntil(t, "the stream has the end", func() bool {
		inbox.Poll(monotime.Now(), &recorder)
		return len(recorder.Ends) > 0
	})
	select {
	case <-sender.finished:
		t.Error("the end is confirmed while a burst is at the source")
	default:
	}
	recorder.IsBacklogged = false
	if inbox.Poll(monotime.Now(), &recorder); <-finished != nil || len(recorder.StartIndices) != 1 || len(recorder.Ends) != 1 {
		t.Errorf("Finish has failed, or the stream has %+v, expected one start and one end", recorder)
	}
}
