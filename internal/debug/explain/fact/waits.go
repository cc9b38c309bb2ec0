package fact

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// NewWait states a blocked call or a series of equal requests, as in "a waited 2s for a reply from 10.0.0.9:6379 to GET k".
func NewWait(g *graph.Graph, waited *graph.Wait) *Fact {
	return newFact(SourceCall, func() string { return formatWaiter(g, waited) + " " + describeWait(g, waited) })
}

// NewConcurrentWait is NewWait for a wait that overlaps the one of an earlier fact.
func NewConcurrentWait(g *graph.Graph, waited *graph.Wait) *Fact {
	return newFact(SourceCall, func() string { return "Meanwhile " + NewWait(g, waited).String() })
}

func formatWaiter(g *graph.Graph, waited *graph.Wait) string {
	switch {
	case waited.Thread != 0:
		return fmt.Sprintf("%s (thread %d)", g.GetProcessName(waited.Process), waited.Thread)
	case waited.AttemptCount > 1:
		return g.GetProcessName(g.GetScriptIndex(waited.Process)) // a shell makes each attempt in another child
	case waited.Request == nil && g.GetScriptIndex(waited.Process) != waited.Process:
		return g.DescribeProcess(waited.Process)
	default:
		return g.GetProcessName(waited.Process)
	}
}

func describeWait(g *graph.Graph, waited *graph.Wait) string {
	duration := g.DescribeDuration(waited.Start, waited.End)
	switch sent := waited.Request; {
	case sent != nil && sent.IsFile && waited.AttemptCount > 1:
		return fmt.Sprintf("called %s at least %d times in %s", sent.Summary, waited.AttemptCount, duration)
	case sent != nil && waited.AttemptCount > 1:
		return fmt.Sprintf("made at least %d requests like this one to %s in %s: %s", waited.AttemptCount, display.Escape(sent.Channel),
			duration, g.FormatRequest(sent))
	case sent != nil:
		return describeRequestWait(g, waited)
	case waited.Awaited != nil:
		return "waited " + duration + " " + describeDescriptor(g, waited.Awaited)
	}
	switch record := waited.Block.Record; waited.Block.Kind {
	case inspect.BlockOnFileLock:
		return fmt.Sprintf("waited %s for the lock of %s", duration, g.Formatter.FormatText(record.Description.Path))
	case inspect.BlockOnThread:
		return "waited " + duration + " for a lock, a queue or a thread of its own process"
	case inspect.BlockWithoutCall:
		return "made no recorded call for " + duration
	case inspect.BlockInSleep:
		return "slept for " + duration
	case inspect.BlockOnChild:
		if child := g.FindSourceProcess(waited, waited.GetMiddle()); child >= 0 {
			return fmt.Sprintf("waited %s while its child %s ran", duration, g.DescribeProcess(child))
		}
	}
	if waited.Block.CallCount > 1 {
		duration += " in several calls, the last time"
	}
	return fmt.Sprintf("waited %s in %s", duration, g.FormatRecord(waited.Block.Record))
}

func describeRequestWait(g *graph.Graph, waited *graph.Wait) string {
	sent := waited.Request
	duration, peer := g.DescribeDuration(waited.Start, waited.End), display.Escape(sent.Channel)
	switch {
	case sent.IsFile:
		return fmt.Sprintf("waited %s in %s", duration, sent.Summary)
	case waited.Awaited != nil && waited.Awaited.IsOutput:
		return fmt.Sprintf("waited %s to send %s to %s", duration, g.FormatSent(sent), peer)
	case waited.IsIdle:
		return fmt.Sprintf("waited %s for more input from %s after %s%s", g.DescribeDuration(sent.GetEndTime(), waited.End), peer,
			g.FormatSent(sent), describeLastOutput(g, sent.Received, sent.HasSecret()))
	case sent.HasReply() && waited.Block == nil && !sent.ReplyTime.After(waited.End):
		return fmt.Sprintf("waited %s at %s: %s", duration, peer, g.FormatRequest(sent))
	case sent.IsOpaque: // nothing shows that a reply was due
		return fmt.Sprintf("waited %s for input from %s after %s", duration, peer, g.FormatSent(sent))
	default:
		return fmt.Sprintf("waited %s for a reply from %s to %s", duration, peer, sent.Text.Sent)
	}
}

func describeDescriptor(g *graph.Graph, awaited *inspect.Awaited) string {
	description, peer := awaited.Description, display.Escape(awaited.Peer.String())
	name := cmp.Or(peer, g.Formatter.FormatText(description.Path), "a pipe")
	if description.Stream == descriptor.Stdin {
		name = "its standard input"
	} else if description.IsTerminalMaster {
		name = "a pseudoterminal"
	}
	switch {
	case awaited.IsConnecting:
		return "to connect to " + peer
	case awaited.IsOutput:
		return "to write to " + name
	case description.IsSocket() && !description.IsPair && peer == "":
		return "for a client on " + display.Escape(description.Local.String())
	default:
		return "for input from " + name + describeLastOutput(g, awaited.LastPayload, false)
	}
}

// describeLastOutput quotes the last line of what had arrived, which is where a pager or a question shows.
func describeLastOutput(g *graph.Graph, received []byte, hasSecret bool) string {
	const maxLineLength = 100
	line := bytes.TrimSpace(g.Formatter.MaskBytes(received))
	line = bytes.TrimSpace(line[max(bytes.LastIndexAny(line, "\r\n")+1, len(line)-maxLineLength):])
	if hasSecret || len(line) == 0 || !inspect.IsText(line) {
		return ""
	}
	return "; the last line received was " + display.Quote(line, maxLineLength)
}

// NewOtherEnd states that a process had the opposite end of a pipe or a terminal open.
func NewOtherEnd(g *graph.Graph, end *inspect.Handle) *Fact {
	return newFact(SourceCall, func() string { return g.DescribeProcess(end.Process) + " had the other end open" })
}

// NewListener states when a recorded process listened on the address of a connect at instant.
func NewListener(g *graph.Graph, listener *inspect.Handle, instant time.Time) *Fact {
	return newFact(SourceCall, func() string {
		switch name, start := g.GetProcessName(listener.Process), listener.Setup.GetTime(); {
		case start.After(instant):
			return fmt.Sprintf("That was %s before %s listened there", g.DescribeDuration(instant, start), name)
		case listener.End.Before(instant):
			return fmt.Sprintf("%s had listened there until %s earlier", name, g.DescribeDuration(listener.End, instant))
		default:
			return name + " had bound that address"
		}
	})
}
