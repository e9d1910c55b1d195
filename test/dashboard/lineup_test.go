package dashboard_test

import (
	"strings"

	"github.com/chromedp/chromedp"
)

const camerasLineup = `
  streams:
    - &camera {id: cam-1, source: studio, receivers: [east], rate_mbps: 2, end_at: 2100-01-01T20:00:00Z, labels: {event: <b>cup}}
    - {<<: *camera, id: cam-2, input: "srt://127.0.0.1:19002?mode=listener&passphrase=camera-secret"}
`

func checkLineup(f fixture) {
	f.deleteStreamAtEnd("cam-1")
	f.deleteStreamAtEnd("cam-2")
	f.openForm("apply-lineup", fieldValues{"text": "streams: [{id: a}]"})
	f.previewForm("body:1: streams[0]: rate_mbps is missing")
	f.fillForm(fieldValues{"text": strings.Replace(camerasLineup, "rate_mbps: 2", "rate_mbps: 70", 1)})
	f.previewForm("stream cam-2: link")
	f.fillForm(fieldValues{"text": camerasLineup})
	f.previewForm("Changes: 2.", "+ cam-1 + cam-2")
	f.saveScreenshot("lineup")
	f.submitForm()
	f.waitForText("#notices", "created cam-1, cam-2")

	f.openForm("update-streams", fieldValues{"label": "event=<b>cup", "minutes": "30", "add_receivers": "west"})
	f.previewForm("~ cam-2: receivers +west; end_at")
	f.submitForm()
	if actual := f.getStream("cam-1").EndAt.Minute(); actual != 30 {
		f.test.Errorf("the end is at minute %d, expected 30", actual)
	}

	evaluateScript[chromedp.Void](f.browser, `void (URL.createObjectURL = (blob) => (window.exported = blob, "#"), HTMLAnchorElement.prototype.click = () => {})`)
	f.openForm("export-lineup", fieldValues{"label": "event"})
	f.submitForm()
	exported := evaluateScript[string](f.browser, "window.exported.text()")
	if !strings.Contains(exported, "passphrase=REDACTED") || strings.Contains(exported, "camera-secret") {
		f.test.Errorf("the export is %s, expected a redacted passphrase", exported)
	}

	f.openForm("apply-lineup", fieldValues{"label": "event"})
	evaluateScript[chromedp.Void](f.browser, `window.exported.text().then((text) => {
		const transfer = new DataTransfer();
		transfer.items.add(new File([JSON.stringify({streams: JSON.parse(text).streams.slice(1)})], "lineup.json"));
		document.querySelector("dialog[open] [name=file]").files = transfer.files;
	})`)
	f.previewForm("Changes: 1. Unchanged streams: 1. − cam-1")
	f.submitForm()
	f.requireStreamIDs("cam-2")
	f.runActions(chromedp.Reload())
}
