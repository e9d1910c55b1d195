package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestOperatorCreatesStreamAndSeesFailover(t *testing.T) {
	chromiumPath := findChromium(t)
	cluster := harness.StartCluster(t, harness.MeshTopology)
	page := openBrowser(t, chromiumPath, cluster.Config.API["manager-2"])
	page.submitToken("wrong")
	page.waitForText("#sign-in-error", "unknown or revoked")
	page.signIn(cluster.Config)
	page.waitForText("#summary", "Relays 4/4 up")

	const htmlLabel = `note=<img id="injected" src=x>`
	page.clickElement("#open-create")
	fields := map[string]string{"stream_id": "final", "source": "studio", "receivers": "east, west", "rate_mbps": "500", "labels": htmlLabel}
	for name, value := range fields {
		page.enterText("[name="+name+"]", value)
	}
	page.clickElement("#check-fit")
	page.waitForText("#create-result", "link")
	page.enterText("[name=rate_mbps]", "2")
	page.clickElement("#create")
	page.waitForText("#details", htmlLabel)
	page.waitForText("#stream-rows", htmlLabel)
	if readResult(page, chromedp.Evaluate[bool]("document.getElementById('injected') !== null")) {
		t.Error("a label was parsed as HTML")
	}

	cluster.StartFlow("news", api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1}, 1316)
	page.enterText("#search", "on-air")
	page.waitForText("#match-count", "1 of 2 streams")
	page.waitForText("#stream-rows", "news")

	stream, err := cluster.Client.WaitUntilActive(t.Context(), "news")
	if err != nil {
		t.Fatal(err)
	}
	relay := stream.Plan.Primary["east"]
	page.selectOption("#what-if", relay)
	page.waitForText("#details", "What if "+relay+" fails?")
	page.waitForText("#details", "news")

	cluster.ApplyFault("kill", relay)
	page.waitForText("#summary", "Relays 3/4 up")
	page.waitForText("#event-rows", "failover"+relay)
	page.runActions(chromedp.Evaluate[chromedp.Void]("location.hash = 'stream=news'"))
	page.waitForText("#details", "easton-air")
	page.waitForText("#details", "exposed")

	cluster.ApplyFault("kill", "manager-1")
	cluster.ApplyFault("kill", "manager-3")
	page.waitForText("#connection-error", "saved state")
	page.waitForText("#summary", "No leader")
}
