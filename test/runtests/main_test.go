package main

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// createModule makes a module with one package the working directory. The package has two tests that pass, around source.
func createModule(t *testing.T, source string) {
	t.Helper()
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"go.mod":    "module example\n\ngo 1.26\n",
		"sample.go": "package sample\n\nimport _ \"sync\"\n",
		"sample_test.go": `package sample
			import ("os"; "testing"; "time")
			var _, _ = os.Exit, time.Sleep
			func TestFirst(t *testing.T) {}
			` + source + `
			func TestLast(t *testing.T) {}`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestExitStatusAndOutputShowEachOutcome(t *testing.T) {
	const failure = "FAIL example TestSubject\n"
	for _, test := range []struct {
		name, source, testPattern string
		expectedStatus            int
		expectedTexts             []string
	}{
		{"pass", `func TestSubject(t *testing.T) {}`, ".", 0, []string{"\n6 passed, 0 failed, 0 skipped\n"}},
		{"skip", `func TestSubject(t *testing.T) { t.Skip("no tool") }`, ".", 0, []string{"no tool", "\n4 passed, 0 failed, 2 skipped\n"}},
		{
			"failed subtest", `func TestSubject(t *testing.T) { t.Run("a", func(t *testing.T) { t.Error("wrong sum") }) }`, ".",
			1, []string{failure, "wrong sum", "\n4 passed, 2 failed, 0 skipped\n"},
		},
		{"failed example", "func Example() {\n// Output: 1\n}", ".", 1, []string{"FAIL example Example\n"}},
		{"panic", `func TestSubject(t *testing.T) { go panic("bad index"); time.Sleep(time.Hour) }`, ".", 1, []string{failure, "bad index"}},
		{"timeout", `func TestSubject(t *testing.T) { time.Sleep(time.Hour) }`, ".", 1, []string{failure, "test timed out"}},
		{"early exit", `func TestSubject(t *testing.T) { os.Exit(0) }`, ".", 1, []string{failure}},
		{"compile error", `func TestSubject(t *testing.T) { missing() }`, ".", 1, []string{"undefined: missing", "\n0 passed, 1 failed"}},
		{"vet error", `func TestSubject(t *testing.T) { t.Logf("%d", "text") }`, ".", 1, []string{"wrong type"}},
		{
			"failure after the tests", `func TestMain(m *testing.M) { m.Run(); if len(os.Args) > 3 { os.Exit(3) } }`, ".",
			1, []string{"exit status 3"},
		},
		{
			"data race", `func TestSubject(t *testing.T) { count := 0; go func() { count++ }(); count++; time.Sleep(time.Second) }`, ".",
			1, []string{"FAIL example [race] TestSubject\n", "DATA RACE", "\n5 passed, 1 failed, 0 skipped\n"},
		},
		{"no test", "", "Missing", 1, []string{"\n0 passed, 0 failed, 0 skipped\n"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			createModule(t, test.source)
			var output strings.Builder
			settings := options{packagePatterns: []string{"./..."}, testPattern: test.testPattern, timeout: 5 * time.Second}
			if status := runTests(t.Context(), settings, &output); status != test.expectedStatus {
				t.Errorf("the exit status is %d, expected %d:\n%s", status, test.expectedStatus, &output)
			}
			for _, text := range test.expectedTexts {
				if !strings.Contains(output.String(), text) {
					t.Errorf("the output lacks %q:\n%s", text, &output)
				}
			}
			if !strings.HasSuffix(output.String(), " skipped\n") {
				t.Errorf("the output does not end with the counts:\n%s", &output)
			}
		})
	}
}

func TestEachCoreBelongsToOneShard(t *testing.T) {
	for coreList, expected := range map[string][]string{
		"5":                    {"5"},
		"0,1,2,3,4,5,6":        {"0,1,2,3,4,5,6"},
		"0,1,2,3,8,9,10,11,12": {"0,1,2,3", "8,9,10,11,12"},
	} {
		var actual []string
		for _, prefix := range (machine{strings.Split(coreList, ","), []string{"unshare"}}).divideIntoShards(4) {
			actual = append(actual, prefix[2])
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the cores %s give the shards %q, expected %q", coreList, actual, expected)
		}
	}
}
