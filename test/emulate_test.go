package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const createNewsEvent = `{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east","west"],"rate_mbps":4}` + "\n"

func TestDemoKeepsEveryPromise(t *testing.T) {
	report := harness.DecodeReportToleratingSaturation(t, harness.RunCommand(t, "demo", "--json"))
	if report.AdmittedCount != 12 || len(report.Faults) != 10 || report.FalseFailoverCount != 0 || report.LinkDropCount != 0 {
		t.Errorf("expected 12 streams and 10 faults and overloads without a false failover or a link drop: %+v", report)
	}
	if verdict := report.DescribeVerdict(); !strings.HasSuffix(verdict, "Held: P1, P2, P3, P4. Not exercised: P5.") {
		t.Errorf("verdict is %q, expected that P1 to P4 were exercised", verdict)
	}
	if report.OutsideSubscriptionCount == 0 || report.PolicerDropCount == 0 || report.DeliveredGbps < 0.51 || report.DeliveredGbps > 0.57 {
		t.Errorf("expected outside receivers, policer drops and 0.54 Gbit/s: %+v", report)
	}
}

func TestEmulateOnTwoHostsPlaysEveryKindOfRequest(t *testing.T) {
	const events = createNewsEvent + `
{"at_s":0,"op":"create","id":"sport","source":"west","receivers":["east"],"rate_mbps":2,"mode":"best-effort"}
{"at_s":0,"op":"create","id":"final","source":"east","receivers":["studio"],"rate_mbps":9,"protection":"hitless"}
{"at_s":0,"op":"create","id":"huge","source":"studio","receivers":["east"],"rate_mbps":900}
{"at_s":0.5,"op":"update","id":"huge","rate_mbps":1}
{"at_s":1,"op":"update","id":"sport","add_receivers":["studio","east"],"rate_mbps":6}
{"at_s":1,"op":"update","id":"news","remove_receivers":["west"],"rate_mbps":2}
{"at_s":1.5,"op":"update","id":"news","add_receivers":["west"]}
{"at_s":1.5,"op":"update","id":"final","rate_mbps":900}
{"at_s":2,"op":"kill","target":"busiest-relay"}
{"at_s":2.5,"op":"delete","id":"final"}
{"at_s":2.5,"op":"create","id":"final","source":"studio","receivers":["west"],"rate_mbps":0.02}
`
	hostFlags := []string{
		"--hosts", harness.FindFreeUDPAddress(t) + "," + strings.Replace(harness.FindFreeUDPAddress(t), "127.0.0.1", "127.0.0.2", 1),
		"--secret-file", harness.WriteFile(t, "secret", []byte(rand.Text()+rand.Text())), "--outside-streams", "2", "--host-index",
	}
	directory := t.TempDir()
	secondHost := harness.StartCommand(t, slices.Concat(harness.FormatEmulateArguments(t, harness.MeshTopology, events), hostFlags, []string{"1", "--dir", directory})...)

	page := filepath.Join(t.TempDir(), "run.html")
	report := harness.Emulate(t, harness.MeshTopology, events, append(hostFlags, "0", "--report", page)...)
	if report.HostCount != 2 || report.AdmittedCount != 4 || report.RefusedCount != 1 || report.SubscriptionCount != 7 || report.ExemptLostCount != 0 {
		t.Errorf("expected 2 hosts, 4 streams, 1 refusal, 7 subscriptions and no loss: %+v", report)
	}
	if html, err := os.ReadFile(page); err != nil || strings.Count(string(html), "<svg") != 4 {
		t.Errorf("expected a page with 4 charts, error %v", err)
	}
	result := secondHost.Wait()
	nodes, _ := filepath.Glob(filepath.Join(directory, "nodes", "*", "pid"))
	if result.ExitStatus != 0 || result.Stdout != "" || len(nodes) < 3 || len(nodes) > 7 || countProcesses(directory) != 0 {
		t.Errorf("host 1 ran %d of 10 nodes, left %d processes and ended with %+v", len(nodes), countProcesses(directory), result)
	}
}

func TestPromisesHoldWithBurstsSlowRelaysAndLostDisks(t *testing.T) {
	const events = createNewsEvent + `
{"at_s":0,"op":"create","id":"sport","source":"west","receivers":["east","studio"],"rate_mbps":2}
{"at_s":0,"op":"overload","id":"news","factor":0.5}
{"at_s":0.5,"op":"burst","id":"news","interval_s":2}
{"at_s":0.6,"op":"update","id":"news","rate_mbps":1}
{"at_s":1,"op":"slow","target":"busiest-relay","stop_ms":60,"run_ms":10}
{"at_s":4,"op":"resume","target":"last"}
{"at_s":4.5,"op":"update","id":"sport","remove_receivers":["studio"]}
{"at_s":4.5,"op":"update","id":"news","rate_mbps":4}
{"at_s":6,"op":"create","id":"late","source":"studio","receivers":["east"],"rate_mbps":1}
{"at_s":6,"op":"kill","target":"managers","after":"late"}
{"at_s":7.5,"op":"restart","target":"east","disk":"empty"}
{"at_s":9.5,"op":"overload","id":"sport","factor":5}
`
	topology := strings.ReplaceAll(harness.MeshTopology, "capacity_mbps: 100", "capacity_mbps: 8.5")
	report := harness.Emulate(t, topology, events)
	if verdict := report.DescribeVerdict(); report.AdmittedCount != 3 || !strings.Contains(verdict, "Held: P2, P3, P4.") {
		t.Errorf("%d streams were admitted and the verdict is %q, expected 3 and that P2 to P4 held", report.AdmittedCount, verdict)
	}
}

