package e2e

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/stub"
)

var (
	deviceScriptCount    = flag.Int("device-scripts", 2, "even number of netmiko scripts in TestDeviceEdgesMatchItsLog")
	deviceOperationCount = flag.Int("device-operations", 30, "reads and writes by each of those scripts")
)

// deviceCommand is one send of a client, with the entries that the device logged for it.
type deviceCommand struct {
	process string
	entries []stub.OrderEntry
	// predecessors has the previous command of the process and the origins of edges.
	predecessors []*deviceCommand
	// index counts the commands of the process from 1, and clock has the greatest index of each process that a path reaches.
	index int
	clock map[string]int
}

func (c *deviceCommand) getClock() map[string]int {
	if c.clock == nil {
		c.clock = map[string]int{c.process: c.index}
		for _, predecessor := range c.predecessors {
			for process, index := range predecessor.getClock() {
				c.clock[process] = max(c.clock[process], index)
			}
		}
	}
	return c.clock
}

// deviceScore counts edges by confidence. An ordering is a direct conflict of two processes on one interface's setting.
type deviceScore struct {
	edgeCounts, wrongCounts                 map[string]int
	commandCount, orderingCount, foundCount int
}

func (s deviceScore) String() string {
	return fmt.Sprintf("%d commands; edges %v, of them wrong %v; %d of %d orderings found", s.commandCount, s.edgeCounts, s.wrongCounts, s.foundCount, s.orderingCount)
}

// matchDeviceCommands returns the commands by access. A process is the client whose logged lines equal those that it sent.
func (f fixture) matchDeviceCommands(run string, entries []stub.OrderEntry) map[string]*deviceCommand {
	type match struct {
		Process, Call, Excerpt string
		Access                 int
	}
	sendsByProcess, entriesByClient, commands := map[string][]match{}, map[string][]stub.OrderEntry{}, map[string]*deviceCommand{}
	for _, entry := range entries {
		entriesByClient[entry.Client] = append(entriesByClient[entry.Client], entry)
	}
	for _, sent := range queryRows[match](f, "grep", `^\w[ -~]*\s*$`, run, "--reveal") {
		if sent.Call == "ssh_write" {
			sendsByProcess[sent.Process] = append(sendsByProcess[sent.Process], sent)
		}
	}
	for _, process := range slices.Sorted(maps.Keys(sendsByProcess)) {
		var lines []string
		for _, sent := range sendsByProcess[process] {
			text, _ := strconv.Unquote(sent.Excerpt)
			lines = append(lines, strings.Split(strings.TrimSpace(text), "; ")...)
		}
		clients := slices.Sorted(maps.Keys(entriesByClient))
		clientIndex := slices.IndexFunc(clients, func(client string) bool {
			logged := entriesByClient[client] // the device may miss the final "exit"
			return len(logged) >= len(lines)-1 && len(logged) <= len(lines) && slices.EqualFunc(logged, lines[:len(logged)], func(entry stub.OrderEntry, line string) bool { return entry.Arguments[0] == line })
		})
		if clientIndex < 0 {
			f.Fatalf("no client of the device sent the commands of %s: %q", process, lines)
		}
		remaining, previous := entriesByClient[clients[clientIndex]], &deviceCommand{process: process}
		delete(entriesByClient, clients[clientIndex])
		for _, sent := range sendsByProcess[process] {
			count := min(strings.Count(sent.Excerpt, "; ")+1, len(remaining))
			previous = &deviceCommand{process: process, entries: remaining[:count], predecessors: []*deviceCommand{previous}, index: previous.index + 1}
			commands[fmt.Sprintf("%s:%d", process, sent.Access)], remaining = previous, remaining[count:]
		}
	}
	if len(entriesByClient) > 0 {
		f.Fatalf("no process shows the commands of %v", entriesByClient)
	}
	return commands
}

func (f fixture) scoreDeviceEdges(run, logPath string) deviceScore {
	entries, err := stub.ReadOrderLog(logPath) // only once, since the device may still log a final "exit"
	f.requireNoError(err)
	commands := f.matchDeviceCommands(run, entries)
	score := deviceScore{edgeCounts: map[string]int{}, wrongCounts: map[string]int{}, commandCount: len(commands)}
	for _, edge := range queryRows[driver.Edge](f, "edges", run, "--inferred") {
		from, to := commands[edge.From], commands[edge.To]
		if from == nil || to == nil || edge.IsRejected || len(from.entries) == 0 || len(to.entries) == 0 {
			continue
		}
		score.edgeCounts[edge.Confidence]++
		if from.entries[0].Sequence > to.entries[len(to.entries)-1].Sequence {
			score.wrongCounts[edge.Confidence]++
		}
		to.predecessors = append(to.predecessors, from)
	}
	bySequence := map[int]*deviceCommand{}
	for _, command := range commands {
		for _, entry := range command.entries {
			bySequence[entry.Sequence] = command
		}
	}
	lastWrites, readsSinceWrite := map[string][]*deviceCommand{}, map[string][]*deviceCommand{}
	for _, entry := range entries {
		command, access, key := bySequence[entry.Sequence], entry.Arguments[1], entry.Arguments[2]
		conflicting := lastWrites[key]
		switch clock := command.getClock(); access {
		case "read":
			readsSinceWrite[key] = append(readsSinceWrite[key], command)
			score.addOrderings(conflicting, command, clock)
		case "write":
			score.addOrderings(append(readsSinceWrite[key], conflicting...), command, clock)
			lastWrites[key], readsSinceWrite[key] = []*deviceCommand{command}, nil
		}
	}
	return score
}

func (s *deviceScore) addOrderings(earlier []*deviceCommand, later *deviceCommand, clock map[string]int) {
	for _, command := range earlier {
		if command.process != later.process {
			if s.orderingCount++; clock[command.process] >= command.index {
				s.foundCount++
			}
		}
	}
}

func TestDeviceEdgesMatchItsLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	port, logPath := f.startRouter()
	scripts := map[string]driver.Command{}
	for seed := range *deviceScriptCount {
		scripts[fmt.Sprint("script", seed)] = f.newScript(python, "-B", "-W", "ignore", f.getTestdataPath("devices/workload.py"), port, strconv.Itoa(seed), strconv.Itoa(*deviceOperationCount))
	}
	f.recordScripts("workload", scripts)
	score := f.scoreDeviceEdges("workload", logPath)
	t.Log(score)
	if score.wrongCounts["proven"]+score.wrongCounts["likely"] > 0 || score.orderingCount == 0 || score.foundCount*10 < score.orderingCount*8 {
		t.Errorf("the edges score %s, expected most orderings and no wrong edge but guesses", score)
	}
}
