package fact

import (
	"fmt"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// NewCall quotes a request and its reply. other is the request from whose maker the name must tell it apart.
func NewCall(g *graph.Graph, subject, other *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		name, peer := g.GetActorName(subject, other), display.Escape(subject.Channel)
		switch {
		case subject.IsFile:
			return name + " " + describeFileCall(g.Reader, subject)
		case subject.IsNotification:
			return fmt.Sprintf("%s received %s from %s", name, g.FormatReceived(subject), peer)
		case !subject.IsOpaque && (subject.IsFailed() && !subject.HasError(protocol.ErrorNone) || subject.IsNotFound()) &&
			subject.HasReply():
			return fmt.Sprintf("%s answered %s with an error: %s", peer, name, subject.Summary)
		default:
			return fmt.Sprintf("%s made this request to %s: %s", name, peer, g.FormatRequest(subject))
		}
	})
}

func describeFileCall(r *graph.Reader, subject *graph.Request) string {
	switch own := subject.Operations[0]; {
	case own.IsRejected():
		return "was refused in " + subject.Summary
	case own.IsRead() && own.Value.State == protocol.StateAbsent:
		return "found " + r.FormatTarget(own) + " absent"
	case own.IsRead() && own.Value.State == protocol.StateKnown:
		return fmt.Sprintf("read %s from %s", quoteContent(r, subject, own.Value.Bytes), r.FormatTarget(own))
	case own.IsRead() && own.Value.State == protocol.StateExists:
		return "found " + r.FormatTarget(own) + " present"
	default:
		return "called " + subject.Summary
	}
}

// quoteContent quotes bytes that belong to subject, or gives their size if they may have a secret.
func quoteContent(r *graph.Reader, subject *graph.Request, content []byte) string {
	const maxQuotedSize = 100
	if subject.HasSecret() || subject.IsFile && len(content) > maxQuotedSize {
		return display.FormatCount(len(content), "byte", "bytes")
	}
	return display.Quote(r.Formatter.MaskBytes(content), maxQuotedSize)
}

// NewSystemCall quotes one access.
func NewSystemCall(step *graph.Step) *Fact {
	return newFact(SourceCall, func() string { return step.FormatLocation() + ": " + step.Text })
}

// NewProcessEnd states how a process ended, with the last lines of its output.
func NewProcessEnd(g *graph.Graph, processIndex int, output ...string) *Fact {
	return newFact(SourceCall, func() string {
		name, end := g.GetProcessName(processIndex), inspect.FormatEnd(g.Processes[processIndex].WaitStatus)
		if g.GetScriptIndex(processIndex) != processIndex {
			name = g.DescribeProcess(processIndex)
		}
		if graph.IsSignaled(&g.Processes[processIndex]) {
			end = "was " + end
		}
		if len(output) > 0 {
			return fmt.Sprintf("%s %s: %s", name, end, strings.Join(output, " "))
		}
		return fmt.Sprintf("%s %s after %s", name, end, g.DescribeDuration(g.GetLifetime(processIndex)))
	})
}

// NewSignal names the access that sent a signal to the process of the previous fact.
func NewSignal(g *graph.Graph, sender causal.AccessID) *Fact {
	return newFact(SourceCall, func() string { return g.FormatAccess(sender.Process, sender.Number) + " sent it a signal" })
}

// NewDisconnect states that a process met the end of the stream or a reset on socket.
func NewDisconnect(g *graph.Graph, socket *inspect.Handle) *Fact {
	return newFact(SourceCall, func() string {
		text := fmt.Sprintf("%s closed the connection of %s", display.Escape(socket.Peer.String()), g.GetProcessName(socket.Process))
		if socket.FirstReceive.IsZero() {
			text += ", and no byte had arrived on it"
		}
		return text
	})
}

// NewIdleTime states that last, the latest request of its connection at end, had been sent long before.
func NewIdleTime(g *graph.Graph, last *graph.Request, end time.Time) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s had sent nothing on that connection for %s, since %s", g.GetScriptName(last),
			g.DescribeDuration(last.LastSendTime, end), g.FormatSent(last))
	})
}

// NewRetry states that retry has the text of attempt.
func NewRetry(g *graph.Graph, attempt, retry *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s repeated its request after %s: %s", g.GetScriptName(retry),
			g.DescribeDuration(attempt.SendTime, retry.SendTime), g.FormatRequest(retry))
	})
}

// NewLateReply states that the reply to earlier, as its decoder paired them, arrived after later was sent on the same connection.
func NewLateReply(g *graph.Graph, earlier, later *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("A wait of %s for the reply to %s expired, and that reply arrived after it had sent %s on the same connection",
			g.GetScriptName(later), earlier.Text.Sent, later.Text.Sent)
	})
}

