package explain

import (
	"context"
	"fmt"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// maxPassingStartCount is the number of passing starts with which a failure is compared. See journal/passing-starts.md.
const maxPassingStartCount = 20

// passingStarts are the starts with which one failure is compared.
type passingStarts struct {
	starts []*graph.Start
	// caveats say why there are too few.
	caveats []string
	// opened is nil if no start was opened.
	opened *inspect.PassingStarts
}

// readPassingStarts reads the passing starts of a script. An explanation does without those that cannot be read.
func (e *Explainer) readPassingStarts(ctx context.Context, script int) *passingStarts {
	if e.OpenPassingStarts == nil {
		return &passingStarts{}
	} else if e.CountScriptEvents(script) > graph.MaxQuickEventCount {
		return &passingStarts{caveats: []string{"The script is too long to be compared with passing starts."}}
	}
	e.ReportProgress("reading passing starts")
	opened, err := e.OpenPassingStarts(ctx, script, maxPassingStartCount)
	passing := &passingStarts{opened: opened}
	if err == nil {
		passing.starts, err = parallel.MapSlice(ctx, opened.Starts,
			func(ctx context.Context, start inspect.PassingStart) (*graph.Start, error) {
				name := start.Analyzer.Processes[start.ProcessIndex].Name
				if start.Run != e.Processes[script].Script.Run {
					name = "run " + start.Run
				}
				return (&graph.Reader{Analyzer: start.Analyzer}).ReadStart(ctx, name, start.ProcessIndex)
			})
	}
	if err != nil {
		passing.starts, passing.caveats = nil, []string{"Passing starts could not be read: " + e.Formatter.FormatText(err.Error()) + "."}
	} else if len(passing.starts) < contrast.MinStartCount {
		passing.caveats = []string{fmt.Sprintf("%s of this script could be compared. With %d or more, why can show which reply was unusual.",
			display.FormatCount(len(passing.starts), "passing start", "passing starts"), contrast.MinStartCount)}
	}
	return passing
}

func (p *passingStarts) closeStarts() error {
	if p.opened == nil {
		return nil
	}
	return p.opened.Close()
}
