// Package dashboard_test tests the dashboard in headless Chromium, against real processes.
package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// browserTimeout bounds the life of a browser. Only a failing test reaches it.
const browserTimeout = 10 * time.Minute

// browserZone has no daylight saving time. No time in it has the hour and the minute of the same time in UTC.
var browserZone = time.FixedZone("Asia/Kolkata", 5*3600+1800)

var screenshotDirectory = flag.String("screenshots", "", "directory in which the tests save screenshots")

func TestMain(m *testing.M) { harness.RunTests(m) }

// browser is one tab. A method fails the test on any error.
type browser struct {
	test testing.TB
	ctx  context.Context
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func skipWithoutBrowser(t testing.TB) {
	t.Helper()
	for _, program := range []string{"chromium", "certutil"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

// createHomeDirectory returns a home directory whose certificate database trusts caFile, as after a user's import.
func createHomeDirectory(t testing.TB, caFile string) string {
	t.Helper()
	home := t.TempDir()
	database := filepath.Join(home, ".pki", "nssdb")
	requireSuccess(t, os.MkdirAll(database, 0o700))
	for _, arguments := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "treecast", "-t", "C,,", "-i", caFile}} {
		if output, err := exec.CommandContext(t.Context(), "certutil", append(arguments, "-d", "sql:"+database)...).CombinedOutput(); err != nil {
			t.Fatalf("certutil %v: %v: %s", arguments, err, output)
		}
	}
	return home
}

func openBrowser(t testing.TB, caFile, url string) browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.Env("HOME="+createHomeDirectory(t, caFile), "TZ="+browserZone.String()),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true),
		// No host name resolves, so the page must work without the internet.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Flag("no-proxy-server", true))
	ctx, cancel := context.WithTimeout(t.Context(), browserTimeout)
	t.Cleanup(cancel)
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(closeAllocator)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	// The first run starts the browser, which lives as long as the context of that run.
	_, err := chromedp.Run(ctx, chromedp.Steps(chromedp.EmulateViewport(1680, 1000), chromedp.Navigate(url)))
	requireSuccess(t, err)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.test.Helper()
	readResult(b, chromedp.Steps(actions...))
}

func readResult[Result any](b browser, action chromedp.Action[Result]) Result {
	b.test.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	requireSuccess(b.test, err)
	return result
}

// evaluateScript returns the value of a formatted JavaScript expression, or that of its promise.
func evaluateScript[Result any](b browser, format string, arguments ...any) Result {
	b.test.Helper()
	return readResult(b, chromedp.Evaluate[Result](fmt.Sprintf(format, arguments...), chromedp.EvalAwaitPromise))
}

// clickElement waits until an element is visible and enabled, and clicks it.
func (b browser) clickElement(selector string) {
	b.test.Helper()
	harness.WaitUntil(b.test, selector+" can be clicked", func() bool {
		return evaluateScript[bool](b, "[...document.querySelectorAll(%q)].some((e) => e.checkVisibility() && !e.disabled && (e.click(), true))", selector)
	})
}

// enterText replaces the content of a field.
func (b browser) enterText(selector, text string) {
	b.test.Helper()
	evaluateScript[chromedp.Void](b, `["input", "change"].forEach((type) =>
		Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event(type, {bubbles: true})))`, selector, text)
}

// pressKeys sends key events to the element that has the focus.
func (b browser) pressKeys(keys ...string) {
	b.test.Helper()
	b.runActions(chromedp.KeyEvent(strings.Join(keys, "")))
}

// setFragment returns once the page has handled the new fragment of its URL.
func (b browser) setFragment(fragment string) {
	b.test.Helper()
	evaluateScript[chromedp.Void](b, `location.hash.slice(1) === %[1]q || new Promise((resolve) => {
		addEventListener("hashchange", () => resolve(), {once: true});
		location.hash = %[1]q;
	})`, fragment)
}

// fieldValues maps the names of a form's fields to their texts.
type fieldValues map[string]string

func (b browser) fillForm(values fieldValues) {
	b.test.Helper()
	for name, value := range values {
		b.enterText("dialog[open] [name="+name+"]", value)
	}
}

// openForm clicks the first button of an action, and fills its form.
func (b browser) openForm(action string, values fieldValues) {
	b.test.Helper()
	b.clickElement("[data-action=" + action + "]")
	b.fillForm(values)
}

func (b browser) previewForm(expected ...string) {
	b.test.Helper()
	b.clickElement("dialog [value=preview]")
	b.waitForText("dialog[open] [role=alert]", expected...)
}

// submitRefusedForm returns when the form shows an error with all of expected.
func (b browser) submitRefusedForm(expected ...string) {
	b.test.Helper()
	b.clickElement("dialog [value=submit]")
	b.waitForText("dialog[open] .error", expected...)
}

