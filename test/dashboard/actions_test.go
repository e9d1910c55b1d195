package dashboard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestOperatorActions(t *testing.T) {
	f := startFixture(t)
	f.runSubtest(t, "Keyboard", checkKeyboard)
	f.runSubtest(t, "EditStream", checkEditStream)
	f.runSubtest(t, "Booking", checkBooking)
	f.runSubtest(t, "Preemption", checkPreemption)
	f.runSubtest(t, "ChangedVictim", checkChangedVictim)
	f.runSubtest(t, "EditKeepsEncryptedOutput", checkEditKeepsEncryptedOutput)
	f.runSubtest(t, "InputSwitch", checkInputSwitch)
	f.runSubtest(t, "DrainWithExposedStream", checkDrainWithExposedStream)
	f.runSubtest(t, "SeveralDrains", checkSeveralDrains)
	f.runSubtest(t, "DeratingResult", checkDeratingResult)
	f.runSubtest(t, "DeletionByLabel", checkDeletionByLabel)
	f.runSubtest(t, "Lineup", checkLineup)
	f.runSubtest(t, "DeletionOfReplacedStream", checkDeletionOfReplacedStream)
	f.runSubtest(t, "AbandonedChange", checkAbandonedChange)
	f.runSubtest(t, "BlankID", checkBlankID)
	f.runSubtest(t, "RefusedExtension", checkRefusedExtension)
	f.runSubtest(t, "EnterAfterRefusal", checkEnterAfterRefusal)
	f.runSubtest(t, "TakeOutputs", checkTakeOutputs)
	f.runSubtest(t, "TakeAndRelease", checkTakeAndRelease)
	f.runSubtest(t, "MaxSkew", checkMaxSkew)
	f.runSubtest(t, "TimeField", checkTimeField)
	f.runSubtest(t, "ScheduledStream", checkScheduledStream)
	f.runSubtest(t, "ScheduleAxis", checkScheduleAxis)
	f.runSubtest(t, "Circuits", checkCircuits)
	f.runSubtest(t, "WhatIf", checkWhatIf)
	f.runSubtest(t, "LongIDAndMarkup", checkLongIDAndMarkup)
	f.runSubtest(t, "OutdatedPreview", checkOutdatedPreview)
	f.runSubtest(t, "CloseDuringSlowCreate", checkCloseDuringSlowCreate)
	f.runSubtest(t, "Viewer", checkViewer)
	f.runSubtest(t, "ExpiredToken", checkExpiredToken)
	f.runSubtest(t, "RepeatedSignOut", checkRepeatedSignOut)
}

func checkKeyboard(f fixture) {
	// Unlike a keyboard, chromedp also types the character of a shortcut, so a backspace follows it.
	f.pressKeys("n", kb.Backspace, "typed", kb.Tab, "studio", kb.Tab, "2", kb.Tab, "east west", kb.Tab, kb.Enter)
	f.waitForText("#details", "Stream typed", "2 Mbit/s")
	f.pressKeys(kb.Escape)
	f.waitForCount("#details", 0)

	f.pressKeys("2")
	f.waitForText("#network-tables", "r1-r3-2")
	f.pressKeys(kb.Tab, kb.Tab, kb.Tab, kb.Tab, "r1-r3")
	f.waitForCount("#network-tables tr:has(a)", 1)
	f.pressKeys(kb.ArrowDown, kb.Enter)
	f.waitForText("#details:focus", "Link r1-r3-2")

	f.pressKeys("/", kb.Backspace, "typ")
	f.waitForCount(formatRowSelector("typed"), 1)
	f.pressKeys(kb.ArrowDown)
	// The focus stays on the row while a refresh inserts another above it.
	f.createStream("a-type", newSpec("east"))
	f.waitForText("#stream-rows tr:first-child", "a-type")
	f.pressKeys(kb.Enter)
	f.waitForText("#details:focus", "Stream typed", "Delete")
	f.pressKeys(kb.Tab, kb.Tab, kb.Tab, kb.Tab, kb.Tab, kb.Enter)
	f.waitForText("dialog", "Delete typed")
	f.waitForText("dialog :focus", "Cancel")
	f.runActions(chromedp.Focus(chromedp.CSS("dialog [value=submit]")))
	f.pressKeys(kb.Enter)
	f.waitForText("#details", "typed does not exist")
}

