package ordercheck

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The files fault_*.go are the fault fuzzer. It generates short histories in which a few scripts use two keys with repeated
// values, and in which requests are dropped, lose their replies or take effect late. The requests run on a real server one at a
// time, in the order of a simulated clock, so the true order is exact and follows from the seed.

// Fault is what happened to a request on its way.
type Fault string

// The faults. After any but FaultNone, the script times out and closes its connection.
const (
	FaultNone      Fault = ""
	FaultDropped   Fault = "dropped"
	FaultReplyLost Fault = "reply lost"
	FaultLate      Fault = "late" // it takes effect after the timeout
)

// Call is a request of a History, the receive of a greeting, or the close of a connection.
type Call struct {
	// Request is empty for a greeting and a close. Reply is what the server answered, even if the script did not receive it.
	Request, Reply []byte
	IsClose        bool
	Fault          Fault
	// Start and End are the simulated times of the send, and of the reply or the timeout.
	Start, End time.Duration
	// Rank is the position of the effect in the true order, or 0 if there is none. A dropped request that would have
	// released a lock has the rank of the close that did. A cached reply has that of its original.
	Rank int
	// effectTime is the simulated time of Rank.
	effectTime time.Duration
	// usedKeys has the digit of each key that the operation of the call may use.
	usedKeys string
}

// IsAnswered reports whether the script received Reply.
func (c *Call) IsAnswered() bool { return !c.IsClose && c.Fault == FaultNone }

// History is the calls of each script. A script connects before its first call and after each close.
type History struct {
	Service string
	Seed    uint64
	Scripts [][]*Call
	// FalseAssumption is the assumption of `reprise edges` that the history violates, or empty.
	FalseAssumption string
	// HasSimulatedTimes says that the recording has the times of the calls, on clocks that differ by up to MaxClockSkew.
	HasSimulatedTimes bool
	MaxClockSkew      time.Duration
	// lateKeys has the usedKeys of the calls that violate the assumption noLateRequest.
	lateKeys string
}

// An edge that states noLateRequest assumes that no unanswered request took effect more than lateLimit after its send.
const noLateRequest, lateLimit = "no_late_request", 10 * time.Second

// ScaleTimes multiplies all simulated times by factor.
func (h *History) ScaleTimes(factor int64) {
	for _, call := range slices.Concat(h.Scripts...) {
		for _, value := range []*time.Duration{&call.Start, &call.End, &call.effectTime} {
			*value *= time.Duration(factor)
		}
		if call.Fault != FaultNone && call.effectTime-call.Start > lateLimit {
			h.lateKeys += call.usedKeys
		}
	}
}

// Format lists the calls by the time of their send, each with its name in accesses.
func (h *History) Format(accesses map[string]*Call) string {
	names, calls := map[*Call]string{}, slices.Concat(h.Scripts...)
	for name, call := range accesses {
		names[call] = name
	}
	slices.SortStableFunc(calls, func(first, second *Call) int { return int(first.Start - second.Start) })
	var text strings.Builder
	for _, call := range calls {
		exchange := formatPayload(call.Request) + " -> " + formatPayload(call.Reply)
		if call.IsClose {
			exchange = "close"
		}
		fmt.Fprintf(&text, "%-12s %6d-%-6d rank %-3d %-10s %s\n",
			names[call], call.Start.Microseconds(), call.End.Microseconds(), call.Rank, call.Fault, exchange)
	}
	return text.String()
}

// formatPayload keeps the printable words of a message, without the lengths of RESP and the headers of HTTP.
func formatPayload(payload []byte) string {
	text := string(payload)
	if head, body, hasBody := strings.Cut(text, "\r\n\r\n"); hasBody && strings.Contains(head, "HTTP/1.1") {
		firstLine, _, _ := strings.Cut(head, "\r\n")
		text = firstLine + " " + body
	}
	words := strings.FieldsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' })
	return strings.Join(slices.DeleteFunc(words, func(word string) bool {
		return len(word) > 1 && (word[0] == '*' || word[0] == '$') && word[1] >= '0' && word[1] <= '9'
	}), " ")
}

