package player

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const bpsPerMbps = 1e6

// traffic is the sender and the receivers of one stream.
type traffic struct {
	*player
	record              *history.Stream
	sender              host.Sender
	shape               workload.Traffic
	inputURL            string
	hasOutsideReceivers bool
	receivers           map[string]receiver // by gateway id
	// startAt is when the sender of a booking begins, and endAt is the booking's end. Each is zero without one.
	startAt, endAt time.Duration

	// The sender sends factor times sendingMbps, which follows admittedMbps.
	admittedMbps, sendingMbps, factor float64
	bursts                            probe.Bursts
	ownDemandBps                      int64
}

type receiver struct {
	*history.Subscription
	// listedID is the site or gateway as the stream's receivers name it.
	listedID, outputURL string
}

func (p *player) openTraffic(ctx context.Context, create workload.Event) *traffic {
	record := &history.Stream{Key: p.lastKey.Add(1), ID: create.ID, Spec: create.Spec}
	source, _ := p.graph.ResolveSources(create.Spec.Source, "")
	record.Spec.Source = p.graph.NodeID(source)
	t := &traffic{
		player: p, record: record, receivers: map[string]receiver{}, factor: 1, shape: create.Traffic,
		sender: host.Sender{Site: record.Spec.Source, Stream: record.Key}, inputURL: probe.FormatInputURL(record.Key),
	}
	if t.hasOutsideReceivers, t.sender.IsOutside = p.outside.selectStream(create); t.sender.IsOutside {
		t.inputURL = t.openOutsideEndpoint(ctx, t.sender.Site, 0)
	}
	return t
}

// openReceivers prepares a receiver at each gateway of sites that has none.
func (t *traffic) openReceivers(ctx context.Context, sites []string) []receiver {
	var opened []receiver
	for _, site := range slices.Compact(slices.Sorted(slices.Values(sites))) {
		for _, gateway := range t.graph.FindGateways(site) {
			if _, exists := t.receivers[t.graph.NodeID(gateway)]; !exists {
				opened = append(opened, t.openReceiver(ctx, site, t.graph.NodeID(gateway)))
			}
		}
	}
	return opened
}

func (t *traffic) openReceiver(ctx context.Context, listedID, gatewayID string) receiver {
	subscription := &history.Subscription{Key: t.lastKey.Add(1), Site: gatewayID, Active: history.Interval{Start: history.Never, End: history.Never}}
	url := probe.FormatOutputURL(t.record.Key, subscription.Key)
	if t.hasOutsideReceivers {
		url = t.openOutsideEndpoint(ctx, gatewayID, subscription.Key)
	}
	return receiver{subscription, listedID, url}
}

func (t *traffic) openOutsideEndpoint(ctx context.Context, site string, subscription uint32) string {
	url, err := host.OpenOutsideEndpoint.Call(ctx, t.cluster.FindHost(site), host.OutsideEndpoint{Stream: t.record.Key, Subscription: subscription})
	t.abortOnError(ctx, err)
	return url
}