func checkEditStream(f fixture) {
	spec := newSpec("east")
	spec.Labels = map[string]string{"old": "1"}
	spec.Outputs = map[string]api.URLList{"east": {"srt://" + harness.FindFreeUDPAddress(f.test) + "?mode=listener&passphrase=0123456789ab"}}
	before := f.createStream("final", spec)
	f.setFragment("stream=final")
	// The form shows a redacted passphrase, which the manager would refuse if the page sent it back.
	outputs := "east=" + before.Outputs["east"][0] + "\nwest=udp://" + bindUDPPort(f.test)
	f.openForm("edit-stream", fieldValues{"rate_mbps": "3", "receivers": "east, west", "labels": "new=2", "outputs": outputs})
	f.saveScreenshot("edit")
	f.submitForm()
	after := f.getStream("final")
	if after.RateMbps != 3 || len(after.Receivers) != 2 || len(after.Outputs) != 2 || len(after.Labels) != 1 || after.Labels["new"] != "2" {
		f.test.Fatalf("the edited specification is %+v", after.StreamSpec)
	}

	f.openForm("suspend", fieldValues{"receivers": "region=east"})
	f.submitForm()
	f.waitForText("#details [data-key=east]", "suspended")
	f.openForm("resume", nil)
	f.submitForm()
	f.waitForNoText("#details", "suspended")

	f.openForm("edit-stream", fieldValues{"rate_mbps": "4"})
	_, err := f.cluster.Client.UpdateStream(f.test.Context(), "final", api.StreamPatch{Priority: new(5)})
	requireSuccess(f.test, err)
	f.clickElement("dialog [value=submit]")
	f.waitForText("dialog [role=alert]", "has changed since this form was opened")
}

func checkBooking(f fixture) {
	startAt := time.Now().UTC().Add(3 * time.Hour).Truncate(time.Minute)
	formatOffset := func(offset time.Duration) string { return formatFieldTime(startAt.Add(offset)) }
	f.setFragment("view=schedule")
	f.waitForText("#schedule", "Bookings: 0")
	f.openForm("create-stream", fieldValues{
		"stream_id": "match", "source": "studio", "receivers": "east", "rate_mbps": "50", "labels": "event=cup",
		"start_at": formatOffset(0), "end_at": formatOffset(2 * time.Hour),
	})
	f.submitForm()
	f.waitForText("#schedule [data-key=match]", "scheduled", "50 Mbit/s")
	// The two hours touch five of the chart's steps, or six with the margins.
	const countHighBars = "[...document.querySelector('.chart .track').children].filter((bar) => parseInt(bar.style.height) > 50).length"
	if barCount := evaluateScript[int](f.browser, countHighBars); barCount < 5 || barCount > 6 {
		f.test.Errorf("%d steps of the chart are more than half reserved, expected 5 or 6", barCount)
	}
	f.openForm("extend-stream", fieldValues{"minutes": "30"})
	f.submitForm()
	if actual, expected := f.getStream("match").EndAt, startAt.Add(150*time.Minute); !actual.Equal(expected) {
		f.test.Errorf("end_at is %v, expected %v", actual, expected)
	}

	f.setFragment("node=r3&view=schedule")
	f.openForm("drain", fieldValues{"start_at": formatOffset(6 * time.Hour), "end_at": formatOffset(8 * time.Hour)})
	f.submitForm()
	f.waitForText("#schedule .lane", "r3", "drain booked")
	f.saveScreenshot("schedule")
	f.openForm("undrain", nil)
	f.submitForm()

	f.openForm("delete-streams", fieldValues{"label": "event=cup"})
	f.waitForCount("dialog [value=submit]:disabled", 1)
	f.previewForm("would delete match")
	f.submitForm()
	f.waitForText("#schedule", "Drains: 0", "Bookings: 0")
}

