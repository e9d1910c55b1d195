package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	requestsPerSecond = 50
	requestTimeout    = 10 * time.Second
)

var streamSpec = api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 2}

// sendFunc sends one request. newID is a stream id that no other request creates.
type sendFunc func(ctx context.Context, manager *client.Client, newID string) (record, error)

// load sends creates, deletes and lists open-loop to random managers, and records them.
type load struct {
	cluster *proxiedCluster
	origin  time.Time
	// capacity is the number of streams that fit.
	capacity int
	stop     func()

	mutex   sync.Mutex
	history []record
	// existingIDs holds the streams that were seen and are not yet known to be deleted, oldest first.
	existingIDs []string
	isSeen      map[string]bool
	// pendingDeleteCounts counts the unanswered deletes at each manager.
	pendingDeleteCounts map[*client.Client]int
	blockedIntervals    []blockedInterval
}

// blockedInterval is a time in which one manager held the deletes of all the streams that fit.
type blockedInterval struct {
	manager    *client.Client
	start, end time.Duration
}

func startLoad(c *proxiedCluster) *load {
	l := &load{cluster: c, origin: time.Now(), isSeen: map[string]bool{}, pendingDeleteCounts: map[*client.Client]int{}}
	l.findCapacity()
	ctx, cancel := context.WithCancel(c.t.Context())
	var requests sync.WaitGroup
	l.stop = func() { cancel(); requests.Wait() }
	c.t.Cleanup(l.stop)
	requests.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		kinds := []sendFunc{l.createStream, l.createStream, l.deleteStream, l.listStreams}
		for number := 0; ctx.Err() == nil; number++ {
			send, managerID := kinds[random.IntN(len(kinds))], managerIDs[random.IntN(len(managerIDs))]
			requests.Go(func() { l.recordRequest(send, c.clients[managerID], fmt.Sprint("stream-", number)) })
			time.Sleep(time.Duration(number+1)*time.Second/requestsPerSecond - l.getTime())
		}
	})
	return l
}

func (l *load) getTime() time.Duration { return time.Since(l.origin) }

// findCapacity derives the capacity from a link's size, so that overbooking it is not linearizable.
func (l *load) findCapacity() {
	c := l.cluster
	retrying := c.clients[managerIDs[0]].WithRetryTimeout(harness.Timeout)
	stream, err := retrying.WithDryRun().CreateStream(c.t.Context(), "probe", streamSpec)
	c.require(err)
	links, err := retrying.ListLinks(c.t.Context())
	c.require(err)
	arc := links[slices.IndexFunc(links, func(link api.Link) bool { return link.A == streamSpec.Source })].AToB
	l.capacity = int((arc.CapacityBps - arc.ControlBps) / stream.ReservedBps)
}

func (l *load) recordRequest(send sendFunc, manager *client.Client, newID string) {
	ctx, cancel := context.WithTimeout(l.cluster.t.Context(), requestTimeout)
	defer cancel()
	start := l.getTime()
	request, err := send(ctx, manager, newID)
	request.start, request.end = start, l.getTime()
	if problem, ok := errors.AsType[*api.Problem](err); ok && request.outcome == noEffect && !problem.IsRetryable() {
		l.cluster.t.Errorf("unexpected response %d: %v", problem.Status, err)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history = append(l.history, request)
	seenIDs := request.listedIDs
	if request.outcome == created {
		seenIDs = []string{request.id}
	}
	for _, id := range seenIDs {
		if !l.isSeen[id] {
			l.isSeen[id], l.existingIDs = true, append(l.existingIDs, id)
		}
	}
}

func (l *load) createStream(ctx context.Context, manager *client.Client, id string) (record, error) {
	_, err := manager.CreateStream(ctx, id, streamSpec)
	switch {
	case err == nil:
		return record{outcome: created, id: id}, nil
	case api.IsProblem(err, api.ProblemRefused):
		return record{outcome: refused, id: id}, err
	case errors.Is(err, client.ErrOutcomeUnknown):
		return record{outcome: maybeCreated, id: id}, err
	}
	return record{outcome: noEffect}, err
}

// deleteStream deletes the oldest stream that no other request is deleting. If there is none, it lists.
func (l *load) deleteStream(ctx context.Context, manager *client.Client, id string) (record, error) {
	l.mutex.Lock()
	exists := len(l.existingIDs) > 0
	if exists {
		id, l.existingIDs = l.existingIDs[0], l.existingIDs[1:]
	}
	l.mutex.Unlock()
	if !exists {
		return l.listStreams(ctx, manager, id)
	}
	l.countPendingDeletes(manager, 1)
	_, err := manager.DeleteStream(ctx, id)
	l.countPendingDeletes(manager, -1)
	switch {
	case err == nil:
		return record{outcome: deleted, id: id}, nil
	case api.IsProblem(err, api.ProblemNotFound):
		return record{outcome: notFound, id: id}, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.existingIDs = append(l.existingIDs, id)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return record{outcome: maybeDeleted, id: id}, err
	}
	return record{outcome: noEffect}, err
}

func (l *load) countPendingDeletes(manager *client.Client, change int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingDeleteCounts[manager] == l.capacity {
		l.blockedIntervals[len(l.blockedIntervals)-1].end = l.getTime()
	}
	if l.pendingDeleteCounts[manager] += change; l.pendingDeleteCounts[manager] == l.capacity {
		l.blockedIntervals = append(l.blockedIntervals, blockedInterval{manager: manager, start: l.getTime()})
	}
}

// measureBlockedTime returns the time between since and until in which the load
// allowed no change although admission worked: a leader was refusing creates for
// lack of capacity, and the delete of every stream was waiting at the paused manager.
func (l *load) measureBlockedTime(paused *client.Client, since, until time.Duration) (total time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstRefusal := until
	for _, request := range l.history {
		if request.start > since && request.outcome == refused {
			firstRefusal = min(firstRefusal, request.end)
		}
	}
	for _, blocked := range l.blockedIntervals {
		if blocked.manager == paused {
			total += max(0, min(until, blocked.end)-max(firstRefusal, blocked.start))
		}
	}
	return total
}

func (l *load) listStreams(ctx context.Context, manager *client.Client, _ string) (record, error) {
	streams, err := manager.ListStreams(ctx, client.StreamFilter{})
	if err != nil {
		return record{outcome: noEffect}, err
	}
	return record{outcome: listed, listedIDs: listStreamIDs(streams)}, nil
}

func listStreamIDs(streams []api.Stream) []string {
	ids := make([]string, len(streams))
	for index, stream := range streams {
		ids[index] = stream.ID
	}
	slices.Sort(ids)
	return ids
}

// waitForChanges waits until count changes that began after since are acknowledged, and returns the delay to the first.
func (l *load) waitForChanges(since time.Duration, count int) (delay time.Duration) {
	l.cluster.t.Helper()
	harness.WaitUntil(l.cluster.t, "changes are acknowledged", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		var ends []time.Duration
		for _, request := range l.history {
			if request.start > since && (request.outcome == created || request.outcome == deleted) {
				ends = append(ends, request.end)
			}
		}
		if len(ends) < count {
			return false
		}
		delay = slices.Min(ends) - since
		return true
	})
	return delay
}

// finish stops the load and returns the history, with a final list.
func (l *load) finish() []record {
	l.stop()
	l.recordRequest(l.listStreams, l.cluster.clients[managerIDs[0]].WithRetryTimeout(harness.Timeout), "")
	if last := l.history[len(l.history)-1]; last.outcome != listed {
		l.cluster.t.Fatal("the final list failed")
	}
	return l.history
}
