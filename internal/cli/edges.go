package cli

import (
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/causal"
	"reprise/internal/config"
	"reprise/internal/debugger"
	"reprise/internal/display"
	"reprise/internal/event"
	"reprise/internal/infer"
	"reprise/internal/recording"
	"reprise/internal/replay/report"
)

func init() { registerCommand(newEdgesCommand) }

// edgeLine is one line of `edges --json`.
type edgeLine struct {
	From       string `json:"from"`
	To         string `json:"to"`
	Origin     string `json:"origin"`
	Rule       string `json:"rule"`
	Confidence string `json:"confidence"`
	Channel    string `json:"channel"`
	Key        string `json:"key"`
	Rejected   bool   `json:"rejected"`
	Evidence   string `json:"evidence"`
	// Gate and GatePhase are the event that replay holds until From is entered.
	Gate      string     `json:"gate,omitempty"`
	GatePhase string     `json:"gate_phase,omitempty"`
	Cycle     []edgeLine `json:"cycle,omitempty"`
}

// edgeFilter holds the flags that select edges.
type edgeFilter struct {
	isInferredOnly, isRejectedOnly bool
	key                            string
}

func newEdgesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "edges RUN",
		Short: "List the recorded and inferred orderings between processes",
		Long: `List the recorded and inferred orderings between processes.

A recorded edge means that FROM was entered before TO returned. An inferred edge names
the accesses that sent two requests to a hidden component, and means that FROM took
effect first. A rejected edge would have closed a cycle, and replay does not enforce it.`,
		Example: "  reprise edges nightly --inferred --key vlans\n  reprise edges nightly --rejected --json",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	var filter edgeFilter
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	command.Flags().BoolVar(&filter.isInferredOnly, "inferred", false, "list only inferred edges")
	command.Flags().BoolVar(&filter.isRejectedOnly, "rejected", false, "list only rejected edges")
	command.Flags().StringVar(&filter.key, "key", "", "list only the edges of `KEY`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *debugger.Analyzer) error {
			edges := analyzer.ReadEdges(command.Context(), filter.newPredicate(run))
			if flags.isJSON {
				return writeEdgeJSON(run, edges)
			}
			return writeEdgeTable(run, edges)
		})
	}
	return command
}

// newPredicate accepts the edges that pass the filter and have an end in a selected process.
func (f *edgeFilter) newPredicate(run *inspectedRun) func(*causal.Edge) bool {
	isSelected, fieldPrefix := make([]bool, len(run.ListProcesses())), f.key+"["
	for _, process := range run.selected {
		isSelected[process] = true
	}
	return func(edge *causal.Edge) bool {
		return (edge.From.Process != edge.To.Process || edge.IsRejected) && (isSelected[edge.From.Process] || isSelected[edge.To.Process]) &&
			(!f.isInferredOnly || edge.IsInferred()) && (!f.isRejectedOnly || edge.IsRejected) &&
			(f.key == "" || edge.Key == f.key || strings.HasPrefix(edge.Key, fieldPrefix))
	}
}

func newEdgeLine(edge *causal.Edge, processes []event.Process) edgeLine {
	line := edgeLine{
		From: edge.From.Format(processes), To: edge.To.Format(processes), Origin: edge.GetOrigin(), Rule: edge.Rule.String(),
		Confidence: edge.Confidence.String(), Channel: edge.Channel, Key: edge.Key, Rejected: edge.IsRejected, Evidence: edge.Evidence.String(),
	}
	if edge.GateAccess != 0 {
		line.Gate, line.GatePhase = causal.AccessID{Process: edge.To.Process, Number: edge.GateAccess}.Format(processes), edge.GatePhase.String()
	}
	for _, member := range edge.Cycle {
		line.Cycle = append(line.Cycle, newEdgeLine(&member, processes))
	}
	return line
}

func writeEdgeJSON(run *inspectedRun, edges iter.Seq2[causal.Edge, error]) error {
	return run.writeJSONLines(func(write func(any) error) error {
		for edge, err := range edges {
			if err == nil {
				err = write(newEdgeLine(&edge, run.ListProcesses()))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func writeEdgeTable(run *inspectedRun, edges iter.Seq2[causal.Edge, error]) error {
	table := display.NewTable(run.output, "FROM", "TO", "ORIGIN", "RULE", "CONFIDENCE", "CHANNEL", "KEY", "EVIDENCE")
	for edge, err := range edges {
		if err != nil {
			return err
		}
		line := newEdgeLine(&edge, run.ListProcesses())
		if line.Rejected {
			var members []string
			for _, member := range line.Cycle {
				members = append(members, fmt.Sprintf("%s -> %s (%s)", member.From, member.To, member.Confidence))
			}
			line.Evidence = "REJECTED, closes the cycle " + strings.Join(members, ", ")
		}
		table.AddRow(line.From, line.To, line.Origin, line.Rule, line.Confidence, line.Channel, run.Formatter.FormatText(line.Key), line.Evidence)
	}
	return table.Flush()
}

func loadInferenceConfig() (infer.Config, error) {
	home, err := config.FindHome()
	if err != nil {
		return infer.Config{}, err
	}
	return infer.LoadConfig(filepath.Join(home, infer.ConfigFileName))
}

func newIndexOptions(opened *recording.Recording) (options causal.Options, err error) {
	if options.Config, err = loadInferenceConfig(); err == nil {
		options.CacheDirectory, err = opened.GetCacheDirectory()
	}
	options.Runs = opened.Runs
	return options, err
}

// openIndex loads, fetches or builds the causal index of a recording, with the inference
// configuration of the home directory. The caller closes the result.
func openIndex(ctx context.Context, opened *recording.Recording) (*causal.Index, error) {
	options, err := newIndexOptions(opened)
	if err != nil {
		return nil, err
	}
	progress := report.StartProgress(os.Stderr)
	defer progress.Clear()
	options.OnStage, options.OpenPublished = progress.ShowStage, opened.OpenPublishedFile
	return causal.Open(ctx, opened, options)
}
