package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const modulePrefix = "reprise/"

// raceFlags leave the arithmetic of ciphers and compression uninstrumented (journal/test-tiers.md).
var raceFlags = []string{
	"-race",
	"-gcflags=crypto/internal/fips140/...=-race=false", "-gcflags=github.com/klauspost/compress/...=-race=false",
}

// runGo returns the trimmed standard output of the go command, which gets the additional variables of environment.
func runGo(ctx context.Context, environment []string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", arguments[0], err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

// listPackages returns the directories of the packages that match patterns and have tests.
func listPackages(ctx context.Context, patterns []string) ([]string, error) {
	const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	output, err := runGo(ctx, nil, append([]string{"list", "-f", format}, patterns...)...)
	directories := strings.Fields(output)
	for index, importPath := range directories {
		directories[index] = strings.TrimPrefix(importPath, modulePrefix)
	}
	return directories, err
}

// batch is the packages that one go command compiles. It names each binary after the last element of its directory.
type batch struct {
	packages     []string
	detectsRaces bool
}

// groupPackages returns batches in none of which two binaries have the same name.
func groupPackages(directories []string, isShort bool) (batches []*batch) {
	for _, directory := range directories {
		detectsRaces := !isShort && getPackageTier(directory) == tierUnit
		hasSameName := func(other string) bool { return path.Base(other) == path.Base(directory) }
		index := slices.IndexFunc(batches, func(b *batch) bool {
			return b.detectsRaces == detectsRaces && !slices.ContainsFunc(b.packages, hasSameName)
		})
		if index < 0 {
			index, batches = len(batches), append(batches, &batch{detectsRaces: detectsRaces})
		}
		batches[index].packages = append(batches[index].packages, directory)
	}
	return batches
}

// prepareShards compiles b and divides its selected tests. After an error it still returns the other packages' shards.
func (r *runner) prepareShards(ctx context.Context, b *batch) (shards []*shard, err error) {
	outputDirectory := filepath.Join(r.binaryDirectory, strings.ReplaceAll(b.packages[0], "/", "-"))
	// 'make lint' runs vet. Like 'go test' without -c, the linker omits the debug information.
	arguments, environment := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-o", outputDirectory + "/"}, "CGO_ENABLED=0"
	if b.detectsRaces {
		arguments, environment = append(arguments, raceFlags...), "CGO_ENABLED=1"
	}
	for _, directory := range b.packages {
		arguments = append(arguments, modulePrefix+directory)
	}
	_, err = runGo(ctx, []string{environment}, arguments...)
	for _, directory := range b.packages {
		binaryPath := filepath.Join(outputDirectory, path.Base(directory)+".test")
		names, listErr := r.listTests(ctx, directory, binaryPath)
		err = errors.Join(err, listErr)
		for _, s := range divideTests(directory, names, r.durations) {
			s.binaryPath = binaryPath
			shards = append(shards, slices.Repeat([]*shard{s}, r.runCount)...)
		}
	}
	return shards, err
}

// listTests returns the selected tests, fuzz targets and examples of a package.
func (r *runner) listTests(ctx context.Context, directory, binaryPath string) (names []string, err error) {
	command := exec.CommandContext(ctx, binaryPath, "-test.list="+r.testPattern)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("list the tests of %s: %w", directory, err)
	}
	return slices.DeleteFunc(strings.Fields(string(output)), func(name string) bool {
		testTier := getTestTier(directory, name)
		isQuick := (testTier == tierUnit || testTier == tierBinary) && !r.durations.isSlow(directory, name)
		return strings.HasPrefix(name, "Benchmark") || !slices.Contains(r.tierNames, string(testTier)) || r.isShort && !isQuick
	}), nil
}
