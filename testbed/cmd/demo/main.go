// Command demo runs the lost-update example under `reprise record` until its race
// fails, stops the database, and explains and replays the failure.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"reprise/testbed/driver"
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
)

// maxRunCount is far above the expected count: about one run in four fails.
const maxRunCount = 200

func main() {
	binary := flag.String("reprise", "bin/reprise", "`path` of the reprise binary")
	example := flag.String("example", "examples/lost_update", "`directory` of the lost-update example")
	exportPath := flag.String("export", "build/demo.reprise", "`file` that receives the failed run")
	flag.Parse()
	if err := runDemo(*binary, *example, *exportPath); err != nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

type demo struct {
	client driver.Client
	run    string // name of the failed run
	failed driver.ExampleRun
}

func runDemo(binary, example, exportPath string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	startTime := time.Now()

	printStep(1, "Start three log stores and an agent")
	printCommand("cluster", "up")
	client, err := driver.StartCluster(ctx, binary)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()

	demo := demo{client: client}
	if err := demo.recordUntilFailure(ctx, example); err != nil {
		return err
	}
	if err := demo.explainFailure(ctx); err != nil {
		return err
	}
	if err := demo.replayFailure(ctx); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(exportPath), 0o755); err != nil {
		return err
	}
	if _, err := client.NewCommand("export", demo.run, "-o", exportPath).RunSuccessfully(ctx); err != nil {
		return err
	}
	fmt.Printf("\nThe demo took %.1f s. To examine the failed run yourself:\n\n", time.Since(startTime).Seconds())
	fmt.Printf("   %[1]s cluster up\n   %[1]s import %[2]s\n   %[1]s why %[3]s     # or: debug, view, races, dump\n", binary, exportPath, demo.run)
	return nil
}

func (d *demo) recordUntilFailure(ctx context.Context, example string) (err error) {
	printStep(2, "Record the scripts until their race fails")
	printText("Two allocators each add a VLAN to one table in a database that is not recorded.\nThe rollout script then audits the table. Each script starts as:")
	printCommand("record", "--run", "RUN", "--name", "NAME", "--", "python3", "SCRIPT.py", "...")
	store, err := kvstore.Start(stub.Config{Seed: uint64(time.Now().UnixNano()), MaxDelay: time.Millisecond})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	for runNumber := 1; runNumber <= maxRunCount; runNumber++ {
		d.run = fmt.Sprintf("rollout-%d", runNumber)
		environment := append(d.client.GetExampleEnvironment(d.run), "STORE="+store.GetAddress(), fmt.Sprintf("CHANGE=CHG%d", 1000+runNumber))
		if d.failed, err = driver.RunExample(ctx, example, environment); err != nil {
			return err
		}
		rollout := d.failed.Scripts["rollout"]
		printText(d.run + "  " + rollout.Stdout + rollout.Stderr)
		if d.failed.HasFailed {
			return nil
		}
	}
	return fmt.Errorf("none of %d runs failed", maxRunCount)
}

func (d *demo) replayFailure(ctx context.Context) error {
	printStep(4, "Replay the failure, with the database stopped")
	printCommand("replay", d.run)
	replay, err := d.client.Replay(ctx, d.run, filepath.Join(d.client.Home, "demo-output"))
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(d.failed.Scripts)) {
		if err := replay.CheckScript(name, d.failed.Scripts[name]); err != nil {
			return err
		}
		replayed, err := replay.ReadScriptResult(name)
		if err != nil {
			return err
		}
		printText(fmt.Sprintf("%-11s  exit %d  %s%s", name, replayed.ExitStatus, replayed.Stdout, replayed.Stderr))
	}
	fmt.Println()
	printText(fmt.Sprintf("Reproduced in %.2f s, with %d recorded and %d inferred edges enforced.\nEvery script's output and exit status are identical to the failed run's.",
		replay.Duration.Seconds(), replay.Report.RecordedEdgeCount, replay.Report.InferredEdgeCount))
	return nil
}
