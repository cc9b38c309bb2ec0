// Command faultcheck checks Reprise's promises while its nodes fail; see docs/promises.md.
//
//	faultcheck local     injects seeded faults into nodes on this machine, and judges each scenario
//	faultcheck reference-server   keeps the scripts' access logs and seals the run, on a machine that stays up
//	faultcheck load      records scripts on one host
//	faultcheck judge     checks the reference server's record against each promise
//	faultcheck retention pins, combines and removes small runs as they expire, and judges them, on a host that stays up
//
// The last four are for separate machines, where the caller injects the faults. They use REPRISE_HOME.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

var errViolation = errors.New("a promise was violated")

func main() {
	subcommands := map[string]func(context.Context, *flag.FlagSet) error{
		"local": runLocal, "reference-server": runReferenceServer, "load": runLoad, "judge": runJudge, "retention": runRetention,
	}
	if len(os.Args) < 2 || subcommands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: faultcheck local|reference-server|load|judge|retention [flags]")
		os.Exit(2)
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := subcommands[os.Args[1]](ctx, flag.NewFlagSet(os.Args[1], flag.ExitOnError))
	cancel()
	if err != nil {
		fmt.Fprintln(os.Stderr, "faultcheck:", err)
		os.Exit(1)
	}
}