// NewNearbyCalls quotes requests of one script to one peer, which are in order of time, beside shown.
// operand, if it is not empty, is named if shown and the first of them both have it.
func NewNearbyCalls(g *graph.Graph, shown *graph.Request, operand string, requests ...*graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		first, name := requests[0], g.GetActorName(requests[0], shown)
		sendTime := first.SendTime
		if first.IsUndecoded && !first.HasReply() { // it may join several messages
			sendTime = first.LastSendTime
		}
		relation := g.DescribeDuration(sendTime, shown.SendTime) + " earlier"
		if sendTime.After(shown.SendTime) {
			relation = g.DescribeDuration(shown.SendTime, sendTime) + " later"
		}
		var texts []string
		for _, other := range requests {
			if other.Channel == first.Channel {
				texts = append(texts, g.FormatRequest(other))
			}
			if g.IsSameActor(other, shown) || g.GetRelation(other, first) != graph.SameConnection {
				name = g.GetScriptName(first)
			}
		}
		// The masked texts decide, so that no secret is named.
		if operand != "" && strings.Contains(texts[0], operand) && strings.Contains(g.FormatRequest(shown), operand) {
			relation += fmt.Sprintf(" and also with %q", operand)
		}
		action := "sent that peer:"
		if first.IsFile {
			action = "called"
		} else if first.Address != shown.Address {
			action = "sent " + display.Escape(first.Channel) + ":"
		}
		return fmt.Sprintf("%s, %s %s %s", relation, name, action, strings.Join(texts, "; then "))
	})
}

// NewInterleaving quotes two requests of one actor, and one that another actor sent between them.
func NewInterleaving(g *graph.Graph, first, other, last *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("A request of %[2]s came between two of %[1]s: %[1]s sent %[3]s, %[2]s sent %[4]s, and %[1]s sent %[5]s",
			g.GetActorName(last, other), g.GetActorName(other, last), g.FormatRequest(first), g.FormatSent(other), g.FormatSent(last))
	})
}

// NewOutstandingCall quotes a request that was in flight together with shown.
func NewOutstandingCall(g *graph.Graph, other, shown *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		order, result := "before", "got no reply"
		if other.SendTime.After(shown.SendTime) {
			order = "after"
		}
		if other.HasReply() {
			result = "took " + g.DescribeDuration(other.SendTime, other.ReplyTime)
		}
		return fmt.Sprintf("%s sent %s %s it, which %s", g.GetActorName(other, shown), g.FormatSent(other), order, result)
	})
}

// NewOpenTransaction quotes a statement whose transaction had not ended during shown.
func NewOpenTransaction(g *graph.Graph, statement, shown *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s had run %s in a transaction that was still open", g.GetActorName(statement, shown), statement.Text.Sent)
	})
}

// NewOpenConnections counts sockets of one script.
func NewOpenConnections(g *graph.Graph, sockets []*inspect.Handle) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s had %s open to that peer", g.GetProcessName(g.GetScriptIndex(sockets[0].Process)),
			display.FormatCount(len(sockets), "connection", "connections"))
	})
}

// NewRequestCount counts requests of one script, which precede shown and are in order of time.
func NewRequestCount(g *graph.Graph, requests []*graph.Request, shown *graph.Request) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s had made at least %s to that peer in the %s before", g.GetScriptName(requests[0]),
			display.FormatCount(len(requests), "request", "requests"), g.DescribeDuration(requests[0].SendTime, shown.SendTime))
	})
}

// NewPredecessor states an edge of the causal index.
func NewPredecessor(g *graph.Graph, edge *causal.Edge) *Fact {
	return newFact(SourceCall, func() string {
		return fmt.Sprintf("%s (%s) came before %s (%s)", g.FormatAccess(edge.From.Process, edge.From.Number),
			g.FormatCommand(edge.From.Process), g.FormatAccess(edge.To.Process, edge.To.Number), new(g.NewLink(edge)).FormatReason())
	})
}

// NewLaterReplies counts the replies of peers that the failing script got after instant.
func NewLaterReplies(i *graph.Investigation, instant time.Time) *Fact {
	return newFact(SourceCall, func() string {
		count, script := 0, i.GetScriptIndex(i.Failure.ID.Process)
		for _, later := range i.ByScript[script] {
			if !later.IsFile && later.ReplyTime.After(instant) && !later.ReplyTime.After(i.Failure.Time) {
				count++
			}
		}
		if count == 0 {
			return "No later reply to " + i.GetProcessName(script) + " was found"
		}
		return fmt.Sprintf("After that %s got at least %s", i.GetProcessName(script), display.FormatCount(count, "reply", "replies"))
	})
}

// NewOpenSession states that claim, an acknowledged request for a lock, was followed by no release and no end of its connection.
func NewOpenSession(g *graph.Graph, claim, waiter *graph.Request) *Fact {
	return newFact(SourceSearch, func() string {
		return g.GetActorName(claim, waiter) + " still held that connection, and no release on it was found"
	})
}