// submitForm returns when the change has succeeded.
func (b browser) submitForm() {
	b.test.Helper()
	b.clickElement("dialog [value=submit]")
	b.waitForCount("dialog [role=alert]", 0)
}

// listVisibleTexts returns the text of each visible element that matches selector, with single spaces.
func (b browser) listVisibleTexts(selector string) []string {
	b.test.Helper()
	return evaluateScript[[]string](b, `[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText.replace(/\s+/g, " "))`, selector)
}

func (b browser) waitForElements(selector, description string, isExpected func(texts []string) bool) {
	b.test.Helper()
	var texts []string
	defer func() {
		if !isExpected(texts) {
			b.test.Logf("%s shows %q", selector, texts)
		}
	}()
	harness.WaitUntil(b.test, selector+" "+description, func() bool {
		texts = b.listVisibleTexts(selector)
		return isExpected(texts)
	})
}

// waitForText waits until one visible element that matches selector contains all of expected.
func (b browser) waitForText(selector string, expected ...string) {
	b.test.Helper()
	b.waitForElements(selector, fmt.Sprintf("shows %q", expected), func(texts []string) bool { return countMatches(texts, expected...) > 0 })
}

// waitForNoText waits until no visible element that matches selector contains unexpected.
func (b browser) waitForNoText(selector, unexpected string) {
	b.test.Helper()
	b.waitForElements(selector, fmt.Sprintf("does not show %q", unexpected), func(texts []string) bool { return countMatches(texts, unexpected) == 0 })
}

func (b browser) waitForCount(selector string, expectedCount int) {
	b.test.Helper()
	b.waitForElements(selector, fmt.Sprintf("matches %d visible elements", expectedCount), func(texts []string) bool { return len(texts) == expectedCount })
}

// formatFieldTime returns the value of a time field.
func formatFieldTime(t time.Time) string { return t.In(browserZone).Format("2006-01-02T15:04") }

// formatShownTime returns t as the page shows it on any other day.
func formatShownTime(t time.Time) string { return t.In(browserZone).Format(time.DateTime) }

var utcTimePattern = regexp.MustCompile(`\dT\d\d:\d\d:[\d.]+Z`)

func (b browser) requireNoUTCTime() {
	b.test.Helper()
	if text := b.listVisibleTexts("body")[0]; utcTimePattern.MatchString(text) {
		b.test.Errorf("the page shows a time in UTC, expected only times in %v: %s", browserZone, text)
	}
}

// countMatches counts the texts that contain all of parts.
func countMatches(texts []string, parts ...string) (count int) {
	for _, text := range texts {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) }) {
			count++
		}
	}
	return count
}

// listGreenTexts returns the text of each visible element within selector whose computed colour is green.
func (b browser) listGreenTexts(selector string) []string {
	b.test.Helper()
	return evaluateScript[[]string](b, `[...document.querySelectorAll(%q)].filter((element) => {
		const [red, green, blue] = getComputedStyle(element).color.match(/\d+/g).map(Number);
		return element.checkVisibility() && green > 1.2 * Math.max(red, blue);
	}).map((element) => element.innerText)`, selector+" *")
}

func (b browser) requireNoGreen(selector string) {
	b.test.Helper()
	if texts := b.listGreenTexts(selector); len(texts) > 0 {
		b.test.Fatalf("%s shows %q in green, expected nothing green", selector, texts)
	}
}

func (b browser) waitForGreen(selector string) {
	b.test.Helper()
	b.waitForElements(selector, "is green", func([]string) bool { return len(b.listGreenTexts(selector)) > 0 })
}

func (b browser) submitToken(token string) {
	b.test.Helper()
	b.waitForCount("#sign-in", 1)
	b.enterText("[name=token]", token)
	b.clickElement("#sign-in button")
}

func (b browser) signIn(token string) {
	b.test.Helper()
	b.submitToken(token)
	b.waitForText("#summary", "Leader manager-")
}

func readAdminToken(t testing.TB, cluster api.ClusterConfig) string {
	t.Helper()
	token, err := config.ReadToken(cluster.TokenFile)
	requireSuccess(t, err)
	return token
}

func (b browser) waitForFrame() {
	b.test.Helper()
	evaluateScript[chromedp.Void](b, "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))")
}

// saveScreenshot does nothing without the flag -screenshots.
func (b browser) saveScreenshot(name string) {
	b.test.Helper()
	if *screenshotDirectory != "" {
		b.waitForFrame()
		requireSuccess(b.test, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), readResult(b, chromedp.CaptureScreenshot()), 0o644))
	}
}
