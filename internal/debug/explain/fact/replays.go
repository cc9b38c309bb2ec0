package fact

import (
	"bytes"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// Change is one input that a replay replaced.
type Change struct {
	// Request is nil for a connect.
	Request *graph.Request
	// Start is the access from which the replay left the recording.
	Start causal.AccessID
	counterfactual.Changes
	// Donor is the passing start whose reply was used, or nil. IsAdapted means that names or identifiers in that reply were replaced.
	Donor     *graph.Start
	IsAdapted bool
}

// NewReplay states the changes of a replay, and how the process with the index processIndex then ended.
// It is made only after a replay without changes has ended as recorded.
func NewReplay(g *graph.Investigation, changes []Change, processIndex int, result *counterfactual.Result) *Fact {
	return newFact(SourceReplay, func() string {
		texts := make([]string, len(changes))
		for index, change := range changes {
			texts[index] = describeChange(g.Reader, change) + " at " + g.FormatAccess(change.Start.Process, change.Start.Number)
		}
		return fmt.Sprintf("Replayed with %s, %s %s", strings.Join(texts, " and "), g.GetProcessName(processIndex),
			describeResult(&g.Processes[processIndex], result, g.Failure.Output))
	})
}

// describeResult takes a nil result if no change reached the process. output is the message of the failure.
func describeResult(process *event.Process, result *counterfactual.Result, output []string) string {
	switch {
	case result == nil:
		return "gets no other input"
	case !result.HasExited:
		return "does not reach its recorded end, and the replay stops since " + display.Escape(result.StopReason)
	case result.ExitCode == unix.WaitStatus(process.WaitStatus).ExitStatus():
		lines := strings.Split(strings.TrimSpace(string(result.Stderr)), "\n")
		name, _, _ := strings.Cut(lines[len(lines)-1], ": ")
		if strings.HasSuffix(name, "Error") && !strings.Contains(name, " ") && !strings.Contains(strings.Join(output, "\n"), name) {
			return fmt.Sprintf("ends with %s in place of the recorded error", display.Escape(name))
		}
		return fmt.Sprintf("still exits with %d", result.ExitCode)
	default:
		return fmt.Sprintf("exits with %d", result.ExitCode)
	}
}

func describeChange(r *graph.Reader, change Change) string {
	switch {
	case change.IsAdapted:
		return "an adaptation of the result that " + display.Escape(change.Donor.Name) + " had"
	case change.Donor != nil:
		return "the result that " + display.Escape(change.Donor.Name) + " had"
	case len(change.Streams) > 0:
		return describeReplacement(r, change.Request, change.Streams[0].Old, change.Streams[0].New)
	case len(change.Files) == 0:
		return "a success in place of the error"
	case change.Files[0].IsAbsent:
		return r.Formatter.FormatText(change.Files[0].Path) + " absent"
	case change.Request.Operations[0].Value.State != protocol.StateKnown:
		return r.Formatter.FormatText(change.Files[0].Path) + " present"
	default:
		return describeReplacement(r, change.Request, change.Request.Received, change.Files[0].Content)
	}
}

// describeReplacement quotes the words in which two replies differ.
func describeReplacement(r *graph.Reader, subject *graph.Request, recorded, changed []byte) string {
	if subject.HasSecret() || !bytes.Equal(r.Formatter.MaskBytes(recorded), recorded) { // a changed secret is no longer recognized
		return "another reply"
	}
	format := reply.FindFormat(subject.ProtocolName)
	if subject.IsRefused() && !subject.IsOpaque || !subject.HasReply() {
		return "the reply " + quoteContent(r, subject, changed)
	}
	old, replacement := trimCommonWords(format.JoinValues(recorded), r.Formatter.MaskBytes(format.JoinValues(changed)))
	return quoteContent(r, subject, replacement) + " in place of " + quoteContent(r, subject, old)
}

// trimCommonWords removes the words with which two long texts both begin or end.
func trimCommonWords(first, second []byte) (firstRest, secondRest []byte) {
	const maxWholeSize = 40
	if max(len(first), len(second)) <= maxWholeSize {
		return first, second
	}
	prefixSize, suffixSize, limit := 0, 0, min(len(first), len(second))
	for index := 0; index < limit && first[index] == second[index]; index++ {
		if !graph.IsWordByte(first[index]) {
			prefixSize = index + 1
		}
	}
	for size := 1; prefixSize+size <= limit && first[len(first)-size] == second[len(second)-size]; size++ {
		if !graph.IsWordByte(first[len(first)-size]) {
			suffixSize = size
		}
	}
	return first[prefixSize : len(first)-suffixSize], second[prefixSize : len(second)-suffixSize]
}

// NewUnusedRead states a replay in which read returned the value of write, and its process did nothing else because of that.
func NewUnusedRead(g *graph.Graph, read, write *graph.Request) *Fact {
	return newFact(SourceReplay, func() string {
		return fmt.Sprintf("Replayed with the value of %s at %s, the other requests of this conflict stay the same",
			g.FormatAccess(write.ID.Process, write.Access), g.FormatAccess(read.ID.Process, read.Access))
	})
}
