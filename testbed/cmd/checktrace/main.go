// Command checktrace checks a `replay --trace` file of any size against `edges --json`:
//
//	reprise edges RUN --json | checktrace [-from] [-order THREADED_TRACE] [-run RUN] TRACE
//
// THREADED_TRACE is that of a replay of all scripts with threads. Package tracecheck says what is checked.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"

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
	fmt.Printf("%+v\n", verdict)
	isVacuous := verdict.OutsideCount > 0 && verdict.DirectCount+verdict.IndirectCount == 0
	if verdict.ViolationCount > 0 || isVacuous {
		os.Exit(1)
	}
}
