package link

import (
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func (l *testLink) expectDiagnosis(index int, reason Reason, detail string) {
	l.t.Helper()
	if actual := l.ends[index].Diagnose(l.now); actual.Reason != reason || !strings.Contains(actual.FormatDetail(), detail) {
		l.t.Errorf("end %d has reason %q and detail %q, expected %q with %q", index, actual.Reason, actual.FormatDetail(), reason, detail)
	}
}

func TestALinkThatStaysDownHasItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault func(l *testLink)
		// reason and detail are expected at end 1.
		reason Reason
		detail string
	}{
		"cut": {func(l *testLink) { l.filter = dropRandomly(1) }, "", ""},
		"reverse cut": {func(l *testLink) {
			l.route = func(index int, _ Path) (Path, bool) { return Path{Remote: testAddresses[0]}, index == 0 }
		}, "", ""},
		"MTU 1450 from the start": {
			func(l *testLink) {
				l.filter = dropIf(func(datagram []byte) bool { return len(datagram)+wire.UDPOverhead > 1450 })
			}, ReasonMTU, "mtu of 1500",
		},
		"the peer's credential": {func(l *testLink) { l.startEnd(0, "c") }, ReasonCertificate, errWrongCredential.Error()},
		"the own credential":    {func(l *testLink) { l.startEnd(1, "c") }, ReasonCertificate, "192.0.2.1:7000 refuses the handshake"},
		"disjoint versions": {
			func(l *testLink) { l.ends[0].endpoint.config.Versions = wire.VersionRange{Min: 8, Max: 9} }, ReasonVersion, "8 to 9",
		},
		"wire format 2": {
			func(l *testLink) { l.filter = func(datagram []byte) []byte { datagram[0] = 2; return datagram } }, ReasonVersion, "wire format 2",
		},
		"another node at the address": {func(l *testLink) { l.ends[0].endpoint.config.LocalID = "c" }, ReasonAddress, "belongs to node c"},
		"another link id": {
			func(l *testLink) {
				l.ends[0].Close()
				l.openSession(0, Name{PeerID: "b", LinkID: "a-b-2"}, l.ends[0].endpoint)
			}, ReasonRefused, "does not have this link",
		},
		"unreachable source address": {
			func(l *testLink) {
				l.route = func(index int, _ Path) (Path, bool) { return Path{Remote: otherAddress}, index == 0 }
			},
			ReasonAddress, "sends from 198.51.100.1:61000 instead of 192.0.2.1:7000",
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newIdleLink(t)
			test.applyFault(l)
			l.run(minFaultDuration / 2)
			l.expectDiagnosis(1, "", "")
			l.run(minFaultDuration)
			l.waitForHealth(Down, 0)
			l.expectDiagnosis(1, test.reason, test.detail)
			l.route = func(int, Path) (Path, bool) { return Path{}, false }
			l.run(faultTimeout + 2*testDelay)
			l.expectDiagnosis(1, "", "")
		})
	}
}

func TestALatePeerIsNoMTUFault(t *testing.T) {
	l := newTestLink(t)
	l.route = func(int, Path) (Path, bool) { return Path{}, false }
	l.waitForHealth(Down, 2*plan.DetectionTime)
	// End 0 still sends its hellos, and reads nothing.
	l.route = func(index int, _ Path) (Path, bool) { return Path{Remote: testAddresses[0]}, index == 0 }
	l.filter = func(datagram []byte) []byte {
		if _, isSealed := wire.ParseSessionIndex(datagram); !isSealed {
			return nil
		}
		return datagram
	}
	l.run(4 * minFaultDuration)
	if silence := l.ends[1].GetSilence(l.now); silence > plan.DetectionTime {
		t.Fatalf("end 0 has been silent for %v, expected its hellos", silence)
	}
	l.expectDiagnosis(1, "", "")
}
