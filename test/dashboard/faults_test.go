package dashboard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// maxStaleDelay is how soon the page must show that its data is old.
const maxStaleDelay = 3 * time.Second

var newsRow = formatRowSelector("news")

// TestPageShowsFaults applies each fault to a cluster in which the stream "news" is on air.
func TestPageShowsFaults(t *testing.T) {
	f := startFixture(t)
	sender, spec := startEncoder(t, harness.FindFreeUDPAddress(t)), newSpec("east", "west")
	spec.Input, spec.BurstMs = "udp://"+sender.address, new(200.0)
	spec.Outputs = map[string]api.URLList{"east": {"udp://" + bindUDPPort(t)}, "west": {"udp://" + bindUDPPort(t)}}
	f.cluster.CreateStream("news", spec)
	for _, subtest := range []struct {
		name  string
		check func(fixture)
	}{
		{"OutputFaults", checkOutputFaults},
		{"StandbyEncoder", checkStandbyEncoder},
		{"BookingWithoutEncoder", checkBookingWithoutEncoder},
		{"DeadGateways", checkDeadGateways},
		{"UnreachableGateway", checkUnreachableGateway},
		{"FailedLinkTest", checkFailedLinkTest},
		{"DeadRelay", checkDeadRelay},
		{"UnresponsiveManager", checkUnresponsiveManager},
		{"DroppedResponses", checkDroppedResponses},
		{"ExpiryWithinATick", checkExpiryWithinATick},
		{"LostQuorum", checkLostQuorum},
		{"EncoderFaults", func(f fixture) { checkEncoderFaults(f, sender) }},
	} {
		f.runSubtest(t, subtest.name, func(f fixture) {
			f.waitForGreen(newsRow)
			subtest.check(f)
		})
	}
	f.runSubtest(t, "DeadServingManager", checkDeadServingManager)
}

func checkEncoderFaults(f fixture, sender *encoder) {
	defer sender.datagramCount.Store(1)
	f.setFragment("stream=news&view=timeline")
	f.enterText("#timeline-minutes", "0")
	for _, fault := range []struct {
		datagramCount        int64
		kind                 string
		startEvent, endEvent api.EventKind
	}{
		{0, "input-lost", api.EventInputLost, api.EventInputRestored},
		{6, "over-rate", api.EventInputOverRate, api.EventInputOverRateEnded},
	} {
		sender.datagramCount.Store(fault.datagramCount)
		f.waitForText(newsRow, fault.kind)
		f.requireNoGreen(newsRow)
		f.waitForText("#alarm-rows tr", fault.kind, "news")
		f.waitForText("#event-rows tr", string(fault.startEvent)+" news")
		sender.datagramCount.Store(1)
		f.waitForText("#event-rows tr", string(fault.endEvent)+" news")
		f.waitForNoText("#alarm-rows", fault.kind)
		f.waitForText("#timeline tr", fault.kind, "east", "studio")
	}
	sender.datagramCount.Store(0)
	startEncoder(f.test, sender.address)
	f.waitForText("#alarm-rows tr", "input-replaced", "news")
	f.requireNoGreen(newsRow)
	f.waitForText("#event-rows tr", "input-replaced news")
	f.waitForText("#timeline tr", "input-replaced")
	f.saveScreenshot("timeline")
}

func checkOutputFaults(f fixture) {
	cases := []struct {
		id, output, kind, reason string
	}{
		{"absent", "", "no-output", "no native receiver"},
		{"closed", "udp://" + harness.FindFreeUDPAddress(f.test), "output-failed", "refused"},
		{"taken", "srt://" + bindUDPPort(f.test) + "?mode=listener", "output-failed", "already"},
		{"idle", "srt://" + harness.FindFreeUDPAddress(f.test) + "?mode=listener", "output-failed", "no decoder is connected"},
	}
	for _, c := range cases {
		spec := newSpec("east")
		spec.Input, spec.BurstMs = "udp://"+startEncoder(f.test, harness.FindFreeUDPAddress(f.test)).address, new(100.0)
		if c.output != "" {
			spec.Outputs = map[string]api.URLList{"east": {c.output}}
		}
		f.createStream(c.id, spec)
	}
	for _, c := range cases {
		f.enterText("#search", c.kind+" "+c.reason)
		f.waitForText("#stream-list", c.id, c.kind, "east: ", c.reason, "1 of 5 streams")
		f.requireNoGreen("#stream-rows")
		f.setFragment("stream=" + c.id)
		f.waitForText("#details [data-key=east]", c.kind, c.reason, c.output)
		f.requireNoGreen("#details table")
	}
	f.enterText("#search", "")
	f.waitForText("#stream-rows tr:nth-child(5)", "news")
	f.saveScreenshot("outputs")
}

