// Command checktrace checks a `replay --trace` file of any size against `edges --json`:
//
//	reprise edges RUN --json | checktrace [-order THREADED_TRACE] TRACE
//
// THREADED_TRACE is that of a replay of all scripts with threads. Package tracecheck says what is checked.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"

	"reprise/testbed/tracecheck"
)

func checkFiles(tracePath, orderPath string) (tracecheck.Verdict, error) {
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
	return tracecheck.CheckTrace(trace, os.Stdin, orderTraces...)
}

func main() {
	orderPath := flag.String("order", "", "the `trace` of a replay of all scripts with threads")
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: reprise edges RUN --json | checktrace [-order THREADED_TRACE] TRACE")
		os.Exit(2)
	}
	verdict, err := checkFiles(flag.Arg(0), *orderPath)
	if err != nil {
		fmt.Fprintln(os.Stderr, "checktrace:", err)
		os.Exit(2)
	}
	fmt.Printf("%+v\n", verdict)
	if verdict.ViolationCount > 0 {
		os.Exit(1)
	}
}
