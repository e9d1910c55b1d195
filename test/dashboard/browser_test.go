// Package dashboard_test tests the dashboard in headless Chromium.
package dashboard_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// browserTimeout bounds the life of a browser. Only a failing test reaches it.
const browserTimeout = 4 * time.Minute

func TestMain(m *testing.M) { harness.RunTests(m) }

// browser is one tab. A method fails the test on any error.
type browser struct {
	test *testing.T
	ctx  context.Context
}

func findChromium(t *testing.T) string {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	return path
}

func openBrowser(t *testing.T, chromiumPath, url string) browser {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), browserTimeout)
	t.Cleanup(cancel)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromiumPath), chromedp.IgnoreCertErrors,
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true),
		// No host name resolves, so the page must work without the internet.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Flag("no-proxy-server", true))
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(closeAllocator)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := browser{t, ctx}
	b.runActions(chromedp.EmulateViewport(1680, 1000), chromedp.Navigate(url))
	return b
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.test.Helper()
	readResult(b, chromedp.Steps(actions...))
}

func readResult[Result any](b browser, action chromedp.Action[Result]) Result {
	b.test.Helper()
	result, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.test.Fatal(err)
	}
	return result
}

func (b browser) clickElement(selector string) {
	b.test.Helper()
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
}

// enterText replaces the content of a field.
func (b browser) enterText(selector, text string) {
	b.test.Helper()
	b.runActions(chromedp.WaitVisible(chromedp.CSS(selector)),
		chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).value = ''", selector)),
		chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b browser) selectOption(selector, value string) {
	b.test.Helper()
	b.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(
		"Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event('change'))", selector, value)))
}

func (b browser) waitForText(selector, expected string) {
	b.test.Helper()
	var actual string
	defer func() {
		if !strings.Contains(actual, expected) {
			b.test.Logf("%s shows %q", selector, actual)
		}
	}()
	harness.WaitUntil(b.test, fmt.Sprintf("%s shows %q", selector, expected), func() bool {
		actual = readResult(b, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).textContent", selector)))
		return strings.Contains(actual, expected)
	})
}

func (b browser) submitToken(token string) {
	b.test.Helper()
	b.enterText("[name=token]", token)
	b.clickElement("#sign-in button")
}

func (b browser) signIn(cluster api.ClusterConfig) {
	b.test.Helper()
	token, err := config.ReadToken(cluster.TokenFile)
	if err != nil {
		b.test.Fatal(err)
	}
	b.submitToken(token)
	b.waitForText("#summary", "Leader manager-")
}
