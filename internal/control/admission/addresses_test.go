package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// newAddressedTopology puts west and relay w1 on 192.0.2.1, at ports 7400 and 7401, and east at eastAddress.
func newAddressedTopology(eastAddress string) api.Topology {
	network := newTransitTopology(1000)
	network.Sites[0].Address, network.Sites[1].Address = "192.0.2.1:7400", eastAddress
	network.Relays[0].Address, network.Relays[3].Address = "192.0.2.9:7409", "192.0.2.1:7401"
	return network
}

func newURLRequest(id, source, input, receiver, output string) admission.CreateStream {
	spec := newSpec(1, source, receiver)
	spec.Input, spec.Outputs = input, map[string]api.URLList{receiver: strings.Fields(output)}
	return admission.CreateStream{ID: id, Spec: spec}
}

func (c *cluster) expectProblemDetail(request admission.Request, problemType api.ProblemType, expected string) {
	c.t.Helper()
	if problem := c.expectProblem(request, problemType); !strings.Contains(problem.Detail, expected) {
		c.t.Errorf("detail is %q, expected %q", problem.Detail, expected)
	}
}

func TestEndpointsThatCannotWorkAreRefused(t *testing.T) {
	const remote, local, accepted = "192.0.2.2:7400", "192.0.2.1:7402", "<nil>"
	for _, test := range []struct{ eastAddress, input, output, expected string }{
		{remote, "udp://192.0.2.1:7400", "", "address of node west"},
		{remote, "udp://0.0.0.0:7400", "", "address of node west"},
		{remote, "srt://:7401", "", "address of node w1"},
		{remote, "udp://192.0.2.9:7409", "", "address of node t1"},
		{remote, "udp://:7409", "", accepted},
		{remote, "udp://127.0.0.1:7400", "", accepted},
		{remote, "", "srt://:7400", "address of node east"},
		{"east.example:7400", "", "srt://0.0.0.0:7400", "address of node east"},
		{remote, "", "udp://192.0.2.50:6000?localport=7400", "address of node east"},
		{remote, "", "udp://192.0.2.9:7409", "address of node t1"},
		{remote, "udp://:5000", "rtp://192.0.2.1:5000", "own input"},
		{remote, "srt://:9000?streamid=a", "srt://192.0.2.1:9000?streamid=a", "own input"},
		{remote, "srt://:9000?streamid=a", "srt://192.0.2.1:9000?streamid=b", accepted},
		{remote, "srt://192.0.2.2:9000", "srt://:9000", "own input"},
		{local, "udp://127.0.0.1:5000", "udp://localhost:5000", "own input"},
		{remote, "udp://127.0.0.1:5000", "udp://localhost:5000", accepted},
		{local, "udp://239.1.1.1:5000", "udp://239.1.1.1:5000", "own input"},
		{remote, "udp://239.1.1.1:5000", "udp://239.1.1.1:5000", accepted},
		{remote, "probe://?stream=1", "", "only an emulated workload"},
		{remote, "", "PROBE://", "only an emulated workload"},
		{remote, "srt://:9000?streamid=", "", "option streamid is empty"},
		{remote, "srt://:9000?streamid=a&srt_streamid=b", "", "is repeated"},
		{remote, "srt://:9000?pkt_size=1316?streamid=a", "", "contains another option"},
		{remote, "", "srt://192.0.2.50:9000?streamid=REDACTED", "send the real value"},
	} {
		err := newCluster(t, newAddressedTopology(test.eastAddress)).submitRequest(newURLRequest("match", "west", test.input, "east", test.output))
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestExtensionCannotOverlapABookingWithItsSourcePort(t *testing.T) {
	c := newCluster(t, newAddressedTopology("192.0.2.1:7402"))
	first := newURLRequest("first", "west", "", "east", "udp://192.0.2.50:6000?localport=5004")
	second := newURLRequest("second", "west", "", "east", "udp://192.0.2.50:6002?localport=5004")
	first.Spec.EndAt, second.Spec.StartAt = c.now.Add(time.Hour), c.now.Add(2*time.Hour)
	c.mustSubmit(first)
	c.mustSubmit(second)
	c.mustSubmit(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{EndAt: second.Spec.StartAt}})
	c.expectProblemDetail(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{EndAt: c.now.Add(3 * time.Hour)}}, api.ProblemAddressInUse, "stream second")
}