func checkStandbyEncoder(f fixture) {
	standby, spec := startEncoder(f.test, harness.FindFreeUDPAddress(f.test)), newSpec("east")
	spec.Input, spec.BurstMs = "udp://"+startEncoder(f.test, harness.FindFreeUDPAddress(f.test)).address, new(200.0)
	spec.BackupSource, spec.BackupInput, spec.Outputs = "studio", "udp://"+standby.address, map[string]api.URLList{"east": {"udp://" + bindUDPPort(f.test)}}
	f.createStream("paired", spec)
	f.setFragment("stream=paired")
	f.waitForText("#details dd", spec.BackupInput, "receiving")
	standby.datagramCount.Store(0)
	f.waitForText("#details dd:has(.warning)", spec.BackupInput, "standby-lost")
	f.waitForText("#alarm-rows .warning", "standby-lost")
	f.waitForText("#summary", "2 streams on air")
	f.waitForCount("#details .critical, #stream-rows .critical, #alarm-rows .critical", 0)

	f.openForm("switch-input", fieldValues{"select_input": "backup"})
	f.submitForm()
	f.waitForText(formatRowSelector("paired"), "switch-pending")
	f.waitForText("#summary", "1 stream waiting to switch")
	f.saveScreenshot("standby")
}

func checkBookingWithoutEncoder(f fixture) {
	spec := newSpec("east")
	spec.StartAt, spec.Input = time.Now(), "udp://"+harness.FindFreeUDPAddress(f.test)
	f.createStream("late", spec)
	f.setFragment("stream=late")
	f.waitForText(formatRowSelector("late")+" .critical", "input-lost")
	f.waitForText("#details dd:has(.critical)", spec.Input, "the encoder has not started")
	f.requireAlarmStart("input-lost")
}

func checkUnreachableGateway(f fixture) {
	f.setFragment("node=west&view=network")
	f.cluster.ApplyFault("cut", "west:r3")
	f.cluster.ApplyFault("cut", "west:r4")
	defer f.cluster.ApplyFault("heal", "west:r3")
	defer f.cluster.ApplyFault("heal", "west:r4")
	f.waitForText(newsRow, "1/2", "unreachable", "west:r3", "west:r4")
	f.waitForText("#details dd", "unreachable", "it runs")
	f.waitForText("#network-tables [data-key=west]", "unreachable")
	f.waitForText("#alarm-rows tr", "link-down west:r3")
	f.waitForText("#alarm-rows tr", "link-down west:r4")
	f.requireAlarmStart("receivers-down")
	f.waitForNoText("#stream-rows, #alarm-rows", "gateway is down")
	f.saveScreenshot("unreachable")
}

func checkFailedLinkTest(f fixture) {
	const id = "r1-r3-2"
	f.cluster.ApplyFault("cut", id, "--capacity-percent", "10")
	_, err := f.cluster.Client.TestLink(f.test.Context(), id)
	f.cluster.ApplyFault("heal", id)
	requireSuccess(f.test, err)
	f.setFragment("link=" + id + "&view=network")
	f.runActions(chromedp.Reload())
	f.waitForText("#network-tables [data-key="+id+"]", "in its latest test", "of 100 Mbit/s")
	f.requireNoGreen("#network-tables [data-key=" + id + "]")
	f.requireAlarmStart("link-warning")
	f.saveScreenshot("link-test")
}

func checkDeadGateways(f fixture) {
	f.cluster.ApplyFault("kill", "east")
	f.cluster.ApplyFault("kill", "west")
	f.waitForText(newsRow, "0/2", "gateway-down", "east, west: the gateway is down")
	f.requireNoGreen(newsRow)
	f.waitForNoText("#summary", "on air")
	f.waitForText("#alarm-rows tr", "receivers-down", "news")
	f.cluster.ApplyFault("restart", "east")
	f.cluster.ApplyFault("restart", "west")
	f.waitForGreen(newsRow)
	f.setFragment("stream=news&view=timeline")
	f.waitForText("#timeline tr", "gateway-down east east")
	f.waitForText("#event-rows tr", "node-up east")
}

func checkDeadRelay(f fixture) {
	f.waitForNoText(newsRow, "exposed")
	relay := f.cluster.WaitUntilActive("news").Plan.Primary["east"]
	f.setFragment("stream=news")
	f.cluster.ApplyFault("kill", relay)
	f.waitForText("#summary", "Relays 3/4 up", "1 stream failed over")
	f.clickElement("#summary [data-search=failover]")
	f.waitForText(newsRow, "failover", "east", "rerouted around "+relay)
	f.waitForText("#details [data-key=east]", "on-air", "rerouted around "+relay)
	f.waitForText("#event-rows tr", "node-down "+relay)
	f.saveScreenshot("failover")
	f.cluster.ApplyFault("restart", relay)
	f.waitForNoText("#summary", "failed over")
	f.waitForElements("#event-rows tr", "has an up event for each down event", func(rows []string) bool {
		return countMatches(rows, " link-down ") == countMatches(rows, " link-up ") && countMatches(rows, " node-down ") == countMatches(rows, " node-up ")
	})
}

