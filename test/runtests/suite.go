package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// A package is also tested under the race detector if it imports one of these.
var concurrencyImports = []string{"context", "net", "sync", "sync/atomic", "golang.org/x/sync/errgroup"}

// The tests of these packages take too long under the race detector.
var packagesWithoutRaceDetector = []string{
	"internal/control/admission",
	"internal/control/planner",
	"internal/dataplane/gateway",
	"internal/simulation",
}

// goPackage is a part of the output of "go list -json".
type goPackage struct {
	Dir, ImportPath                    string
	Module                             struct{ Path string }
	Imports, TestGoFiles, XTestGoFiles []string
}

// suite is the test binary of one package, with the tests to run.
type suite struct {
	// name is the package's path in the module, and the variant of the build, if any.
	name                  string
	importPath, directory string
	// hasProcessTests is true for the packages in test/.
	hasProcessTests bool
	hasRaceDetector bool
	binary          string
	environment     []string
	testNames       []string
}

// listSuites returns the suites of the packages that match patterns, without their binaries and tests.
func listSuites(ctx context.Context, patterns []string) ([]*suite, error) {
	output, err := runCommand(ctx, "", "go", append([]string{"list", "-json"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var suites []*suite
	for decoder := json.NewDecoder(strings.NewReader(output)); decoder.More(); {
		var listed goPackage
		if err := decoder.Decode(&listed); err != nil {
			return nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		if len(listed.TestGoFiles)+len(listed.XTestGoFiles) == 0 {
			continue
		}
		plain := suite{
			name:       strings.TrimPrefix(listed.ImportPath, listed.Module.Path+"/"),
			importPath: listed.ImportPath,
			directory:  listed.Dir,
		}
		plain.hasProcessTests = strings.HasPrefix(plain.name+"/", "test/")
		suites = append(suites, &plain)

		isConcurrent := slices.ContainsFunc(listed.Imports, func(path string) bool {
			return slices.Contains(concurrencyImports, path)
		})
		if isConcurrent && !plain.hasProcessTests && !slices.Contains(packagesWithoutRaceDetector, plain.name) {
			race := plain
			race.name += " [race]"
			race.hasRaceDetector = true
			race.environment = []string{"GORACE=atexit_sleep_ms=100"} // The default adds a second to each job.
			suites = append(suites, &race)
		}
	}
	return suites, nil
}

// listTests sets testNames to the tests, examples and fuzz targets of the binary that match pattern.
func (s *suite) listTests(ctx context.Context, pattern string) error {
	output, err := runCommand(ctx, s.directory, s.binary, "-test.list", pattern)
	s.testNames = slices.DeleteFunc(strings.Fields(output), func(name string) bool {
		return strings.HasPrefix(name, "Benchmark")
	})
	return err
}

// runCommand returns a program's standard output. An empty directory selects the working directory.
func runCommand(ctx context.Context, directory, program string, arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = directory
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%.100s: %w\n%s%s", command, err, output, &stderr)
	}
	return string(output), nil
}
