package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"reprise/testbed/faultcheck"
)

func runLocal(ctx context.Context, flags *flag.FlagSet) (err error) {
	var trial faultcheck.Trial
	trial.Load.RegisterFlags(flags)
	flags.StringVar(&trial.Binary, "reprise", "bin/reprise", "the binary to check")
	flags.StringVar(&trial.OldBinary, "old-reprise", "", "the binary of an earlier release, without which the upgrade scenarios are left out")
	flags.BoolVar(&trial.IsPython, "python", false, "make the small runs Python scripts instead of shell scripts")
	flags.Uint64Var(&trial.Seed, "seed", 1, "determines the order and the durations of the faults")
	flags.DurationVar(&trial.FaultDuration, "fault-duration", 2*time.Second, "longest duration of a fault")
	flags.DurationVar(&trial.AdmissionTimeout, "admission-timeout", time.Second, "the agent's setting")
	flags.IntVar(&trial.FaultCount, "faults", 0, "number of faults in each scenario; 0 injects each once")
	flags.BoolVar(&trial.IsTimingJudged, "timing", true, "check the delays and the length of a lost tail")
	if err := flags.Parse(os.Args[2:]); err != nil {
		return err
	}
	if trial.Binary, err = filepath.Abs(trial.Binary); err != nil {
		return err
	}
	scenarios := slices.DeleteFunc(slices.Clone(faultcheck.Scenarios), func(scenario faultcheck.Scenario) bool {
		return scenario.IsUpgrade && trial.OldBinary == ""
	})
	if flags.NArg() > 0 {
		scenarios = nil
		for _, name := range flags.Args() {
			scenario, exists := faultcheck.FindScenario(name)
			if !exists {
				return fmt.Errorf("unknown scenario %q", name)
			}
			scenarios = append(scenarios, scenario)
		}
	}
	for _, scenario := range scenarios {
		if scenarioError := runScenario(ctx, trial, scenario); scenarioError != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", scenario.Name, scenarioError))
		}
	}
	return err
}

// runScenario keeps the homes, logs and access logs of a scenario that fails.
func runScenario(ctx context.Context, trial faultcheck.Trial, scenario faultcheck.Scenario) (err error) {
	if trial.Directory, err = os.MkdirTemp("", "faultcheck-"); err != nil {
		return err
	}
	var faultLog bytes.Buffer
	trial.Log = &faultLog
	verdict, err := trial.Run(ctx, scenario)
	fmt.Printf("%s, seed %d, %d faults\n", scenario.Name, trial.Seed, bytes.Count(faultLog.Bytes(), []byte("\n")))
	if verdict != nil {
		verdict.Print(os.Stdout)
		if len(verdict.Violations) > 0 {
			err = errors.Join(err, errViolation)
		}
	}
	if err != nil {
		fmt.Printf("  evidence is in %s\n", trial.Directory)
		return errors.Join(err, os.WriteFile(filepath.Join(trial.Directory, "faults.log"), faultLog.Bytes(), 0o600))
	}
	return os.RemoveAll(trial.Directory)
}
