package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
)

const decoderURL = "udp://192.0.2.50:6000"

func newOutputRequest(id, output string, takesOutputs bool) admission.CreateStream {
	request := newURLRequest(id, "west", "", "east", output)
	request.TakeOutputs = takesOutputs
	return request
}

func TestOutputAddressBelongsToOneStream(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isShared      bool
	}{
		{decoderURL, decoderURL, true},
		{decoderURL, "rtp://192.0.2.50:6000?ttl=4", true},
		{decoderURL, "udp://192.0.2.51:6000", false},
		{"udp://localhost:6000", "udp://127.0.0.1:6000", true},
		{"udp://ird.example:6000", "udp://IRD.example.:6000", true},
		{"udp://239.1.1.1:6000", "udp://239.1.1.1:6000?interface=red", true},
		{"udp://239.1.1.1:6000?interface=blue", "udp://239.1.1.1:6000?interface=red", false},
		{"srt://192.0.2.50:6000?streamid=a", "srt://192.0.2.50:6000?streamid=a", true},
		{"srt://192.0.2.50:6000?streamid=a", "srt://192.0.2.50:6000?streamid=b", false},
		{"srt://:6000?streamid=a", "srt://:6000?streamid=a", true},
		{"srt://:6000?streamid=a", "srt://:6000?streamid=b", false},
	} {
		t.Run(test.first+" "+test.second, func(t *testing.T) {
			c := newCluster(t, newTransitTopology(1000))
			c.mustSubmit(newOutputRequest("programme", test.first, false))
			if second := newOutputRequest("news", test.second, false); test.isShared {
				c.expectProblemDetail(second, api.ProblemAddressInUse, "stream programme already")
			} else {
				c.mustSubmit(second)
			}
		})
	}
}

func TestBookingsShareAnOutputOnlyInTurn(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	first, second := newOutputRequest("first", decoderURL, false), newOutputRequest("second", decoderURL, false)
	changeAt := c.newInput().Now.Add(2 * time.Hour)
	first.Spec.EndAt, second.Spec.StartAt = changeAt, changeAt
	c.mustSubmit(first)
	c.mustSubmit(second)
	extension := admission.UpdateStream{ID: "first", Patch: api.StreamPatch{EndAt: changeAt.Add(time.Minute)}}
	c.expectProblemDetail(extension, api.ProblemAddressInUse, "stream second already")
	extension.TakeOutputs = true
	c.mustSubmit(extension)
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "first"), "second")
}

func TestLatestTakeHasTheOutput(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	c.mustSubmit(newOutputRequest("programme", decoderURL, false))
	c.mustSubmit(newOutputRequest("news", decoderURL, true))
	c.mustSubmit(newOutputRequest("alert", decoderURL, true))
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "alert"), "news", "programme")

	c.mustSubmit(admission.UpdateStream{ID: "programme", Patch: api.StreamPatch{RateMbps: new(2.0)}})
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {decoderURL + "?ttl=9"}}}})
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "news"), "programme")
	for range 2 {
		c.mustSubmit(admission.UpdateStream{ID: "programme", TakeOutputs: true})
	}
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "programme"), "alert", "news")
	if count, shared := c.FindStream("programme").UpdateCount, c.ListSharedOutputs(c.newInput().Now); count != 2 || len(shared) > 0 {
		t.Errorf("got %d updates and %d shared outputs, expected 2 and none", count, len(shared))
	}
}

func TestTakeLeavesTheOutputsThatTheUpdateDoesNotName(t *testing.T) {
	network := newTransitTopology(1000)
	network.Sites = append(network.Sites, api.TopologyNode{ID: "north"})
	for _, home := range []string{"e1", "e2"} {
		network.Links = append(network.Links, api.TopologyLink{A: "north", B: home, CapacityMbps: 1000, DelayMs: 1})
	}
	c := newCluster(t, network)
	programme := newOutputRequest("programme", decoderURL, false)
	programme.Spec.Receivers = []string{"east", "north"}
	programme.Spec.Outputs["north"] = api.URLList{decoderURL}
	c.mustSubmit(programme)
	c.mustSubmit(newOutputRequest("east-news", decoderURL, true))
	northNews := newURLRequest("north-news", "west", "", "north", decoderURL)
	northNews.TakeOutputs = true
	c.mustSubmit(northNews)

	patch := api.StreamPatch{Outputs: map[string]api.URLList{"east": {decoderURL}}}
	c.mustSubmit(admission.UpdateStream{ID: "programme", Patch: patch, TakeOutputs: true})
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "programme"), "east-news")
	expectIDs(t, "taken_from of north-news", admission.ListDisplacedIDs(c.State, "north-news"), "programme")

	c.mustSubmit(admission.UpdateStream{ID: "programme", TakeOutputs: true})
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "programme"), "east-news", "north-news")
}

