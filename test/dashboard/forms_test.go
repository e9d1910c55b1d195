package dashboard_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/testwait"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func (f fixture) requireStreamIDs(expected ...string) {
	f.test.Helper()
	streams, err := f.cluster.Client.ListStreams(f.test.Context(), client.StreamFilter{})
	requireSuccess(f.test, err)
	var actual []string
	for _, stream := range streams {
		actual = append(actual, stream.ID)
	}
	if !slices.Equal(actual, expected) {
		f.test.Errorf("the streams are %q, expected %q", actual, expected)
	}
}

func checkDeletionByLabel(f fixture) {
	spec := newSpec("east")
	f.createStream("relabelled", spec)
	spec.Labels = map[string]string{"event": "cup"}
	f.createStream("shown", spec)
	f.openForm("delete-streams", fieldValues{"label": "event=cup"})
	f.previewForm("would delete shown.")
	f.createStream("later", spec)
	f.submitForm()
	f.requireStreamIDs("later", "relabelled")

	f.openForm("delete-streams", fieldValues{"label": "event=cup"})
	f.previewForm("would delete later.")
	_, err := f.cluster.Client.UpdateStream(f.test.Context(), "relabelled", api.StreamPatch{Labels: map[string]*string{"event": new("cup")}})
	requireSuccess(f.test, err)
	f.submitRefusedForm("Preview it again")
	f.waitForCount("dialog [value=submit]:disabled", 1)
	f.requireStreamIDs("later", "relabelled")
	f.previewForm("would delete later, relabelled.")
	f.submitForm()
	f.requireStreamIDs()
}

func checkDeletionOfReplacedStream(f fixture) {
	f.createStream("slot", newSpec("east"))
	f.setFragment("stream=slot")
	f.openForm("delete-stream", nil)
	_, err := f.cluster.Client.DeleteStream(f.test.Context(), "slot")
	requireSuccess(f.test, err)
	f.createStream("slot", newSpec("west"))
	f.submitRefusedForm("has changed since this form was opened")
	f.requireStreamIDs("slot")
}

func checkAbandonedChange(f fixture) {
	f.createStream("slot", newSpec("east"))
	f.setFragment("stream=slot")
	f.openForm("delete-stream", nil)
	evaluateScript[chromedp.Void](f.browser, `{
		const send = window.fetch;
		window.fetch = (url, options) => {
			if (options.method !== "DELETE") {
				return send(url, options);
			}
			window.fetch = send;
			window.releaseAttempt = () => send(url, options);
			return Promise.reject(new TypeError("connection reset"));
		};
	}; undefined`)
	f.submitRefusedForm("The outcome is unknown")
	if status := evaluateScript[int](f.browser, "releaseAttempt().then((response) => response.status)"); status != http.StatusPreconditionRequired {
		f.test.Errorf("the abandoned attempt has status %d, expected %d", status, http.StatusPreconditionRequired)
	}
	f.requireStreamIDs("slot")
}

func checkChangedVictim(f fixture) {
	spec := newSpec("east")
	spec.RateMbps, spec.Preemptible, spec.Priority = 30, true, 1
	f.createStream("promo", spec)
	spec.Priority = 2
	f.createStream("talk", spec)
	f.deleteStreamAtEnd("breaking")
	f.openForm("create-stream", fieldValues{"stream_id": "breaking", "source": "studio", "receivers": "east", "rate_mbps": "30", "priority": "5"})
	f.clickElement("dialog details:last-of-type summary")
	f.clickElement("dialog [name=preempt]")
	f.previewForm("only by displacing promo.")
	_, err := f.cluster.Client.UpdateStream(f.test.Context(), "promo", api.StreamPatch{Preemptible: new(false)})
	requireSuccess(f.test, err)
	f.submitRefusedForm("Preview it again")
	f.waitForCount("dialog [value=submit]:disabled", 1)
	if victim := f.getStream("talk"); victim.PreemptedBy != "" {
		f.test.Errorf("stream talk is pre-empted by %s, although no preview showed that", victim.PreemptedBy)
	}
	f.previewForm("only by displacing talk.")
	f.submitForm()
	f.waitForText("#notices", "it displaces talk")
}

