package dashboard_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/internal/config"
)

var (
	clusterFile         = flag.String("cluster", "", "cluster.json of a running cluster to take screenshots of")
	screenshotDirectory = flag.String("screenshots", ".", "directory for the screenshots")
)

// TestCaptureScreenshots saves the overview of a running cluster, and one view for
// each argument, such as stream=s0 or failure=chi:
//
//	go test ./test/dashboard -run CaptureScreenshots -args -cluster D/cluster.json -screenshots /tmp stream=s0
func TestCaptureScreenshots(t *testing.T) {
	if *clusterFile == "" {
		t.Skip("-cluster is not set")
	}
	cluster, err := config.LoadCluster(*clusterFile)
	if err != nil {
		t.Fatal(err)
	}
	page := openBrowser(t, findChromium(t), cluster.API["manager-1"])
	page.signIn(cluster)
	page.saveScreenshot("overview")
	for _, fragment := range flag.Args() {
		page.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("location.hash = %q", fragment)))
		_, id, _ := strings.Cut(fragment, "=")
		page.waitForText("#details-title", id)
		page.saveScreenshot(fragment)
	}
	page.clickElement("#open-create")
	page.saveScreenshot("create")
	if message := readResult(page, chromedp.TextContent(chromedp.CSS("#connection-error"))); message != "" {
		t.Errorf("the page shows the error %q", message)
	}
}

func (b browser) saveScreenshot(name string) {
	b.test.Helper()
	const afterNextFrame = "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))"
	b.runActions(chromedp.Evaluate[chromedp.Void](afterNextFrame, chromedp.EvalAwaitPromise))
	if err := os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), readResult(b, chromedp.CaptureScreenshot()), 0o644); err != nil {
		b.test.Fatal(err)
	}
}
