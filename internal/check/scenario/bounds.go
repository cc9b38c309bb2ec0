package scenario

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/check/isolation"
	"reprise/internal/check/search"
)

// The search reaches the bound of a loop up to maxPollLimit if the edit has added it, and otherwise up to maxUneditedPollLimit.
// Each polling test pays for the largest bound. See journal/fix-check.md.
const maxPollLimit, maxUneditedPollLimit = 4000, 1000

// maxSearchedSize bounds the search for a pattern in one file.
const maxSearchedSize = 1 << 20

var (
	// getBoundPattern matches a number, or a product of two, that may count the tries of a loop in any language.
	getBoundPattern = sync.OnceValue(func() *regexp.Regexp {
		const counter = `range\s*\(|\bseq\s|\d\s*\.\.|tries|retry|attempt|polls|spins`
		const comparison = `\b(?:for|while|until)\b.*(?:<=?|-l[te])`
		const number = `\b(\d[\d_]*)\b(?:\s*\*\s*(\d+)\b)?`
		return regexp.MustCompile(`(?i)(?:(?:` + counter + `)\w*\W{0,6}?(?:-[lg][te] |-eq |[01][, ] ?)?|` + comparison + `\s*)` + number)
	})
	// getSettingPattern matches a number of tries in a file, an argument or an environment variable.
	getSettingPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)(?:(?:\b|_|re|max)tries|retry[_-]?(?:count|limit|max)|attempts|polls|spins)\W{1,6}(\d[\d_]*)\b()`)
	})
	getInstalledPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^/usr/(?:lib|share|s?bin)|/lib/python|-packages/|/node_modules/|\.(?:pem|crt)$`)
	})
	// getConstantPattern matches the definition of a number, which a loop may use under any name.
	getConstantPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\w\s$"]+[=:]\s*(\d[\d_]*)\b()`) })
)

// listBounds takes a pattern whose groups are a number and an optional factor.
func listBounds(pattern *regexp.Regexp, text []byte) (bounds []int) {
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		bound, _ := strconv.ParseInt(strings.ReplaceAll(string(match[1]), "_", ""), 10, 32) // an overflow yields the maximum
		factor, _ := strconv.ParseInt(string(match[2]), 10, 32)
		bounds = append(bounds, int(bound*max(factor, 1)))
	}
	return bounds
}

// raisePollLimit raises PollLimit above the bounds up to maxBound, and returns the greatest of the others, or 0. From outside, a loop
// with a larger bound than the limit looks endless. A wrong bound only makes a polling test longer, or withholds its verdict.
func (e *Edit) raisePollLimit(bounds []int, maxBound int) (unreachedBound int) {
	for _, bound := range bounds {
		if bound <= maxBound {
			e.PollLimit = max(e.PollLimit, bound+2) // a loop may count from 0, and test after its request
		} else {
			unreachedBound = max(unreachedBound, bound)
		}
	}
	return unreachedBound
}

// addLoopBounds takes an edited file.
func (e *Edit) addLoopBounds(content []byte, originals [][]byte) {
	for line := range bytes.Lines(content) {
		bounds, constants := listBounds(getBoundPattern(), line), listBounds(getConstantPattern(), line)
		hasLine := func(original []byte) bool { return bytes.Contains(original, bytes.TrimSpace(line)) }
		if len(bounds)+len(constants) == 0 || slices.ContainsFunc(originals, hasLine) {
			e.raisePollLimit(slices.Concat(bounds, constants), maxUneditedPollLimit)
		} else {
			e.UnreachedBound = max(e.UnreachedBound, e.raisePollLimit(bounds, maxPollLimit))
			e.raisePollLimit(constants, maxPollLimit)
		}
	}
}

// AddInputBounds takes the files of scripts that poll. It reports whether a number of tries in one of those, in an argument or in
// the environment has raised PollLimit.
func (e *Edit) AddInputBounds(paths []string) (hasRaised bool) {
	var inputs [][]byte
	for _, script := range e.Scripts {
		inputs = append(inputs, []byte(strings.Join(slices.Concat(script.Argv, script.Environment), " ")), script.Input)
	}
	for _, path := range paths {
		inputs = append(inputs, e.readInputs(path)...)
	}
	plan := search.Plan{PollLimit: e.PollLimit}
	for _, path := range paths {
		e.addLoopBounds(e.addedFiles[path], nil)
	}
	for _, input := range inputs {
		e.UnreachedBound = max(e.UnreachedBound, e.raisePollLimit(listBounds(getSettingPattern(), input), maxPollLimit))
	}
	return e.PollLimit > plan.GetPollLimit()
}

// readInputs returns the versions of a file that the hosts start with, unless it is binary or belongs to an installed program.
func (e *Edit) readInputs(path string) (contents [][]byte) {
	if isolation.IsKernelPath(path) || getInstalledPattern().MatchString(path) {
		return nil
	}
	for _, host := range e.Hosts {
		if index := slices.IndexFunc(host.Files, func(file isolation.File) bool { return file.Path == path }); index >= 0 {
			contents = append(contents, host.Files[index].Content)
		}
	}
	information, err := os.Stat(path)
	if len(contents) == 0 && err == nil && information.Mode().IsRegular() && information.Size() <= maxSearchedSize {
		content, _ := os.ReadFile(path) // the scripts could not read it either
		contents = append(contents, content)
	}
	return slices.DeleteFunc(contents, func(content []byte) bool { return bytes.IndexByte(content, 0) >= 0 })
}
