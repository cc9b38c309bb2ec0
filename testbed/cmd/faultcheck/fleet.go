package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"strings"
	"time"

	"reprise/testbed/faultcheck"
)

// launchGracePeriod keeps the reference server listening for scripts that were launched just before the end.
const launchGracePeriod = 3 * time.Second

// parseReaderFlags adds the flags that all these subcommands share, and parses the command line.
func parseReaderFlags(flags *flag.FlagSet) (reader faultcheck.Reader, err error) {
	flags.StringVar(&reader.Client.Binary, "reprise", "bin/reprise", "the binary to check")
	flags.StringVar(&reader.Run, "run", "faultcheck", "the run name")
	flags.StringVar(&reader.Directory, "directory", "faultcheck", "directory for the access logs, or for the compiled programs")
	storeNames := flags.String("stores", "store1,store2,store3", "the store names")
	err = flags.Parse(os.Args[2:])
	reader.Client.Home, reader.StoreNames = os.Getenv("REPRISE_HOME"), strings.Split(*storeNames, ",")
	return reader, errors.Join(err, os.MkdirAll(reader.Directory, 0o700))
}

func runReferenceServer(ctx context.Context, flags *flag.FlagSet) error {
	address := flags.String("listen", "127.0.0.1:7500", "address for the scripts")
	duration := flags.Duration("duration", time.Minute, "duration of the run")
	interval := flags.Duration("seal-interval", 3*time.Second, "pause between snapshots")
	reader, err := parseReaderFlags(flags)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	referenceServer, err := faultcheck.StartReferenceServer(ctx, faultcheck.ReferenceServerOptions{Address: *address, Directory: reader.Directory, DrainTimeout: 15 * time.Second})
	if err != nil {
		return err
	}
	err = reader.Observe(ctx, *interval)
	cancel()
	time.Sleep(launchGracePeriod)
	return errors.Join(err, referenceServer.Close())
}

func runLoad(ctx context.Context, flags *flag.FlagSet) error {
	var load faultcheck.Load
	load.RegisterFlags(flags)
	flags.StringVar(&load.Host, "host", "host", "prefix of the script names, without a dot")
	address := flags.String("reference-server", "127.0.0.1:7500", "address of the reference server")
	reader, err := parseReaderFlags(flags)
	if err != nil {
		return err
	}
	programDirectory, err := faultcheck.BuildPrograms(ctx, reader.Directory)
	if err != nil {
		return err
	}
	return load.Run(ctx, reader.Client, reader.Run, programDirectory, *address)
}

func runJudge(ctx context.Context, flags *flag.FlagSet) error {
	expectation := faultcheck.Expectation{LostHosts: map[string]time.Duration{}}
	flags.DurationVar(&expectation.AdmissionTimeout, "admission-timeout", 2*time.Second, "the agents' setting")
	flags.Func("permit", "a `kind` of gap that the faults permit; repeatable", func(kind string) error {
		expectation.PermittedGaps = append(expectation.PermittedGaps, kind)
		return nil
	})
	flags.Func("lost-host", "`HOST=DURATION`: a destroyed host and the longest tail that it may lose; repeatable", func(value string) (err error) {
		host, duration, _ := strings.Cut(value, "=")
		expectation.LostHosts[host], err = time.ParseDuration(duration)
		return err
	})
	workers := flags.String("workers", "", "`ADDRESS,...` of workers on which to repeat the replay")
	reader, err := parseReaderFlags(flags)
	if err != nil {
		return err
	}
	reader.Workers = *workers
	return printVerdict(reader.Judge(ctx, expectation))
}

func runRetention(ctx context.Context, flags *flag.FlagSet) error {
	duration := flags.Duration("duration", time.Minute, "duration of the load; the faults must end earlier")
	adminHome := flags.String("admin", "", "absolute path of an administrator's home")
	var runs faultcheck.SmallRuns
	flags.BoolVar(&runs.IsExpiring, "expiring", true, "store.retention is 3s; if false, it outlasts the check and no run may expire")
	flags.BoolVar(&runs.IsPython, "python", false, "record Python scripts instead of shell scripts")
	reader, err := parseReaderFlags(flags)
	if err != nil {
		return err
	}
	host := reader.Client
	reader.Client.Home = *adminHome
	return printVerdict(reader.CheckRetention(ctx, host, runs, *duration))
}

func printVerdict(verdict *faultcheck.Verdict, err error) error {
	if err != nil {
		return err
	}
	verdict.Print(os.Stdout)
	if len(verdict.Violations) > 0 {
		return errViolation
	}
	return nil
}
