package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	mainPackage    = "github.com/palomar-broadcast/treecast/cmd/treecast"
	binaryVariable = "TREECAST_BINARY"
	// raceClusterTest runs a second time, with each node under the race detector. A race ends its node.
	raceClusterTest = "TestPromisesHoldWithBurstsSlowRelaysAndLostDisks"
)

// upgradeBuilds has the other builds that test/deployment needs, by the variable that passes each path to it.
// A value is a script of that package and its arguments, without the output path.
var upgradeBuilds = map[string][]string{
	"TREECAST_NEXT_BINARY":    {"testdata/bin/build-next-release"},
	"TREECAST_BINARY_dbaeebd": {"testdata/bin/build-commit", "dbaeebd"},
}

// buildPrograms builds the binaries that the process tests run, which each test process would otherwise build for itself.
// It adds their paths to the environments of suites, and returns suites with that of raceClusterTest.
func buildPrograms(ctx context.Context, suites []*suite, directory string) ([]*suite, error) {
	commands := map[string][]string{} // by output path
	// The output path becomes the last argument of command.
	addBuild := func(s *suite, variable, name string, command ...string) {
		binary := filepath.Join(directory, name)
		s.environment = append(s.environment, variable+"="+binary)
		commands[binary] = append(command, binary)
	}
	for _, s := range suites {
		if !s.hasProcessTests || len(s.testNames) == 0 {
			continue
		}
		if slices.Contains(s.testNames, raceClusterTest) {
			race := *s
			race.name += " [race]"
			race.testNames = []string{raceClusterTest}
			race.environment = []string{"GORACE=halt_on_error=1"}
			addBuild(&race, binaryVariable, "treecast-race", "sh", "-c", `go build -race -o "$0" `+mainPackage)
			suites = append(suites, &race)
		}
		if os.Getenv(binaryVariable) == "" {
			addBuild(s, binaryVariable, "treecast", "sh", "-c", `go build -o "$0" `+mainPackage)
		}
		// Without root, the deployment tests are skipped.
		if s.name == "test/deployment" && os.Geteuid() == 0 {
			for variable, script := range upgradeBuilds {
				addBuild(s, variable, variable, append([]string{filepath.Join(s.directory, script[0])}, script[1:]...)...)
			}
		}
	}
	var builds errgroup.Group
	for _, command := range commands {
		builds.Go(func() error {
			_, err := runCommand(ctx, "", command[0], command[1:]...)
			return err
		})
	}
	return suites, builds.Wait()
}
