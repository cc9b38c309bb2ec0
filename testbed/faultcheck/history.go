package faultcheck

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise/testbed/driver"
)

const originRecorded, originInferred = "recorded", "inferred"

// accessID is an access of a concurrent writer. The zero value stands for one that is not saved before that concurrent writer's first gap.
type accessID struct {
	process string
	number  int
}

func (a accessID) String() string { return fmt.Sprintf("%s:%d", a.process, a.number) }

func parseAccessID(text string) accessID {
	process, digits, _ := strings.Cut(text, ":")
	number, _ := strconv.Atoi(digits)
	return accessID{process, number}
}

// ordering is a true order of two concurrent writers' accesses: the entry of from preceded the exit of completion.
type ordering struct {
	from, to, completion accessID // for a request, to is its send and completion the receive of its reply
	origin               string   // of the edge that must state it; empty if a path of edges may
}

// concurrentWriterRows is what a concurrent writer did before its first gap.
type concurrentWriterRows struct {
	gaps              comparison
	requests, replies []Row
	accesses          map[string][]accessID // the successful calls of each name, and under "handler" those for a neighbor's signal
	sent, received    map[string]accessID   // by token
}

// locatedRequest has no accesses unless both its send and its reply are saved.
type locatedRequest struct {
	request
	send, reply accessID
}

// history is the service's log, with the access numbers that the recording gives it.
type history struct {
	requests          []locatedRequest
	concurrentWriters map[string]*concurrentWriterRows
}

func (r *concurrentWriterRows) addRow(row Row) {
	if isGap(row) {
		r.gaps.addGap(row)
	}
	if r.gaps.firstGap != 0 || row.Result == nil || row.Errno != "" {
		return
	}
	id := accessID{row.Process, row.Access}
	r.accesses[row.Call] = append(r.accesses[row.Call], id)
	switch signals := r.accesses["signal"]; {
	case row.Call == "sendto" && isRequest(row.Payload):
		r.requests = append(r.requests, row)
	case row.Call == "recvfrom" && len(r.replies) < len(r.requests):
		r.replies = append(r.replies, row)
	case row.Call == "sendto":
		r.sent[trimPadding(row.Payload)] = id
	case row.Call == "recvfrom":
		r.received[trimPadding(row.Payload)] = id
	case string(row.Payload) == "handler neighbor\n" && len(signals) > 0:
		r.accesses["handler"] = append(r.accesses["handler"], signals[len(signals)-1])
	}
}

// findAccess returns the concurrent writer's successful call with that index.
func (r *concurrentWriterRows) findAccess(call string, index int) accessID {
	if index >= len(r.accesses[call]) {
		return accessID{}
	}
	return r.accesses[call][index]
}

// newHistory requires each concurrent writer's rows to have its logged requests and replies, up to its first gap.
func newHistory(verdict *Verdict, requests []request, rows []Row) history {
	h := history{concurrentWriters: map[string]*concurrentWriterRows{}}
	for _, logged := range requests {
		if h.concurrentWriters[logged.ConcurrentWriter] == nil {
			h.concurrentWriters[logged.ConcurrentWriter] = &concurrentWriterRows{accesses: map[string][]accessID{}, sent: map[string]accessID{}, received: map[string]accessID{}}
		}
	}
	for _, row := range rows {
		if concurrentWriter := h.concurrentWriters[row.Process]; concurrentWriter != nil {
			concurrentWriter.addRow(row)
		}
	}
	counts := map[string]int{}
	for _, logged := range requests {
		located, concurrentWriter, index := locatedRequest{request: logged}, h.concurrentWriters[logged.ConcurrentWriter], counts[logged.ConcurrentWriter]
		counts[logged.ConcurrentWriter]++
		if index < len(concurrentWriter.replies) {
			send, reply := concurrentWriter.requests[index], concurrentWriter.replies[index]
			isEndOfFile := len(reply.Payload) == 0 && index == len(concurrentWriter.requests)-1
			if string(send.Payload) != logged.encode() || string(reply.Payload) != logged.encodeReply() && !isEndOfFile {
				verdict.addViolation(Accounting, "%s is %q with the reply %q, expected %+v", send.GetAccessName(), send.Payload, reply.Payload, logged)
			} else if !isEndOfFile {
				located.send, located.reply = accessID{send.Process, send.Access}, accessID{reply.Process, reply.Access}
			}
		}
		h.requests = append(h.requests, located)
	}
	for name, concurrentWriter := range h.concurrentWriters {
		if concurrentWriter.gaps.firstGap == 0 && len(concurrentWriter.replies) != counts[name] {
			verdict.addViolation(Accounting, "%s has %d requests and no gap, expected %d", name, len(concurrentWriter.replies), counts[name])
		}
	}
	return h
}