// startEmulation starts "treecast emulate" and returns when the stream of createNewsEvent is admitted.
func startEmulation(t *testing.T, laterEvents string) (launcher *harness.Process, directory string) {
	t.Helper()
	// An overload waits for the response to its stream's create, and is then logged.
	events := createNewsEvent + `{"at_s":0.5,"op":"overload","id":"news","factor":1}` + "\n" + laterEvents
	directory = t.TempDir()
	launcher = harness.StartCommand(t, append(harness.FormatEmulateArguments(t, harness.MeshTopology, events), "--dir", directory)...)
	harness.WaitUntil(t, "the stream is admitted", func() bool { return strings.Contains(launcher.ReadStderr(), "overload news") })
	return launcher, directory
}

func TestEmulateFailsWhenAFaultCannotBeApplied(t *testing.T) {
	const events = `{"at_s":0,"op":"kill","target":"r3"}
{"at_s":0,"op":"pause","target":"r3"}
{"at_s":0,"op":"kill","target":"r3"}`
	report := harness.DecodeReport(t, harness.RunCommand(t, harness.FormatEmulateArguments(t, harness.MeshTopology, events)...), 1)
	if len(report.Violations) != 2 || report.Violations[0].Kind != checker.FaultNotApplied || report.Violations[1].Kind != checker.FaultNotApplied {
		t.Errorf("violations are %+v, expected two faults that were not applied", report.Violations)
	}
	if verdict := report.DescribeVerdict(); !strings.HasSuffix(verdict, "Not exercised: P1, P2, P3, P4, P5.") {
		t.Errorf("verdict is %q, expected that no promise was exercised", verdict)
	}
}

func TestEmulateFailsWhenAProcessCrashes(t *testing.T) {
	launcher, directory := startEmulation(t, "")
	if err := syscall.Kill(harness.ReadPID(t, directory, "r3"), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	report := harness.DecodeReport(t, launcher.Wait(), 1)
	isExit := func(violation checker.Violation) bool { return violation.Kind == checker.UnexpectedExit }
	if !slices.ContainsFunc(report.Violations, isExit) || report.FalseFailoverCount == 0 {
		t.Errorf("expected an unexpected exit, and links that went down without a fault: %+v", report)
	}
}

func TestInterruptedEmulateLeavesNoProcess(t *testing.T) {
	launcher, directory := startEmulation(t, `{"at_s":600,"op":"delete","id":"news"}`)
	launcher.SendSignal(syscall.SIGINT)
	if result := launcher.Wait(); result.ExitStatus != 1 || result.Stdout != "" || countProcesses(directory) != 0 {
		t.Errorf("%d processes remain after %+v", countProcesses(directory), result)
	}
}

func TestEmulateRejectsInvalidInputBeforeItStarts(t *testing.T) {
	shortSecret := harness.WriteFile(t, "secret", []byte("short"))
	for _, test := range []struct {
		events, expectedError string
		flags                 []string
	}{
		{createNewsEvent[:40], "workload.jsonl: line 1: expected one complete JSON object", nil},
		{strings.Replace(createNewsEvent, "}", `,"mode":"fast"}`, 1), `workload.jsonl: line 1: mode is "fast"`, nil},
		{createNewsEvent, "no room for its control share", []string{"--rate-scale", "0.001"}},
		{createNewsEvent, "--rate-scale is NaN", []string{"--rate-scale", "NaN"}},
		{createNewsEvent, "--report is", []string{"--report", filepath.Join(t.TempDir(), "missing", "run.html")}},
		{createNewsEvent, "the secret has 5 bytes", []string{"--hosts", harness.FindFreeUDPAddress(t), "--host-index", "0", "--secret-file", shortSecret}},
	} {
		result := harness.RunCommand(t, append(harness.FormatEmulateArguments(t, harness.MeshTopology, test.events), test.flags...)...)
		if result.ExitStatus != 2 || !strings.Contains(result.Stderr, test.expectedError) || strings.Contains(result.Stderr, "starting nodes") {
			t.Errorf("result is %+v, expected status 2 and %q", result, test.expectedError)
		}
	}
}