// newEndedTakerCluster has a booking that has taken decoderURL and just ended. It still plays out, and displaces any lower rank.
func newEndedTakerCluster(t *testing.T) *cluster {
	c := newCluster(t, newTransitTopology(1000))
	c.mustSubmit(newOutputRequest("programme", decoderURL, false))
	news := newOutputRequest("news", decoderURL, true)
	news.Spec.EndAt = c.newInput().Now.Add(time.Minute)
	c.mustSubmit(news)
	c.runFor(news.Spec.EndAt.Sub(c.newInput().Now) + 100*time.Millisecond)
	return c
}

func TestTakeOutranksATakerThatHasJustEnded(t *testing.T) {
	c := newEndedTakerCluster(t)
	c.mustSubmit(admission.UpdateStream{ID: "programme", TakeOutputs: true})
	expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "programme"), "news")
}

func TestNewOutputWaitsForATakerThatHasJustEnded(t *testing.T) {
	c := newEndedTakerCluster(t)
	c.mustSubmit(admission.UpdateStream{ID: "programme", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {}}}})
	c.mustSubmit(newOutputRequest("next", decoderURL, false))
	if rank := c.FindStream("next").OutputIntervals["east"][decoderURL].TakeRank; rank != 1 {
		t.Errorf("got the rank %d, expected 1 like the ended booking", rank)
	}
}

func TestConcurrentRequestsCannotShareAnOutput(t *testing.T) {
	for _, takesOutputs := range []bool{false, true} {
		c := newCluster(t, newTransitTopology(1000))
		if takesOutputs {
			c.mustSubmit(newOutputRequest("programme", decoderURL, false))
		}
		first := must.Get(admission.Decide(c.newInput(), newOutputRequest("first", decoderURL, takesOutputs)))
		second := must.Get(admission.Decide(c.newInput(), newOutputRequest("second", decoderURL, takesOutputs)))
		if firstErr, secondErr := c.Stage(first.Command), c.Stage(second.Command); firstErr != nil || !errors.Is(secondErr, state.ErrConflict) {
			t.Errorf("take_outputs is %v: got the errors %v and %v, expected a conflict for the second request", takesOutputs, firstErr, secondErr)
		}
	}
}

func TestStreamsOfAnEarlierReleaseKeepASharedOutput(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	unchecked := must.Get(admission.Decide(c.newInput(), newOutputRequest("second", decoderURL, false)))
	c.mustSubmit(newOutputRequest("first", decoderURL, false))
	if err := c.Apply(c.Position(), unchecked.Command); err != nil {
		t.Fatal(err)
	}
	c.mustSubmit(admission.UpdateStream{ID: "second", Patch: api.StreamPatch{RateMbps: new(2.0)}})
	if shared := c.ListSharedOutputs(c.newInput().Now); len(shared) != 2 {
		t.Errorf("got %d shared outputs, expected one for each stream", len(shared))
	}
}

func TestResumptionReachesBothEndsOfAStream(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	c.mustSubmit(newOutputRequest("feed", decoderURL, false))
	c.mustSubmit(admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{SuspendReceivers: []string{"east"}}})
	c.runFor(time.Second)
	expected := nodeapi.Mark(c.newInput().Now.UnixNano())
	c.mustSubmit(admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{ResumeReceivers: []string{"east"}}})
	c.mustSubmit(admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {"udp://192.0.2.51:6000"}}}})
	source, output := c.BuildTable("west").Streams[0], c.BuildTable("east").Streams[0].Output
	if source.LatestStart != expected || output.Start != expected || len(output.Intervals) > 0 {
		t.Errorf("got the start %d at the source and %+v at the receiver, expected %d and no start for the moved output", source.LatestStart, output, expected)
	}
}

func TestTakerKeepsItsRankAtAnotherInterface(t *testing.T) {
	const group = "udp://232.1.1.1:6000"
	for _, urls := range []api.URLList{{group + "?interface=blue"}, {group + "?interface=red", group + "?interface=blue"}} {
		c := newCluster(t, newTransitTopology(1000))
		c.mustSubmit(newOutputRequest("programme", group, false))
		c.mustSubmit(newOutputRequest("news", group+"?interface=red", true))
		c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": urls}}})
		expectIDs(t, "taken_from", admission.ListDisplacedIDs(c.State, "news"), "programme")
		if shared := c.ListSharedOutputs(c.now); len(shared) > 0 {
			t.Errorf("with the outputs %v, %s", urls, shared[0].Describe())
		}
	}
}
