package link

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Reasons that only a Diagnosis has.
const (
	ReasonSendError   Reason = "send-error"
	ReasonVersion     Reason = "version"
	ReasonCertificate Reason = "certificate"
	ReasonRefused     Reason = "refused"
	ReasonAddress     Reason = "address"
)

const (
	// A fault explains a link that is down once it has recurred for minFaultDuration,
	// which is longer than a healthy link takes to start, and until it has been absent for faultTimeout.
	minFaultDuration = 750 * time.Millisecond
	faultTimeout     = 2 * time.Second
	// maxDetailLength bounds a text that an unauthenticated sender can influence.
	maxDetailLength = 300
)

var (
	errNoAddress = errors.New("the peer's address does not resolve to an IP address and a port")

	// faultReasons is in order of precedence.
	faultReasons   = [...]Reason{ReasonSendError, ReasonVersion, ReasonCertificate, ReasonRefused, ReasonMTU, ReasonAddress}
	refusalReasons = map[wire.RefusalCode]Reason{
		wire.RefusalVersion: ReasonVersion, wire.RefusalCertificate: ReasonCertificate,
		wire.RefusalAddress: ReasonAddress, wire.RefusalUnlisted: ReasonRefused,
	}
)

// Diagnosis tells an operator what keeps a link down. It may rest on unauthenticated
// datagrams, so no decision of the node depends on it. The zero value means that the cause is unknown.
type Diagnosis struct {
	Reason Reason
	cause  error
}

// FormatDetail returns a description of the cause, or "".
func (d Diagnosis) FormatDetail() string {
	if d.cause == nil {
		return ""
	}
	return fmt.Sprintf("%.*v", maxDetailLength, d.cause)
}

// fault is a series of observations with the same reason.
type fault struct {
	cause           error
	firstAt, lastAt monotime.Time
}

// faultLog holds the latest fault for each of faultReasons.
type faultLog [len(faultReasons)]fault

func (l *faultLog) getFault(reason Reason) *fault { return &l[slices.Index(faultReasons[:], reason)] }

func (l *faultLog) clear(reason Reason) { *l.getFault(reason) = fault{} }

func (l *faultLog) record(now monotime.Time, reason Reason, cause error) {
	recorded := l.getFault(reason)
	if recorded.cause == nil || now.Sub(recorded.lastAt) > faultTimeout {
		recorded.firstAt = now
	}
	recorded.cause, recorded.lastAt = cause, now
}

// Diagnose returns what keeps the link down.
func (s *Session) Diagnose(now monotime.Time) Diagnosis {
	if s.health != Down {
		return Diagnosis{}
	}
	for index, recorded := range &s.faults {
		if recorded.lastAt.Sub(recorded.firstAt) >= minFaultDuration && now.Sub(recorded.lastAt) <= faultTimeout {
			return Diagnosis{Reason: faultReasons[index], cause: recorded.cause}
		}
	}
	if !s.address.Remote.IsValid() {
		return Diagnosis{Reason: ReasonAddress, cause: errNoAddress}
	}
	return Diagnosis{}
}

// RecordFault adds an observation to the diagnosis of each session that sends to remote.
func (e *Endpoint) RecordFault(now monotime.Time, remote netip.AddrPort, reason Reason, cause error) {
	for _, session := range e.sessionsByName {
		if key := session.keys.current; session.address.Remote == remote || (key != nil && key.path.Remote == remote) {
			session.faults.record(now, reason, cause)
		}
	}
}

// RecordFault adds an observation to the session's diagnosis.
func (s *Session) RecordFault(now monotime.Time, reason Reason, cause error) {
	s.faults.record(now, reason, cause)
}

func (s *Session) recordRefusal(now monotime.Time, code wire.RefusalCode, detail []byte) {
	s.faults.record(now, cmp.Or(refusalReasons[code], ReasonRefused), fmt.Errorf("%s refuses the handshake: %q", s.address.Remote, detail))
}

// checkProbes takes a datagram with a hello. A lost probe leaves a gap in the counter of a peer whose link is down.
// A late peer sends none, because it has not read this end's hellos: it has no such gaps, or still has the link up.
func (s *Session) checkProbes(now monotime.Time, plaintext []byte, followsGap bool) {
	if len(plaintext) >= len(s.probe) {
		s.faults.clear(ReasonMTU)
	} else if s.health == Down && followsGap && wire.ParseHello(plaintext).State != wire.StateUp {
		s.faults.record(now, ReasonMTU, fmt.Errorf("small datagrams from node %s arrive, but not its probes for the link's mtu of %d", s.name.PeerID, s.linkMTU))
	}
}
