// Command load records one execution of the load generator in a running cluster, and keeps
// each script's output, so that later replays can be compared with it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
)

type options struct {
	workload             loadgen.Workload
	client               driver.Client
	run, outputDirectory string
}

func main() {
	var options options
	options.workload.RegisterFlags(flag.CommandLine)
	flag.StringVar(&options.client.Binary, "reprise", "bin/reprise", "`path` of the reprise binary")
	flag.StringVar(&options.client.Home, "home", os.Getenv("REPRISE_HOME"), "REPRISE_HOME `directory` of a running cluster")
	flag.StringVar(&options.run, "run", "load", "`name` of the run")
	flag.StringVar(&options.outputDirectory, "output-directory", "recorded", "`directory` for NAME.stdout and NAME.stderr of each script")
	flag.Parse()
	if err := recordLoad(options); err != nil {
		fmt.Fprintln(os.Stderr, "load:", err)
		os.Exit(1)
	}
}

func recordLoad(options options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	generator, err := loadgen.Build(ctx, options.workload)
	if err != nil {
		return err
	}
	defer generator.Close()
	result, err := generator.Run(ctx, func(name string, script driver.Command) driver.Command {
		return options.client.NewRecordCommand(options.run, name, script)
	})
	if err != nil {
		return err
	}
	err = os.MkdirAll(options.outputDirectory, 0o777)
	for index, script := range result.Scripts {
		path := filepath.Join(options.outputDirectory, loadgen.GetScriptName(index))
		err = errors.Join(err, os.WriteFile(path+".stdout", []byte(script.Stdout), 0o666), os.WriteFile(path+".stderr", []byte(script.Stderr), 0o666))
	}
	if err != nil {
		return err
	}
	recording, err := options.client.Seal(ctx, options.run)
	if err != nil {
		return err
	}
	fmt.Printf("%d accesses in %v, %d bytes stored, %d gaps\n", recording.AccessCount, result.EndTime.Sub(result.StartTime), recording.StoredBytes, recording.GapCount)
	return nil
}