// FaultEdge is the part of a line of `edges --json` that FaultScore judges.
type FaultEdge struct {
	From        string   `json:"from"`
	To          string   `json:"to"`
	Rule        string   `json:"rule"`
	Confidence  string   `json:"confidence"`
	Key         string   `json:"key"`
	Evidence    string   `json:"evidence"`
	Assumptions []string `json:"assumptions"`
}

// FaultScore counts the edges between the calls of histories.
type FaultScore struct {
	HistoryCount, FaultCount int
	// ConfidentCount counts the proven and likely edges. ExcusedCount counts the reversed ones that state a false assumption.
	ConfidentCount, ExcusedCount int
	// GuessCount leaves out the guesses from dropped requests.
	GuessCount, WrongGuessCount int
	// Violations describe the other reversed proven and likely edges, and the reversed ones of peerOrderRule.
	Violations []string
}

// AddHistory judges the edges of a history. accesses has its calls by PROCESS:NUMBER.
func (s *FaultScore) AddHistory(history *History, accesses map[string]*Call, edges []FaultEdge) {
	s.HistoryCount++
	for _, call := range accesses {
		s.FaultCount += countIf(call.Fault != FaultNone)
	}
	for _, edge := range edges {
		from, to := accesses[edge.From], accesses[edge.To]
		switch {
		case from == nil || to == nil || strings.HasPrefix(edge.Rule, "send_"): // those rules order accesses, and say nothing of effects
		case edge.Rule == peerOrderRule:
			if history.isSentAfter(from, to) {
				s.Violations = append(s.Violations, fmt.Sprintf("%s seed %d: %s edge %s -> %s reverses the sends: %s\n%s",
					history.Service, history.Seed, edge.Rule, edge.From, edge.To, edge.Evidence, history.Format(accesses)))
			}
		case edge.Confidence == "guess":
			s.GuessCount += countIf(from.Rank != 0)
			s.WrongGuessCount += countIf(from.Rank != 0 && isReversed(from, to))
		default:
			s.ConfidentCount++
			if !isReversed(from, to) {
				continue
			}
			if slices.Contains(edge.Assumptions, history.FalseAssumption) ||
				strings.ContainsAny(history.lateKeys, from.usedKeys) && strings.ContainsAny(history.lateKeys, to.usedKeys) && slices.Contains(edge.Assumptions, noLateRequest) {
				s.ExcusedCount++
				continue
			}
			s.Violations = append(s.Violations, fmt.Sprintf(
				"%s seed %d (false assumption %q): %s edge %s -> %s on %q is reversed: %s: %s\n%s",
				history.Service, history.Seed, history.FalseAssumption, edge.Confidence, edge.From, edge.To, edge.Key, edge.Rule,
				edge.Evidence,
				history.Format(accesses)))
		}
	}
}

// isSentAfter reports whether later is known to have been sent after earlier. In a playback only a
// previous reply to its script shows that, if the playback withheld it until earlier had arrived.
func (h *History) isSentAfter(later, earlier *Call) bool {
	if h.HasSimulatedTimes {
		return later.Start > earlier.Start+h.MaxClockSkew
	}
	return earlier.Rank != 0 && !earlier.IsClose && slices.ContainsFunc(h.Scripts, func(calls []*Call) bool {
		return slices.ContainsFunc(calls[:max(slices.Index(calls, later), 0)], func(previous *Call) bool {
			return previous.IsAnswered() && previous.effectTime > earlier.effectTime
		})
	})
}

// isReversed reports whether to took effect without from having done so. A server can end a session before its
// script notices, so no edge into the end of a session is judged.
func isReversed(from, to *Call) bool {
	return !to.IsClose && to.Fault != FaultDropped && (from.Rank == 0 || from.Rank > to.Rank)
}

func (s *FaultScore) String() string {
	return fmt.Sprintf("%d histories with %d faults; %d proven or likely edges: %d reversed, and %d under a stated assumption; "+
		"%d guesses: %d reversed", s.HistoryCount, s.FaultCount, s.ConfidentCount, len(s.Violations), s.ExcusedCount, s.GuessCount,
		s.WrongGuessCount)
}
