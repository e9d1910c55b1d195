package main

import (
	"context"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// buildSuites writes each binary that the selected tests need to directory.
func buildSuites(ctx context.Context, settings options, directory string) ([]*suite, error) {
	suites, err := listSuites(ctx, settings.packagePatterns)
	if err != nil {
		return nil, err
	}
	plainSuites := slices.DeleteFunc(slices.Clone(suites), func(s *suite) bool { return s.hasRaceDetector })
	raceSuites := slices.DeleteFunc(slices.Clone(suites), func(s *suite) bool { return !s.hasRaceDetector })
	var builds errgroup.Group
	builds.Go(func() error { return compileTests(ctx, plainSuites, filepath.Join(directory, "plain")) })
	builds.Go(func() error { return compileTests(ctx, raceSuites, filepath.Join(directory, "race"), "-race") })
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	builds.SetLimit(runtime.NumCPU())
	for _, s := range suites {
		builds.Go(func() error { return s.listTests(ctx, settings.testPattern) })
	}
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	return buildPrograms(ctx, suites, directory)
}

// compileTests sets the binary of each suite. "go test -c" names a binary after the last element of its import path,
// so packages that share that element go to different batches.
func compileTests(ctx context.Context, suites []*suite, directory string, flags ...string) error {
	var batches [][]string
	nameCounts := map[string]int{}
	for _, s := range suites {
		name := path.Base(s.importPath)
		batchIndex := nameCounts[name]
		nameCounts[name]++
		if batchIndex == len(batches) {
			batches = append(batches, nil)
		}
		batches[batchIndex] = append(batches[batchIndex], s.importPath)
		s.binary = filepath.Join(directory, strconv.Itoa(batchIndex), name+".test")
	}
	for batchIndex, importPaths := range batches {
		outputDirectory := filepath.Join(directory, strconv.Itoa(batchIndex)) + "/"
		arguments := slices.Concat([]string{"test", "-c", "-ldflags=-s", "-o", outputDirectory}, flags, importPaths)
		if _, err := runCommand(ctx, "", "go", arguments...); err != nil {
			return err
		}
	}
	return nil
}
