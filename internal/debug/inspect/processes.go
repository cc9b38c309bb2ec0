package inspect

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"reprise/internal/model/display"
)

// ProcessSummary is one line of `ps`.
type ProcessSummary struct {
	Process string `json:"process"`
	Run     string `json:"run"`
	Host    string `json:"host"`
	Agent   string `json:"agent"`
	PID     uint32 `json:"pid"`
	// Argv is masked and not escaped.
	Argv        []string `json:"argv"`
	Recorded    bool     `json:"recorded"`
	AccessCount uint64   `json:"access_count"`
	// ExitStatus is as a shell reports it, or null if it was not observed.
	ExitStatus *int `json:"exit_status"`
	GapCount   int  `json:"gap_count"`
	// CaveatCount is not part of GapCount.
	CaveatCount int `json:"caveat_count"`

	status, gapKinds, command string
}

// SummarizeProcesses describes each process from the manifest alone.
func (e *Engine) SummarizeProcesses(processIndexes []int) []ProcessSummary {
	summaries := make([]ProcessSummary, len(processIndexes))
	for position, processIndex := range processIndexes {
		process := &e.Processes[processIndex]
		var gapKinds []string
		for _, gap := range process.Gaps {
			if kind := gap.Kind.String(); !gap.IsCaveat() && !slices.Contains(gapKinds, kind) {
				gapKinds = append(gapKinds, kind)
			}
		}
		summaries[position] = ProcessSummary{
			Process: process.Name, Run: process.Script.Run, Host: process.Script.Host, Agent: process.Script.Agent, PID: process.PID, Argv: e.Formatter.MaskArgv(process.Argv),
			Recorded: process.Recorded, AccessCount: process.AccessCount,
			ExitStatus: display.GetExitStatus(process.WaitStatus),
			GapCount:   len(process.Gaps) - process.CountCaveats(), CaveatCount: process.CountCaveats(),
			status: display.FormatWaitStatus(process.WaitStatus), gapKinds: strings.Join(gapKinds, ", "), command: e.Formatter.FormatArgv(process.Argv),
		}
	}
	return summaries
}

// WriteProcessTable writes the summaries as a table, which names their runs if there are several.
func WriteProcessTable(output io.Writer, summaries []ProcessSummary) error {
	const maxCommandLength = 160
	const runColumn = 1
	header := []string{"PROCESS", "HOST", "ACCESSES", "GAPS", "STATUS", "COMMAND"}
	hasRunColumn := slices.ContainsFunc(summaries, func(summary ProcessSummary) bool { return summary.Run != summaries[0].Run })
	if hasRunColumn {
		header = slices.Insert(header, runColumn, "RUN")
	}
	table := display.NewTable(output, header...)
	for _, summary := range summaries {
		gaps, command := "0", display.Truncate(summary.command, maxCommandLength)
		if summary.GapCount > 0 {
			gaps = fmt.Sprintf("%d (%s)", summary.GapCount, summary.gapKinds)
		}
		if summary.CaveatCount > 0 {
			gaps += ", " + display.FormatCount(summary.CaveatCount, "caveat", "caveats")
		}
		if !summary.Recorded {
			command = "[not recorded] " + command
		}
		row := []any{summary.Process, summary.Host, summary.AccessCount, gaps, summary.status, command}
		if hasRunColumn {
			row = slices.Insert(row, runColumn, any(summary.Run))
		}
		table.AddRow(row...)
	}
	return table.Flush()
}

// GetLocationWidth returns the length of the longest PROCESS:NUMBER of the processes.
func (e *Engine) GetLocationWidth(processIndexes []int) int {
	width := 0
	for _, processIndex := range processIndexes {
		width = max(width, len(e.FormatAccess(processIndex, e.Processes[processIndex].AccessCount)))
	}
	return width
}