func checkEditKeepsEncryptedOutput(f fixture) {
	address, decoderConfig, spec := harness.FindFreeUDPAddress(f.test), srt.DefaultConfig(), newSpec("east")
	decoderConfig.Passphrase = "0123456789ab"
	spec.Input = "udp://" + startEncoder(f.test, harness.FindFreeUDPAddress(f.test)).address
	spec.Outputs = map[string]api.URLList{"east": {"srt://" + address + "?mode=listener&passphrase=" + decoderConfig.Passphrase}}
	f.createStream("secure", spec)
	f.cluster.WaitUntilActive("secure")
	decoder, err := srt.Dial("srt", address, decoderConfig)
	requireSuccess(f.test, err)
	defer decoder.Close()
	var messageCount atomic.Int64
	go func() {
		for _, err := decoder.ReadPacket(); err == nil; _, err = decoder.ReadPacket() {
			messageCount.Add(1)
		}
	}()

	f.setFragment("stream=secure")
	f.openForm("edit-stream", fieldValues{"rate_mbps": "3", "labels": "edited=yes"})
	f.submitForm()
	f.cluster.WaitUntilActive("secure")
	expectedCount := messageCount.Load() + 50
	testwait.PollUntil(f.test, time.Minute, 20*time.Millisecond, "the decoder's connection delivers one more second", func() bool { return messageCount.Load() >= expectedCount })
}

func checkBlankID(f fixture) {
	f.deleteStreamAtEnd("undefined")
	f.openForm("create-stream", fieldValues{"stream_id": " ", "source": "studio", "receivers": "east", "rate_mbps": "1"})
	f.submitRefusedForm("stream_id is empty")
	f.requireStreamIDs()
}

func checkEnterAfterRefusal(f fixture) {
	f.deleteStreamAtEnd("large")
	f.openForm("create-stream", fieldValues{"stream_id": "large", "source": "studio", "receivers": "east", "rate_mbps": "500"})
	f.runActions(chromedp.Focus(chromedp.CSS("dialog [name=rate_mbps]")))
	f.pressKeys(kb.Enter)
	f.waitForText("dialog[open] .error", "would fit")
	f.pressKeys(kb.End, kb.Backspace, kb.Backspace, kb.Enter)
	f.waitForText("#details", "Stream large", "5 Mbit/s")
}

func checkRefusedExtension(f fixture) {
	first, second := newBooking(48*time.Hour, "east"), newSpec("east")
	first.RateMbps, second.RateMbps, second.StartAt = 60, 60, first.EndAt.Add(10*time.Minute)
	f.createStream("first", first)
	f.createStream("second", second)
	f.setFragment("stream=first")
	f.openForm("extend-stream", fieldValues{"minutes": "30"})
	f.submitRefusedForm("the conflict is at "+formatShownTime(second.StartAt), "the latest end that fits is "+formatShownTime(second.StartAt.Add(-time.Minute))[:len("2006-01-02 15:04")])
	f.waitForText("#event-rows tr", "stream-created first", formatShownTime(first.EndAt))
	f.requireNoUTCTime()
	f.saveScreenshot("refusal")
}

func checkTakeOutputs(f fixture) {
	output, spec := "udp://"+bindUDPPort(f.test), newBooking(48*time.Hour, "east")
	spec.Outputs = map[string]api.URLList{"east": {output}}
	f.createStream("regular", spec)
	f.deleteStreamAtEnd("flash")
	f.openForm("create-stream", fieldValues{"stream_id": "flash", "source": "studio", "receivers": "east", "rate_mbps": "1", "outputs": "east=" + output})
	f.submitRefusedForm("regular", "from "+formatShownTime(spec.StartAt), "take_outputs")
	f.clickElement("dialog details:last-of-type summary")
	f.clickElement("dialog [name=take_outputs]")
	f.previewForm("would take output addresses from regular")
	f.saveScreenshot("take")
	f.submitForm()
	f.waitForText("#notices", "takes output addresses from regular")
}

func checkMaxSkew(f fixture) {
	f.deleteStreamAtEnd("merged")
	f.openForm("create-stream", fieldValues{
		"stream_id": "merged", "source": "studio", "receivers": "east", "rate_mbps": "1", "input": "udp://" + harness.FindFreeUDPAddress(f.test),
		"backup_source": "studio", "backup_input": "udp://" + harness.FindFreeUDPAddress(f.test), "source_mode": "merge", "max_skew_ms": "400",
	})
	f.submitForm()
	f.waitForText("#details", "a skew of at most 400 ms")
	f.openForm("edit-stream", fieldValues{"max_skew_ms": ""})
	f.submitForm()
	f.waitForText("#details", "a skew of at most 150 ms")
}

// checkTimeField types the month, the day, the year, the hour, the minute and PM, as the browser's locale orders them.
func checkTimeField(f fixture) {
	f.openForm("create-stream", nil)
	f.runActions(chromedp.Focus(chromedp.CSS("dialog [name=start_at]")))
	f.pressKeys("03042031", "0815P")
	if actual, expected := evaluateScript[string](f.browser, "document.querySelector('dialog [name=start_at]').value"), "2031-03-04T20:15"; actual != expected {
		f.test.Errorf("without seconds, the value of start_at is %q, expected %q", actual, expected)
	}
}
