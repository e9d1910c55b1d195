package certificate_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/certificate"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestEachStageOfAnExpiryIsReportedOnce(t *testing.T) {
	const day = 24 * time.Hour
	driver := must.Get(admission.NewDriver(must.Get(topology.Parse("topology", workload.SmallTopology)), admission.Options{}))
	start, memberIDs := time.Unix(1e9, 0), []string{"manager-1"}
	steps := []struct {
		name string
		// A zero lifetime means that the node does not report.
		elapsed, lifetime time.Duration
		expectedEvents    []string
		expectedWarning   string
	}{
		{"first report", 0, 40 * day, nil, ""},
		{"31 days ahead", 9 * day, 40 * day, nil, ""},
		{"30 days ahead, node down", 10 * day, 0, []string{"certificate-expiring manager-1"}, "manager-1: the certificate expires on"},
		{"next review", 11 * day, 40 * day, nil, "manager-1: the certificate expires on"},
		{"expired", 41 * day, 0, []string{"certificate-expired manager-1"}, "manager-1: the certificate expired on"},
		{"short renewal", 42 * day, 50 * day, []string{"certificate-renewed manager-1", "certificate-expiring manager-1"}, "manager-1: the certificate expires on"},
		{"renewal", 43 * day, 400 * day, []string{"certificate-renewed manager-1"}, ""},
	}
	for _, step := range steps {
		now, reports := start.Add(step.elapsed), map[string]nodeapi.CredentialReport{}
		if step.lifetime != 0 {
			reports["manager-1"] = nodeapi.CredentialReport{CertificateStatus: api.CertificateStatus{Issuer: "CA", ExpiresAt: start.Add(step.lifetime)}}
		}
		review := func(in admission.Input) *state.Command { return certificate.Review(now, in.State, memberIDs, reports) }
		lastSequence := driver.State().LastEventSequence()
		if err := driver.Submit(admission.CommandFunc(review)); err != nil {
			t.Fatal(err)
		}
		var events []string
		for _, event := range driver.State().ListEvents(lastSequence, state.MaxEventCount) {
			events = append(events, string(event.Kind)+" "+event.Subject)
		}
		if !slices.Equal(events, step.expectedEvents) {
			t.Errorf("%s: events are %q, expected %q", step.name, events, step.expectedEvents)
		}
		warnings := strings.Join(certificate.ListExpiryWarnings(certificate.List(driver.State(), memberIDs), now), "\n")
		if !strings.HasPrefix(warnings, step.expectedWarning) || (warnings == "") != (step.expectedWarning == "") {
			t.Errorf("%s: warnings are %q, expected %q", step.name, warnings, step.expectedWarning)
		}
		if command := review(admission.Input{State: driver.State()}); command != nil {
			t.Errorf("%s: a repeated review commits %+v", step.name, command.Credentials)
		}
	}
}
