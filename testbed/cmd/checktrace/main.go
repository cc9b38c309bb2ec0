// Command checktrace checks a `replay --trace` file of any size against `edges --json`:
//
//	reprise edges RUN --json | checktrace TRACE
//
// Package tracecheck says what is checked.
package main

import (
	"fmt"
	"os"

	"reprise/testbed/tracecheck"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: reprise edges RUN --json | checktrace TRACE")
		os.Exit(2)
	}
	trace, err := os.Open(os.Args[1])
	var verdict tracecheck.Verdict
	if err == nil {
		verdict, err = tracecheck.CheckTrace(trace, os.Stdin)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "checktrace:", err)
		os.Exit(2)
	}
	fmt.Printf("%+v\n", verdict)
	if verdict.ViolationCount > 0 {
		os.Exit(1)
	}
}