// closeOutsideSockets lets another stream use outside sockets at once, and closes the stream's own after delay.
func (t *traffic) closeOutsideSockets(ctx context.Context, delay time.Duration) {
	if !t.hasOutsideReceivers {
		return
	}
	t.outside.releaseStream()
	timer := time.AfterFunc(delay, func() {
		for _, connection := range t.cluster.ListHosts() {
			t.abortOnError(ctx, host.CloseOutsideStream.Send(ctx, connection, t.record.Key))
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// addEndpoints returns spec with the sender's input, and the outputs of those receivers that it names.
func (t *traffic) addEndpoints(spec api.StreamSpec, receivers []receiver) api.StreamSpec {
	receivers = slices.DeleteFunc(slices.Clone(receivers), func(r receiver) bool { return !slices.Contains(spec.Receivers, r.listedID) })
	spec.Input, spec.Outputs = t.inputURL, mapOutputURLs(receivers)
	spec.BackupSource, spec.BackupInput, spec.SourceMode = "", "", ""
	if t.hasOutsideReceivers {
		spec.LatencyMs = new(0.0) // Gaps are measured ahead of any playout buffer.
	}
	return spec
}

func mapOutputURLs(receivers []receiver) map[string]api.URLList {
	urls := map[string]api.URLList{}
	for _, receiver := range receivers {
		urls[receiver.Site] = api.URLList{receiver.outputURL}
	}
	return urls
}

func (t *traffic) listSites() (ids []string) {
	for _, receiver := range t.receivers {
		ids = append(ids, receiver.listedID)
	}
	return ids
}

func (t *traffic) addReceivers(added []receiver) {
	for _, receiver := range added {
		receiver.AdmittedAt = max(t.cluster.Clock.Now(), t.startAt)
		t.receivers[receiver.Site] = receiver
		t.record.Subscriptions = append(t.record.Subscriptions, receiver.Subscription)
	}
}

func (t *traffic) removeReceivers(sites []string, requestedAt time.Duration) {
	for gatewayID, receiver := range t.receivers {
		if slices.Contains(sites, receiver.listedID) {
			receiver.Active.End, receiver.IsRemoved, receiver.RemovedAt = requestedAt, true, t.cluster.Clock.Now()
			delete(t.receivers, gatewayID)
		}
	}
}

// activate requires every further message at the new receivers, and starts to send at the admitted rate.
func (t *traffic) activate(ctx context.Context) {
	// Once begun, the activation completes even if the time for requests ends.
	ctx = context.WithoutCancel(ctx)
	position, err := host.GetNextPosition.Call(ctx, t.cluster.FindHost(t.sender.Site), t.sender)
	t.abortOnError(ctx, err)
	t.setSendingRate(ctx, t.admittedMbps)
	for _, receiver := range t.receivers {
		if receiver.Active.Start == history.Never {
			receiver.Active.Start, receiver.FirstRequired = t.cluster.Clock.Now(), position
		}
	}
}

func (t *traffic) setFactor(ctx context.Context, factor float64) {
	if now := t.cluster.Clock.Now(); factor > 1 && t.factor <= 1 {
		t.record.Overloads = append(t.record.Overloads, history.Interval{Start: now, End: history.Never})
	} else if factor <= 1 && t.factor > 1 {
		t.record.Overloads[len(t.record.Overloads)-1].End = now
	}
	t.factor = factor
	t.setSendingRate(ctx, t.sendingMbps)
}

// startBursts replaces earlier bursts with one now, which a positive interval repeats.
func (t *traffic) startBursts(ctx context.Context, interval time.Duration) {
	now := t.cluster.Clock.Now()
	if t.bursts.Interval > 0 {
		t.record.Bursts[len(t.record.Bursts)-1].End = now
	}
	times := history.Interval{Start: now, End: now}
	if interval > 0 {
		times.End = history.Never
	}
	t.record.Bursts = append(t.record.Bursts, times)
	t.bursts = probe.Bursts{FirstAt: now, Interval: interval, Depth: t.record.GetBurst()}
	t.setSendingRate(ctx, t.sendingMbps)
}

func (t *traffic) setSendingRate(ctx context.Context, rateMbps float64) {
	t.sendingMbps = rateMbps
	// Admission rounds to whole bit/s, and the sender must not exceed the result.
	rateBps := int64(rateMbps * bpsPerMbps)
	rate := probe.Rate{
		StreamBps: float64(rateBps), Factor: t.factor, Bursts: t.bursts,
		MessageBytes: t.shape.GetMessageBytes(), FrameInterval: t.shape.GetFrameInterval(),
	}
	t.abortOnError(ctx, host.SetRate.Send(ctx, t.cluster.FindHost(t.sender.Site), host.SenderRate{Sender: t.sender, Rate: rate}))

	demandBps := rateBps * int64(len(t.receivers))
	t.demandBps.Add(demandBps - t.ownDemandBps)
	t.ownDemandBps = demandBps
}

// stopSending ends the subscriptions that last until the end of the stream or of the run.
func (t *traffic) stopSending(ctx context.Context) {
	for _, receiver := range t.receivers {
		receiver.Active.End = t.cluster.Clock.Now()
	}
	t.setSendingRate(ctx, 0)
}