func checkPreemption(f fixture) {
	spec := newSpec("east")
	spec.RateMbps, spec.Preemptible = 60, true
	f.createStream("promo", spec)
	f.deleteStreamAtEnd("urgent")
	f.openForm("create-stream", fieldValues{"stream_id": "urgent", "source": "studio", "receivers": "east", "rate_mbps": "60", "priority": "5"})
	f.previewForm("held by promo", "would fit", "with preempt and priority 5 it would displace promo")
	if text := f.listVisibleTexts("dialog [role=alert]")[0]; strings.Count(text, "held by") != 1 || strings.Count(text, "would fit") != 1 {
		f.test.Errorf("the refusal is %q, expected each remedy once", text)
	}
	f.clickElement("dialog details:last-of-type summary")
	f.clickElement("dialog [name=preempt]")
	f.previewForm("only by displacing promo")
	f.submitForm()
	f.waitForText(formatRowSelector("promo"), "preempted", "displaced by urgent")
	f.waitForText("#notices", "it displaces promo")
	f.requireAlarmStart("preempted")
}

func checkInputSwitch(f fixture) {
	spec := newSpec("east")
	spec.Input = "udp://" + startEncoder(f.test, harness.FindFreeUDPAddress(f.test)).address
	spec.BackupSource, spec.BackupInput = "studio", "udp://"+startEncoder(f.test, harness.FindFreeUDPAddress(f.test)).address
	f.createStream("paired", spec)
	f.setFragment("stream=paired")
	f.waitForText("#details dd", spec.BackupInput, "receiving", "standby")
	f.openForm("switch-input", nil)
	f.submitForm()
	f.waitForText("#details dd", spec.Input, "receiving", "standby")
	f.waitForText(formatRowSelector("paired"), "backup-input")
	f.waitForText("#summary", "1 stream on backup input")
	f.saveScreenshot("pair")
	f.setFragment("node=studio-a")
	f.waitForText("#details", "Paired with studio-b", "Drain")
}

func checkDrainWithExposedStream(f fixture) {
	f.createStream("feed", newSpec("east"))
	f.setFragment("node=r3")
	f.openForm("drain", nil)
	f.previewForm("would not become safe", "exposed without it: feed")
	f.submitForm()
	f.waitForText("#details", "do not power off", "exposed without it: feed")
	f.waitForText("#summary", "do not power off")
	f.waitForNoText("#details dl, #details .badge, #summary", "drained")

	f.openForm("change-drain", nil)
	f.clickElement("dialog [name=allow_exposed]")
	f.submitForm()
	f.waitForText("#details", "drained, safe to power off")
	f.requireAlarmStart("exposed")
	f.openForm("undrain", nil)
	f.submitForm()
	f.waitForNoText("#summary", "power off")
}

func checkCircuits(f fixture) {
	f.setFragment("link=r1-r3-2&view=network")
	f.waitForText("#details", "Risk groups duct-7", "Parallel circuit", "r1:r3")
	f.openForm("derate", fieldValues{"capacity_mbps": "20"})
	f.previewForm("would fit")
	f.submitForm()
	f.waitForText("#network-tables [data-key=r1-r3-2]", "derated")
	f.requireAlarmStart("link-derated")
	f.saveScreenshot("network")
	f.openForm("end-derating", nil)
	f.submitForm()
	f.waitForNoText("#network-tables", "derated")
	f.setFragment("group=duct-7")
	f.waitForText("#details", "r1:r3", "r1-r3-2", "Drain")
}

func checkWhatIf(f fixture) {
	f.createStream("via-duct", newSpec("east"))
	f.enterText("#what-if", "duct-7")
	f.waitForText("#simulation-banner", "Simulation", "duct-7")
	f.waitForText("#details", "reserved detour: 1 via-duct")
	// Cytoscape registers its instance on the container.
	const listMapElements = "document.getElementById('map')._cyreg.cy.elements(%q).map((element) => element.id()).sort()"
	for class, expected := range map[string][]string{".simulated": {"r1-r3-2", "r1:r3"}, ".down": nil} {
		if actual := evaluateScript[[]string](f.browser, listMapElements, class); !slices.Equal(actual, expected) {
			f.test.Errorf("the map's elements %s are %v, expected %v", class, actual, expected)
		}
	}
	f.saveScreenshot("what-if")
	f.setFragment("failure=r1,east")
	f.waitForText("#details", "Receivers that would stay dark", "via-duct east", "Receivers that the managers would restore")
	if actual := evaluateScript[[]string](f.browser, listMapElements, "node.simulated"); !slices.Equal(actual, []string{"east", "r1"}) {
		f.test.Errorf("the map's failed nodes are %v, expected east and r1", actual)
	}
}

