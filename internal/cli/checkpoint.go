package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/replay"
)

func init() { registerCommand(newCheckpointCommand) }

type checkpointFlags struct {
	*inspection
	interval uint64
}

// checkpointLine is a line of `checkpoint --json`.
type checkpointLine struct {
	Process      string    `json:"process"`
	Time         time.Time `json:"time"`
	ProcessCount int       `json:"process_count"`
	StoredBytes  int64     `json:"stored_bytes"`
}

func newCheckpointCommand() *cobra.Command {
	flags := &checkpointFlags{}
	command := &cobra.Command{
		Use:     "checkpoint RUN",
		Short:   "Save points from which a long script can be replayed",
		GroupID: groupReplay,
		Long: `Checkpoint replays each script from its last checkpoint on, and saves the memory of its
processes in the stores, for 'reprise replay --from'. The running script is not involved.
Run it every few minutes for a daemon, so that its last minutes can be replayed at once.`,
		Example: "  reprise checkpoint poller\n  reprise replay poller --from 2m",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.saveCheckpoints,
	}
	flags.inspection = newInspection(command).addJSONFlag(command).addProcessFlag(command)
	command.Flags().Uint64Var(&flags.interval, "interval", replay.DefaultCheckpointInterval, "save the last checkpoint `COUNT` accesses before the end, and the earlier ones at growing intervals")
	return command
}

func (f *checkpointFlags) saveCheckpoints(command *cobra.Command, arguments []string) error {
	if f.interval == 0 || f.interval > 1<<40 {
		return newUsageError("--interval is %d, expected a number of accesses from 1 to 2^40", f.interval)
	}
	ctx, stop := newInterruptContext(command)
	defer stop()
	return visitSelection(ctx, arguments[0], f.processPatterns, func(opened *recording.Recording, selected []int) error {
		return f.saveSelection(ctx, command, opened, selected)
	})
}

func (f *checkpointFlags) saveSelection(ctx context.Context, command *cobra.Command, opened *recording.Recording, selected []int) error {
	progress.Clear()
	processes, savedCount := opened.ListProcesses(), 0
	checkpointer := replay.Checkpointer{Log: opened, Store: opened, Verifier: describeVerifier("reprise checkpoint")}
	checkpointer.Report = func(saved replay.SavedCheckpoint) error {
		root := &processes[saved.Script]
		line := checkpointLine{root.Name, access.NewClock(opened, root.Script).GetWallTime(saved.Time), saved.ProcessCount, saved.Size}
		if savedCount++; f.isJSON {
			return display.WriteJSONLines(command.OutOrStdout(), line)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "%s at %s: %s, %d bytes\n", display.Escape(line.Process), line.Time.Format(time.RFC3339Nano),
			display.FormatCount(line.ProcessCount, "process", "processes"), line.StoredBytes)
		return err
	}
	err := checkpointer.SaveCheckpoints(ctx, replay.ExpandSelection(processes, selected), f.interval)
	if err == nil && savedCount == 0 {
		_, err = fmt.Fprintf(command.ErrOrStderr(), "reprise: nothing was saved, since no script has run on for %d accesses after its last checkpoint\n", 2*f.interval)
	}
	return err
}

// describeVerifier returns the name that a checkpoint gives for its replay by role on this host.
func describeVerifier(role string) string {
	host, _ := os.Hostname() // it cannot fail on Linux
	return role + " on " + host
}
