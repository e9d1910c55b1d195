package dashboard_test

import (
	"cmp"
	"context"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
)

func checkSeveralDrains(f fixture) {
	first := time.Now().Add(48 * time.Hour).Truncate(time.Minute)
	second := first.Add(24 * time.Hour)
	formatRow := func(startAt time.Time) string {
		return "#details [data-key='" + startAt.UTC().Format(time.RFC3339) + "']"
	}
	f.test.Cleanup(func() { _, _ = f.cluster.Client.EndDrain(context.Background(), "r2") }) // Only a failed subtest leaves a drain.
	f.setFragment("node=r2&view=schedule")
	f.enterText("#schedule-hours", "168")
	defer f.enterText("#schedule-hours", "24")
	for _, startAt := range []time.Time{first, second} {
		f.openForm("drain", fieldValues{"start_at": formatFieldTime(startAt), "end_at": formatFieldTime(startAt.Add(time.Hour))})
		f.submitForm()
	}
	f.openForm("drain", nil)
	f.submitForm()
	f.waitForText("#schedule", "Drains: 3")
	f.waitForText(formatRow(time.Time{}), "drained, safe to power off")
	f.saveScreenshot("drains")

	f.clickElement(formatRow(second) + " [data-action=change-drain]")
	f.fillForm(fieldValues{"end_at": formatFieldTime(second.Add(3 * time.Hour))})
	f.submitForm()
	f.waitForText(formatRow(second), "drain booked", "until "+formatShownTime(second.Add(3*time.Hour)))
	for index, startAt := range []time.Time{first, {}, second} {
		f.waitForCount("#details [data-action=undrain]", 3-index)
		f.clickElement(formatRow(startAt) + " [data-action=undrain]")
		f.submitForm()
		f.waitForCount(formatRow(startAt), 0)
	}
	f.waitForText("#schedule", "Drains: 0")
}

func checkDeratingResult(f fixture) {
	spec := newSpec("east")
	spec.RateMbps = 10
	plan := f.createStream("wide", spec).Plan
	f.cluster.WaitUntilActive("wide")
	id := plan.PrimaryLinks["r3"]
	if plan.Primary["r3"] != "r1" {
		id = cmp.Or(plan.BackupLinks["r3"], id)
	}
	f.setFragment("link=" + id)
	f.openForm("derate", fieldValues{"capacity_mbps": "5"})
	f.previewForm("would fit; moving: wide")
	f.submitForm()
	defer f.cluster.RunCommand("link", "derate", id, "--clear")
	f.waitForText("#details dd", "the reservations fit", "moved: wide")
	f.saveScreenshot("derating")
}

func checkScheduledStream(f fixture) {
	spec := newBooking(30*time.Hour+7*time.Minute, "east", "west")
	f.createStream("derby", spec)
	_, err := f.cluster.Client.UpdateStream(f.test.Context(), "derby", api.StreamPatch{SuspendReceivers: []string{"west"}})
	requireSuccess(f.test, err)
	f.setFragment("stream=derby&view=schedule")
	f.waitForText(formatRowSelector("derby"), "starts at "+formatShownTime(spec.StartAt), "west: suspended")
	f.waitForText("#details [data-key=west] .badge", "suspended")
	f.requireNoUTCTime()

	f.enterText("#schedule-hours", "168")
	defer f.enterText("#schedule-hours", "24")
	f.clickElement("#summary [data-search=scheduled]")
	f.waitForText("#schedule", `Bookings that match "scheduled": 1`, "derby")
	f.waitForText("#schedule .chart", "Peak of", "from "+formatShownTime(spec.StartAt))
}

func checkScheduleAxis(f fixture) {
	defer f.runActions(chromedp.EmulateViewport(1680, 1000))
	f.runActions(chromedp.EmulateViewport(1280, 720))
	f.setFragment("view=schedule")
	f.enterText("#schedule-hours", "720")
	defer f.enterText("#schedule-hours", "24")
	f.waitForCount("#schedule .axis .track > *", 4)
	f.saveScreenshot("axis")
	const listOverflowingLabels = `[...document.querySelectorAll("#schedule .axis .track > *")].filter((tick) => {
		const text = document.createRange();
		text.selectNodeContents(tick);
		const [{right, bottom}, track] = [text.getBoundingClientRect(), tick.parentElement.getBoundingClientRect()];
		return bottom > track.bottom || right > (tick.nextElementSibling?.getBoundingClientRect().left ?? track.right);
	}).map((tick) => tick.innerText)`
	if labels := evaluateScript[[]string](f.browser, listOverflowingLabels); len(labels) > 0 {
		f.test.Errorf("at a width of 1280 px, the axis labels %q overlap or are cut off", labels)
	}
}
