package graph

import (
	"bytes"
	"cmp"
	"fmt"
	"unicode"
	"unicode/utf8"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
)

// DescribeWait returns the predicate of a sentence, such as "waited 2s for a reply from 10.0.0.9:6379 to GET k".
func (g *Graph) DescribeWait(waited *Wait) string {
	const tlsHandshakeType, tlsMajorVersion = 22, 3
	duration, sent := g.DescribeDuration(waited.Start, waited.End), waited.Request
	switch {
	case sent != nil && waited.AttemptCount > 1:
		return fmt.Sprintf("tried %d times in %s: %s", waited.AttemptCount, duration, sent.Summary)
	case sent != nil && waited.Block == nil && (sent.WaitsForMessage() || sent.HasUsedOwnTimeout()) && FindSubscription(sent) == nil:
		return fmt.Sprintf("waited %s at %s: %s", duration, display.Escape(sent.Channel), sent.Summary)
	case sent != nil && sent.IsFile:
		return fmt.Sprintf("waited %s in %s", duration, sent.Summary)
	case sent != nil && waited.Awaited != nil && waited.Awaited.IsOutput:
		return fmt.Sprintf("waited %s for %s to read the rest of %s", duration, display.Escape(sent.Channel), sent.Text.Sent)
	case sent != nil && FindSubscription(sent) != nil:
		return fmt.Sprintf("waited %s for a notification from %s after %s", duration, display.Escape(sent.Channel), sent.Text.Sent)
	case sent != nil && waited.IsIdle && !sent.IsOpaque && sent.Outcome == protocol.OutcomeUnknown:
		return fmt.Sprintf("waited %s for the rest of the reply from %s to %s, of which %s had arrived",
			g.DescribeDuration(sent.ReplyTime, waited.End), display.Escape(sent.Channel),
			sent.Text.Sent, display.FormatByteCount(sent.receivedSize))
	case sent != nil && g.isIdlePoll(waited) && len(waited.Block.Awaited) > 1:
		return "waited " + duration + " in an event loop"
	case sent != nil && waited.IsIdle:
		return fmt.Sprintf("waited %s for more output from %s after %s%s", g.DescribeDuration(sent.ReplyTime, waited.End),
			display.Escape(sent.Channel), sent.Text.Sent,
			cmp.Or(g.describeLastOutput(sent.Received), "; "+display.FormatByteCount(sent.receivedSize)+" had arrived"))
	case sent != nil && waited.Awaited != nil && sent.ReplyAccess == 0 && !sent.IsEncrypted && !sent.IsFile &&
		g.describeLastOutput(waited.Awaited.LastPayload) != "":
		return fmt.Sprintf("waited %s for more output from %s after %s%s", duration, display.Escape(sent.Channel), sent.Text.Sent,
			g.describeLastOutput(waited.Awaited.LastPayload))
	case sent != nil && bytes.HasPrefix(sent.Sent, []byte{tlsHandshakeType, tlsMajorVersion}):
		return fmt.Sprintf("waited %s for a reply from %s to its TLS handshake", duration, display.Escape(sent.Channel))
	case sent != nil:
		return fmt.Sprintf("waited %s for a reply from %s to %s", duration, display.Escape(sent.Channel), sent.Text.Sent)
	case waited.Awaited != nil:
		return "waited " + duration + " " + g.describeDescriptor(waited.Awaited)
	}
	switch record := waited.Block.Record; waited.Block.Kind {
	case inspect.BlockOnFileLock:
		return fmt.Sprintf("waited %s for the lock of %s", duration, g.Formatter.FormatText(record.Description.Path))
	case inspect.BlockOnThread:
		return "waited " + duration + " for a lock, a queue or a thread of its own process"
	case inspect.BlockWithoutCall:
		return "made no system call for " + duration + ", so it computed or waited for a lock of its own process"
	case inspect.BlockInSleep:
		return "slept for " + duration
	case inspect.BlockOnChild:
		if child, isGuessed := g.findSourceProcess(waited, waited.GetMiddle()); isGuessed {
			return fmt.Sprintf("waited %s for one of its children, perhaps %s", duration, g.DescribeProcess(child))
		} else if child >= 0 {
			return fmt.Sprintf("waited %s for its child %s", duration, g.DescribeProcess(child))
		}
		return "waited " + duration + " for a signal"
	case inspect.BlockOnDescriptors:
		return "waited " + duration + " in an event loop"
	default:
		if waited.IsOnSemaphore() {
			return "waited " + duration + " for a semaphore"
		} else if name := GetOpenedPath(waited.Block); name != "" {
			return fmt.Sprintf("waited %s to open %s, as for a FIFO whose other end nobody has open", duration,
				g.Formatter.FormatText(name))
		}
		return fmt.Sprintf("waited %s in %s", duration, g.FormatRecord(record))
	}
}

func (g *Graph) describeDescriptor(awaited *inspect.Awaited) string {
	description, peer := awaited.Description, display.Escape(awaited.Peer.String())
	name := cmp.Or(peer, g.Formatter.FormatText(description.Path), "a pipe")
	if description.Stream == descriptor.Stdin {
		name = "its standard input"
	} else if description.IsTerminalMaster {
		name = "the terminal of its child"
	}
	switch {
	case awaited.IsConnecting:
		return "to connect to " + peer
	case awaited.IsOutput:
		return "to write to " + name + ", whose buffer was full"
	case description.IsSocket() && !description.IsPair && peer == "":
		return "for a client on " + display.Escape(description.Local.String())
	case len(awaited.LastPayload) > 0:
		return "for more output from " + name + g.describeLastOutput(awaited.LastPayload)
	case description.IsSocket() && awaited.FirstReceive.IsZero():
		return "for the first byte from " + name
	default:
		return "for input from " + name
	}
}

// describeLastOutput quotes the last line of what had arrived, which is where a pager or a question shows.
func (g *Graph) describeLastOutput(received []byte) string {
	const maxLineLength = 100
	line := cutLastLine(g.Formatter.MaskBytes(received))
	line = line[max(len(line)-maxLineLength, 0):]
	if len(line) == 0 || !utf8.Valid(line) || bytes.ContainsFunc(line, func(character rune) bool {
		return unicode.IsControl(character) && character != '\t' && character != '\x1b'
	}) {
		return ""
	}
	return "; the output had stopped at " + display.Quote(line, maxLineLength)
}

func cutLastLine(output []byte) []byte {
	output = bytes.TrimSpace(output)
	return bytes.TrimSpace(output[bytes.LastIndexAny(output, "\r\n")+1:])
}

// DescribeProcess returns the name and the command line.
func (r *Reader) DescribeProcess(processIndex int) string {
	return fmt.Sprintf("%s (%s)", r.GetProcessName(processIndex), r.FormatCommand(processIndex))
}

// FormatCommand returns the masked and shortened command line of a process.
func (r *Reader) FormatCommand(processIndex int) string {
	const maxCommandLength = 80
	return display.Truncate(r.Formatter.FormatArgv(r.Processes[processIndex].Argv), maxCommandLength)
}