// listOrderings returns every ordering between saved accesses that the log shows and the traffic reveals.
func (h history) listOrderings() (orderings []ordering) {
	addRecorded := func(from, to accessID) { orderings = append(orderings, ordering{from, to, to, originRecorded}) }
	addEffects := func(from, to locatedRequest, origin string) {
		orderings = append(orderings, ordering{from.send, to.send, to.reply, origin})
	}
	successors := map[string]*concurrentWriterRows{}
	lastWrites := map[string]locatedRequest{} // by key
	lastReads := map[string]locatedRequest{}  // by concurrent writer
	readers := map[string][]locatedRequest{}  // by value
	for _, current := range h.requests {
		concurrentWriter, lastWrite := h.concurrentWriters[current.ConcurrentWriter], lastWrites[current.Key]
		switch {
		case strings.HasPrefix(current.Key, messagePrefix):
			addRecorded(h.concurrentWriters[parseAccessID(current.Value).process].sent[current.Value], concurrentWriter.received[current.Value])
		case strings.HasPrefix(current.Key, signalPrefix):
			count, _ := strconv.Atoi(current.Value)
			addRecorded(successors[current.ConcurrentWriter].findAccess("pidfd_send_signal", count-1), concurrentWriter.findAccess("handler", count-1))
		case current.Command == "SET": // it follows every read of the value that its own concurrent writer read, which is the lost update
			for _, read := range readers[lastReads[current.ConcurrentWriter].Previous] {
				addEffects(read, current, "")
			}
		default:
			addEffects(lastWrite, current, originInferred)
		}
		if current.Command == "GETSET" && lastWrite.ConcurrentWriter != "" {
			successors[lastWrite.ConcurrentWriter] = concurrentWriter
			addRecorded(concurrentWriter.findAccess("connect", 1), h.concurrentWriters[lastWrite.ConcurrentWriter].findAccess("accept", 0))
		}
		if current.Command != "GET" {
			lastWrites[current.Key] = current
		} else if lastReads[current.ConcurrentWriter] = current; lastWrite.send.number != 0 && current.send.number != 0 {
			readers[current.Previous] = append(readers[current.Previous], current)
		}
	}
	return slices.DeleteFunc(orderings, func(o ordering) bool { return o.from.number == 0 || o.to.number == 0 || o.from.process == o.to.process })
}

// checkListing requires an edge for each recorded ordering, and for each inferred one an edge that implies it.
func checkListing(verdict *Verdict, orderings []ordering, edges []driver.Edge) {
	type processPair struct{ from, to string }
	isListed, inferred := map[ordering]bool{}, map[processPair][]ordering{}
	for _, edge := range edges {
		from, to := parseAccessID(edge.From), parseAccessID(edge.To)
		listed, pair := ordering{from: from, to: to, origin: edge.Origin}, processPair{from.process, to.process}
		if isListed[listed] = isListed[listed] || !edge.IsRejected; edge.Origin == originInferred && !edge.IsRejected {
			inferred[pair] = append(inferred[pair], listed)
		}
	}
	for _, expected := range orderings {
		implies := func(listed ordering) bool {
			return listed.from.number >= expected.from.number && listed.to.number <= expected.to.number
		}
		if expected.origin != "" && !isListed[ordering{from: expected.from, to: expected.to, origin: expected.origin}] &&
			(expected.origin == originRecorded || !slices.ContainsFunc(inferred[processPair{expected.from.process, expected.to.process}], implies)) {
			verdict.addViolation(Order, "no %s edge leads from %v to %v", expected.origin, expected.from, expected.to)
		}
	}
}

// checkLabels requires every edge of a request to be inferred, and true unless it is a guess. It counts the edges by confidence.
func (h history) checkLabels(verdict *Verdict, edges []driver.Edge) map[string]int {
	positions, counts := map[string]int{}, map[string]int{}
	for index, located := range h.requests {
		positions[located.send.String()] = index + 1
	}
	for _, edge := range edges {
		from, to := positions[edge.From], positions[edge.To]
		isWrong := to > 0 && from > to
		if counts[edge.Confidence]++; isWrong {
			counts["wrong "+edge.Confidence]++
		}
		if edge.IsRejected {
			counts["rejected"]++
		}
		if from+to > 0 && (edge.Origin != originInferred || !slices.Contains([]string{"proven", "likely", "guess"}, edge.Confidence)) {
			verdict.addViolation(Order, "edge %+v passes through the service, expected it to be labeled as inferred", edge)
		} else if isWrong && edge.Confidence != "guess" {
			verdict.addViolation(Order, "edge %+v contradicts the service, which applied them as requests %d and %d", edge, from, to)
		}
	}
	return counts
}
