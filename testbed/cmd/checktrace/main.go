// Command checktrace checks a `replay --trace` file of any size against `edges --json`:
//
//	reprise edges RUN --json | checktrace [-from] [-order THREADED_TRACE] [-run RUN] TRACE
//
// THREADED_TRACE is that of a replay of all scripts with threads. Package tracecheck says what is checked.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"

	"reprise/testbed/tracecheck"
)

func checkFiles(tracePath, orderPath, run string, isPartial bool) (tracecheck.Verdict, error) {
	trace, err := os.Open(tracePath)
	if err != nil {
		return tracecheck.Verdict{}, err
	}
	defer trace.Close()
	var orderTraces []io.Reader
	if orderPath != "" {
		orderTrace, err := os.Open(orderPath)
		if err != nil {
			return tracecheck.Verdict{}, err
		}
		defer orderTrace.Close()
		orderTraces = append(orderTraces, orderTrace)
	}
	var listAccesses tracecheck.AccessLister
	if run != "" {
		listAccesses = func(accessRange string) ([]byte, error) {
			return exec.Command("reprise", "dump", run, "--json", accessRange).Output()
		}
	}
	if isPartial {
		return tracecheck.CheckPartialTrace(listAccesses, trace, os.Stdin, orderTraces...)
	}
	return tracecheck.CheckTraceWithReplies(listAccesses, trace, os.Stdin, orderTraces...)
}

// printVerdict follows the counts with each violation, and with `dump` of its accesses unless run is empty.
func printVerdict(verdict tracecheck.Verdict, run string) {
	fmt.Printf("%d lines, %d edges (%d direct, %d indirect, %d outside), %d violations\n", verdict.LineCount,
		verdict.EdgeCount, verdict.DirectCount, verdict.IndirectCount, verdict.OutsideCount, verdict.ViolationCount)
	for _, label := range slices.Sorted(maps.Keys(verdict.BoundaryCounts)) {
		fmt.Printf("%d edges were compared at a reply because of a boundary: %s\n", verdict.BoundaryCounts[label], label)
	}
	for _, violation := range verdict.Violations {
		fmt.Println(violation.Description)
		for _, access := range violation.Accesses {
			if run != "" {
				rows, _ := exec.Command("reprise", "dump", run, access).CombinedOutput() // it prints its error
				fmt.Printf("  %.400s\n", bytes.TrimSpace(rows))
			}
		}
	}
}

func main() {
	orderPath := flag.String("order", "", "the `trace` of a replay of all scripts with threads")
	run := flag.String("run", "", "the `run`, in which reprise from PATH looks up the replies to overtaken requests")
	isPartial := flag.Bool("from", false, "TRACE is that of replay --from")
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: reprise edges RUN --json | checktrace [-from] [-order THREADED_TRACE] [-run RUN] TRACE")
		os.Exit(2)
	}
	verdict, err := checkFiles(flag.Arg(0), *orderPath, *run, *isPartial)
	if err != nil {
		fmt.Fprintln(os.Stderr, "checktrace:", err)
		os.Exit(2)
	}
	printVerdict(verdict, *run)
	isVacuous := verdict.OutsideCount > 0 && verdict.DirectCount+verdict.IndirectCount == 0
	if verdict.ViolationCount > 0 || isVacuous {
		os.Exit(1)
	}
}