func TestLoopThroughAnotherStreamIsRefused(t *testing.T) {
	c := newCluster(t, newAddressedTopology("192.0.2.2:7400"))
	c.mustSubmit(newURLRequest("forward", "west", "udp://:5000", "east", "udp://127.0.0.1:5002"))
	c.mustSubmit(newURLRequest("return", "east", "udp://:5002", "west", "udp://127.0.0.1:5004"))
	patch := api.StreamPatch{Outputs: map[string]api.URLList{"west": {"udp://127.0.0.1:5000"}}}
	c.expectProblemDetail(admission.UpdateStream{ID: "return", Patch: patch}, api.ProblemInvalid, "feeds stream forward")
}

func TestNodeCannotMoveToAddressOfInput(t *testing.T) {
	c := newCluster(t, newAddressedTopology("192.0.2.2:7400"))
	c.mustSubmit(newURLRequest("match", "east", "udp://:5000", "west", ""))
	c.expectProblemDetail(admission.ApplyTopology{Topology: newAddressedTopology("192.0.2.2:5000")}, api.ProblemAddressInUse, "stream match")
	c.mustSubmit(admission.ApplyTopology{Topology: newAddressedTopology("192.0.2.2:5001")})
}

func TestRemovalOfUnknownSiteIsRefused(t *testing.T) {
	c := newSmallCluster(t)
	c.mustSubmit(admission.CreateStream{ID: "match", Spec: newSpec(1, "nyc-1", "lax-1", "chi-1")})
	for expected, patch := range map[string]api.StreamPatch{
		`the nearest site is "lax-1"`: {RemoveReceivers: []string{"chi-1", "lax1"}},
		`the nearest site is "chi-1"`: {Outputs: map[string]api.URLList{"CHI-1": nil}},
		"is a relay":                  {RemoveReceivers: []string{"chi"}},
	} {
		c.expectProblemDetail(admission.UpdateStream{ID: "match", Patch: patch}, api.ProblemInvalid, expected)
	}
	c.mustSubmit(admission.UpdateStream{ID: "match", Patch: api.StreamPatch{RemoveReceivers: []string{"nyc-1"}, Outputs: map[string]api.URLList{"nyc-1": nil}}})
	if receivers := c.FindStream("match").Spec.Receivers; len(receivers) != 2 {
		t.Errorf("receivers are %v, expected both", receivers)
	}
}

func TestEndpointsThatCannotWorkTogetherAreRefused(t *testing.T) {
	c := newCluster(t, newAddressedTopology("192.0.2.1:7402"))
	c.expectProblemDetail(newURLRequest("loop", "west", "udp://239.1.1.1:5000", "east", "udp://239.1.1.1:5000?interface=lan"), api.ProblemInvalid, "own input")
	c.mustSubmit(newURLRequest("first", "west", "udp://:5002", "east", "udp://192.0.2.50:6000?localport=5004"))
	for _, request := range []admission.CreateStream{
		newURLRequest("second", "east", "", "west", "udp://192.0.2.50:6002?localport=5002"),
		newURLRequest("second", "east", "udp://:5004", "west", ""),
		newURLRequest("second", "west", "", "east", "srt://192.0.2.50:6002?port=5004"),
	} {
		c.expectProblemDetail(request, api.ProblemAddressInUse, "stream first")
	}
	c.mustSubmit(newURLRequest("second", "west", "udp://:5004", "east", "udp://192.0.2.50:6002?localport=5002"))
}

func TestOffloadOptionNeedsClusterVersion4(t *testing.T) {
	request := newURLRequest("news", "west", "", "east", "udp://192.0.2.50:6000?offload=1")
	newVersion2Cluster(t, newTransitTopology(100)).expectProblemDetail(request, api.ProblemRefused, "option offload needs cluster version 4")
	c := newCluster(t, newTransitTopology(100))
	c.expectProblemDetail(newURLRequest("news", "west", "udp://:5000?offload=yes", "east", ""), api.ProblemInvalid, "must be 1 or left out")
	c.mustSubmit(request)
}