// requireAgeShown must be called as soon as the page's manager has stopped answering.
func (f fixture) requireAgeShown() {
	f.test.Helper()
	// The page's own timer measures the delay, so a slow test process cannot add to it.
	const waitForBanner = `new Promise((resolve) => {
		const hasBanner = () => document.getElementById("connection-error").innerText.includes(" s old");
		setInterval(() => hasBanner() && resolve(true), 50);
		setTimeout(() => resolve(hasBanner()), %d);
	})`
	if !evaluateScript[bool](f.browser, waitForBanner, maxStaleDelay.Milliseconds()) {
		f.test.Fatalf("the page does not show the age of its data after %v", maxStaleDelay)
	}
	f.requireNoGreen("body")
}

func checkUnresponsiveManager(f fixture) {
	f.cluster.ApplyFault("pause", f.servingManager)
	defer f.cluster.ApplyFault("resume", f.servingManager)
	f.requireAgeShown()
}

func checkDroppedResponses(f fixture) {
	f.proxy.setDropping(true)
	f.requireAgeShown()
	f.saveScreenshot("stale")
	f.proxy.setDropping(false)
	f.waitForCount("#connection-error", 0)
}

// checkExpiryWithinATick lets the data expire between the first and the second reading of the clock in each tick.
func checkExpiryWithinATick(f fixture) {
	const compareBannerWithColours = `new Promise((resolve) => {
		const readClock = Date.now;
		let readingCount = 0;
		Date.now = () => {
			queueMicrotask(() => { readingCount = 0; });
			return readClock() + (readingCount++ > 0 ? 10000 : 0);
		};
		setTimeout(() => {
			Date.now = readClock;
			const hasBanner = document.getElementById("connection-error").innerText.includes(" s old");
			resolve(hasBanner === document.getElementById("application").classList.contains("stale"));
		}, %d);
	})`
	const observationMs = 350 // three ticks
	if !evaluateScript[bool](f.browser, compareBannerWithColours, observationMs) {
		f.test.Fatal("the banner and the colours disagree on whether the data is old")
	}
}

func checkLostQuorum(f fixture) {
	follower := f.findOtherFollower()
	f.cluster.ApplyFault("kill", follower)
	f.waitForText("#summary", follower+" unreachable")
	f.waitForText("#alarm-rows tr", "manager-down", follower)
	f.waitForText("#event-rows tr", "manager-down "+follower)

	third := slices.DeleteFunc([]string{"manager-1", "manager-2", "manager-3"}, func(id string) bool { return id == follower || id == f.servingManager })[0]
	f.cluster.ApplyFault("kill", third)
	f.waitForText("#connection-error", "no quorum")
	f.waitForNoText("#connection-error", " s old")
	f.waitForText("#summary", "No leader", "1 stream unknown")
	f.waitForText(newsRow+" td:nth-child(2)", "unknown")
	f.waitForNoText("#summary, #stream-rows", "0/")
	f.requireNoGreen("body")
	f.waitForText("#connection-error", "No answer from", follower, third)
	f.waitForCount("[data-manager]", 0)
	f.waitForText("#alarm-rows tr", "manager-down "+third)
	f.waitForNoText("#alarm-rows", "manager-down "+f.servingManager)
	f.saveScreenshot("no-quorum")

	f.cluster.ApplyFault("restart", follower)
	f.cluster.ApplyFault("restart", third)
	f.waitForGreen(newsRow)
	f.waitForNoText("#summary", "unreachable")
	f.waitForNoText("#summary", "behind")
}

func checkDeadServingManager(f fixture) {
	other := f.findOtherFollower()
	f.cluster.ApplyFault("kill", f.servingManager)
	f.requireAgeShown()
	f.runActions(chromedp.Click(chromedp.CSS("[data-manager='" + strings.TrimPrefix(f.cluster.Config.API[other], "https://") + "']")))
	// The new tab sets this title only after it has read from the API with the token of the first.
	harness.WaitUntil(f.test, "a tab is signed in at "+other, func() (isSignedIn bool) {
		tabs, err := chromedp.Targets(f.ctx)
		requireSuccess(f.test, err)
		for _, tab := range tabs {
			isSignedIn = isSignedIn || tab.Title == "Treecast on "+other
		}
		return isSignedIn
	})
}
