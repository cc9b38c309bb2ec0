package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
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
	// Assumptions name what would let a proven or likely edge be wrong.
	Assumptions   []string `json:"assumptions"`
	IsTimeOrdered bool     `json:"time_ordered"`
	// Gate and GatePhase are the event that replay holds until From is entered.
	Gate      string     `json:"gate,omitempty"`
	GatePhase string     `json:"gate_phase,omitempty"`
	Cycle     []edgeLine `json:"cycle,omitempty"`
	// FromPeriod, ToPeriod and SpansBoundary are the results of causal.EdgeLocator.
	FromPeriod    int  `json:"from_period,omitempty"`
	ToPeriod      int  `json:"to_period,omitempty"`
	SpansBoundary bool `json:"spans_boundary,omitempty"`
}

func newEdgesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "edges RUN",
		Short: "List the recorded and inferred orderings between processes",
		Long: `List the recorded and inferred orderings between processes.

A recorded edge means that FROM was entered before TO returned. An inferred edge names
the accesses that sent two requests to a hidden component, and means that FROM took
effect first. A rejected edge would have closed a cycle or marks a stale read, and replay
need not follow it.`,
		Example: "  reprise edges nightly --inferred --key vlans\n  reprise edges nightly --rejected --json",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	var options inspect.EdgeOptions
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	command.Flags().BoolVar(&options.IsInferredOnly, "inferred", false, "list only inferred edges")
	command.Flags().BoolVar(&options.IsRejectedOnly, "rejected", false, "list only rejected edges")
	command.Flags().StringVar(&options.Key, "key", "", "list only the edges of `KEY` (a glob)")
	from := command.Flags().String("from", "", "in a long run, omit the periods before that of `PROCESS:NUMBER`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			if options.Processes = run.selected; *from != "" {
				processIndex, access, err := parseAccess(run.opened, *from)
				if err != nil {
					return err
				}
				options.FirstPeriod, _ = analyzer.Index.LocateEntry(causal.AccessID{Process: processIndex, Number: access})
			}
			visitLines := func(visit func(edgeLine) error) error {
				locator := analyzer.Index.NewEdgeLocator()
				return analyzer.VisitEdges(command.Context(), options, func(edge causal.Edge) (err error) {
					edge.Key = run.Formatter.MaskText(edge.Key)
					line := newEdgeLine(&edge, run.Processes)
					line.FromPeriod = locator.LocateEntry(edge.From)
					if line.ToPeriod, line.SpansBoundary, err = locator.LocateEdge(&edge); err != nil {
						return err
					}
					return visit(line)
				})
			}
			if flags.isJSON {
				return run.writeJSONLines(func(write func(any) error) error {
					return visitLines(func(line edgeLine) error { return write(line) })
				})
			}
			table := display.NewTable(run.output, "FROM", "TO", "ORIGIN", "RULE", "CONFIDENCE", "CHANNEL", "KEY", "EVIDENCE")
			err := visitLines(func(line edgeLine) error {
				table.AddRow(line.From, line.To, line.Origin, line.Rule, line.Confidence, line.Channel, display.Escape(line.Key), line.formatEvidence())
				return nil
			})
			return errors.Join(err, table.Flush())
		})
	}
	return command
}

func newEdgeLine(edge *causal.Edge, processes []event.Process) edgeLine {
	line := edgeLine{
		From: edge.From.Format(processes), To: edge.To.Format(processes), Origin: edge.GetOrigin(), Rule: edge.Rule.String(),
		Confidence: edge.Confidence.String(), Channel: edge.Channel, Key: edge.Key, Rejected: edge.IsRejected, Evidence: edge.Evidence.String(),
		Assumptions: edge.Evidence.Assumptions.ListNames(), IsTimeOrdered: edge.IsTimeOrdered,
	}
	if edge.GateAccess != 0 {
		line.Gate, line.GatePhase = causal.AccessID{Process: edge.To.Process, Number: edge.GateAccess}.Format(processes), edge.GatePhase.String()
	}
	for _, member := range edge.Cycle {
		line.Cycle = append(line.Cycle, newEdgeLine(&member, processes))
	}
	return line
}

// formatEvidence lists the cycle in place of the evidence of a rejected edge.
func (l *edgeLine) formatEvidence() string {
	if !l.Rejected {
		return l.Evidence
	} else if len(l.Cycle) == 0 {
		return "NOT ENFORCED, " + l.Evidence
	}
	var members []string
	for _, member := range l.Cycle {
		members = append(members, fmt.Sprintf("%s -> %s (%s)", member.From, member.To, member.Confidence))
	}
	return "REJECTED, closes the cycle " + strings.Join(members, ", ")
}