func checkLongIDAndMarkup(f fixture) {
	const markup = `<img id="injected" src=x>`
	id, spec := strings.Repeat("w", 54), newSpec("east")
	spec.Labels = map[string]string{"note": markup}
	f.createStream(id, spec)
	f.setFragment("stream=" + id)
	f.waitForText(formatRowSelector(id), id, markup)
	f.waitForText("#details", markup)
	if evaluateScript[bool](f.browser, "document.getElementById('injected') !== null") {
		f.test.Error("a label was parsed as HTML")
	}
	if count := evaluateScript[int](f.browser, "[...document.querySelectorAll('html, .scroll')].filter((e) => e.scrollWidth > e.clientWidth).length"); count > 0 {
		f.test.Errorf("the content of %d panels is wider than the panel, expected 0", count)
	}
}

func checkOutdatedPreview(f fixture) {
	f.openForm("create-stream", fieldValues{"stream_id": "trial", "source": "studio", "receivers": "east", "rate_mbps": "1"})
	f.previewForm("The stream fits")
	f.fillForm(fieldValues{"rate_mbps": "500"})
	f.waitForNoText("dialog", "The stream fits")
}

func checkCloseDuringSlowCreate(f fixture) {
	f.deleteStreamAtEnd("slow")
	f.openForm("create-stream", fieldValues{"stream_id": "slow", "source": "studio", "receivers": "east", "rate_mbps": "1"})
	f.proxy.setDropping(true)
	f.clickElement("dialog [value=submit]")
	f.waitForText("dialog", "cannot be cancelled")
	f.waitForNoText("dialog button", "Cancel")
	f.clickElement("dialog [value=close]")
	f.openForm("create-stream", fieldValues{"stream_id": "next"})
	f.proxy.setDropping(false)
	f.waitForText("#notices", "New stream slow: done")
	if actual := evaluateScript[string](f.browser, "document.querySelector('dialog[open] [name=stream_id]').value"); actual != "next" {
		f.test.Errorf("the id in the next form is %q, expected %q", actual, "next")
	}
}

func checkViewer(f fixture) {
	const streamID = "camera7"
	spec := newSpec("east")
	spec.Outputs = map[string]api.URLList{"east": {"srt://" + bindUDPPort(f.test) + "?mode=listener&streamid=" + streamID}}
	f.createStream("private", spec)
	f.runActions(chromedp.Navigate(f.cluster.Config.API[f.servingManager]))
	f.submitToken("wrong")
	f.waitForText("#sign-in-error", "unknown or revoked")
	f.signIn(f.createToken(api.RoleViewer))
	f.waitForText("#identity", "read-only")
	for fragment, expected := range map[string]string{"stream=private": "output-failed", "node=r1": "Last report", "link=r1-r3-2": "Usable"} {
		f.setFragment(fragment)
		f.waitForText("#details", expected)
		f.pressKeys("n")
		f.waitForCount("[data-action], dialog", 0)
		f.waitForNoText("body", streamID)
	}
	_, err := f.cluster.Client.RevokeToken(f.test.Context(), string(api.RoleViewer))
	requireSuccess(f.test, err)
	f.runActions(chromedp.WaitVisible(chromedp.CSS("#sign-in")))
}

func checkExpiredToken(f fixture) {
	f.runActions(chromedp.Navigate(f.cluster.Config.API[f.findOtherFollower()]))
	expiresAt := time.Now().Add(4 * time.Second).Truncate(time.Second)
	token, err := f.cluster.Client.CreateToken(f.test.Context(), api.TokenSpec{Name: "shift", Role: api.RoleViewer, ExpiresAt: expiresAt})
	requireSuccess(f.test, err)
	evaluateScript[chromedp.Void](f.browser, "sessionStorage.setItem('treecast-token', %q)", token.Secret)
	f.runActions(chromedp.Reload(), chromedp.WaitVisible(chromedp.CSS("#sign-in")))
	f.waitForText("#sign-in-error", "token shift expired at", expiresAt.In(browserZone).Format(time.TimeOnly))
}

// Until the page has reloaded, each of its other reads lacks the token and gets its own 401.
func checkRepeatedSignOut(f fixture) {
	evaluateScript[chromedp.Void](f.browser, `import("/static/js/token.js").then((token) => void setTimeout(() => {
		token.saveToken("secret");
		token.signOut("the first reason");
		token.signOut("the second reason");
	}))`)
	f.waitForText("#sign-in-error", "the first reason")
}
