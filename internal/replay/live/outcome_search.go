package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis"
)

// No model of single values tells what a count, a pop or a copy shows of a write without a reply. A Redis server can
// tell, since its keys can be restored. So before the replay, an outcomeSearch executes the requests of a keyGroup on
// the scratch server, with and without each unknown write, and keeps the executions that give every recorded reply.
// Only if there is none does it let one write take effect late, then two, and so on.

const (
	// maxLateStepCount bounds the requests of its group that a late write may follow.
	maxLateStepCount = 256
	// maxOnTimeDelay is how long a write may take without being late, unless its process sends the next request sooner.
	maxOnTimeDelay = 100 * time.Millisecond
	// deadlineTolerance is the difference up to which two expiry times count as equal, since each execution measures them anew.
	deadlineTolerance = 500 * time.Millisecond
	// A search ends after baseExchangeLimit exchanges and exchangesPerStep for each request, or maxSnapshotTraffic bytes of snapshots.
	baseExchangeLimit, exchangesPerStep = 10_000, 8
	maxSnapshotTraffic                  = 128 << 20
)

var errSearchLimit = errors.New("the search exceeds its limit of exchanges or snapshot bytes")

// searchWrite is an unknown write. Its indexes are those of the steps before which it may be executed.
type searchWrite struct {
	*keyRequest
	firstIndex, lastOnTimeIndex, lastIndex int
	previous                               *searchWrite // of its connection
}

// placement is the execution of a write before a step, in a list that leads back to the first.
type placement struct {
	write     *searchWrite
	stepIndex int
	command   []byte
	previous  *placement
	// hasUnknownChoice is that of the unknownWrite with this command.
	hasUnknownChoice bool
}

// searchNode is a state from which the search continues, by executing next unless that is nil.
type searchNode struct {
	stepIndex int
	snapshot  *redis.Snapshot
	// pending are the writes that have been sent and may still take effect.
	pending    []*searchWrite
	last, next *placement
	// isExpanded means that the writes before stepIndex have been tried.
	isExpanded bool
}

// outcomeSearch is the search of one keyGroup.
type outcomeSearch struct {
	*keyGroup
	lifetime     context.Context
	replyTimeout time.Duration
	steps        []*keyRequest // the answered requests
	writes       []*searchWrite
	byFirstIndex map[int][]*searchWrite
	connections  map[redis.SessionSetup]*scratchConnection

	exchangeCount, snapshotTraffic int
	// deadlines has the distinct expiry times that the snapshots have shown for each index of keys.
	deadlines map[int][]int64
	// lateNodes have one late write more than nodes.
	nodes, lateNodes []searchNode
	isVisited        map[string]bool
	// solutions are the executions that give every recorded reply, one for each final state. The first has the earliest writes.
	solutions []*placement
}

// searchOutcomes decides the unknown writes of group, and returns the order of its forwarded requests. If it finds no solution, it leaves
// the decisions as they were. successors must follow the writes. It returns an error if the scratch server may not have its initial content.
func searchOutcomes(ctx context.Context, group *keyGroup, successors map[*effect][]*effect, replyTimeout time.Duration) ([]*effect, error) {
	search := newOutcomeSearch(group, successors)
	search.lifetime, search.replyTimeout = ctx, replyTimeout
	defer search.closeConnections()
	if group.dependsOnFlushedKeys() && search.addServerKeys() != nil {
		return nil, ctx.Err()
	}
	initial, err := search.takeSnapshot()
	if err != nil || search.runScript(initial.RestoreCommand) != nil { // the recorded user may lack the permission
		return nil, ctx.Err()
	}
	if err = search.visitNodes(initial, false); err == nil && len(search.solutions) == 0 {
		err = search.visitNodes(initial, true)
	}
	search.closeConnections()
	search.lifetime = context.WithoutCancel(ctx)
	if err := search.runScript(initial.RestoreCommand); err != nil {
		return nil, fmt.Errorf("restore the keys of the scratch service after trying the writes with an unknown outcome: %w", err)
	}
	if len(search.solutions) == 0 {
		return nil, ctx.Err()
	}
	return search.applySolution(err == nil), ctx.Err()
}

func newOutcomeSearch(group *keyGroup, successors map[*effect][]*effect) *outcomeSearch {
	search := &outcomeSearch{keyGroup: group, deadlines: map[int][]int64{}, byFirstIndex: map[int][]*searchWrite{}, connections: map[redis.SessionSetup]*scratchConnection{}}
	lastWrites, stepIndexes := map[*scratchConnection]*searchWrite{}, map[*effect]int{}
	for _, request := range group.requests {
		if request.unknown == nil {
			stepIndexes[request.effect], search.steps = len(search.steps), append(search.steps, request)
			continue
		}
		write := &searchWrite{keyRequest: request, firstIndex: len(search.steps), previous: lastWrites[request.connection]}
		search.writes, lastWrites[request.connection] = append(search.writes, write), write
		search.byFirstIndex[write.firstIndex] = append(search.byFirstIndex[write.firstIndex], write)
	}
	for _, write := range search.writes {
		// An edge may already have put the write after a step that makes it late.
		for write.lastOnTimeIndex = max(write.firstIndex-1, 0); write.lastOnTimeIndex < len(search.steps); write.lastOnTimeIndex++ {
			step := search.steps[write.lastOnTimeIndex]
			if step.SendTime.Before(write.unknown.closeTime) { // a blocking pop still waits
				continue
			}
			if delay := step.SendTime.Sub(write.SendTime); delay > maxOnTimeDelay && !write.unknown.mayOutlastClose || delay > 0 && step.id.Process == write.id.Process {
				break
			}
		}
		write.lastIndex = write.lastOnTimeIndex + maxLateStepCount
		for _, successor := range successors[write.effect] {
			if index, isStep := stepIndexes[successor]; isStep {
				write.lastIndex = min(write.lastIndex, index)
			}
		}
	}
	return search
}

// visitNodes finds the solutions that have the fewest late writes.
func (s *outcomeSearch) visitNodes(initial *redis.Snapshot, allowsLateWrites bool) error {
	s.nodes, s.lateNodes, s.isVisited = []searchNode{{snapshot: initial, pending: s.byFirstIndex[0]}}, nil, map[string]bool{}
	for len(s.nodes) > 0 {
		node := s.nodes[len(s.nodes)-1]
		s.nodes = s.nodes[:len(s.nodes)-1]
		if err := s.visitNode(node, allowsLateWrites); err != nil {
			return err
		}
		if len(s.nodes) == 0 && len(s.solutions) == 0 {
			s.nodes, s.lateNodes = s.lateNodes, nil
		}
	}
	return nil
}

// visitNode executes steps until a reply differs or the search branches.
func (s *outcomeSearch) visitNode(node searchNode, allowsLateWrites bool) error {
	if err := s.runScript(node.snapshot.RestoreCommand); err != nil {
		return err
	}
	if next := node.next; next != nil {
		recorded := next.write.Recorded
		recorded.Sent = next.command
		if _, err := s.executeRequest(next.write.keyRequest, recorded); err != nil {
			return err
		}
		if next.write.unknownPop != nil && next.write.closesConnection { // a pop that finds no element equals a dropped one
			if snapshot, err := s.takeSnapshot(); err != nil || snapshot.Digest == node.snapshot.Digest {
				return err
			}
		}
		node.last, node.pending = next, slices.DeleteFunc(slices.Clone(node.pending), func(write *searchWrite) bool { return write == next.write })
	}
	for ; s.exchangeCount < baseExchangeLimit+exchangesPerStep*len(s.requests) && s.snapshotTraffic < maxSnapshotTraffic; node.isExpanded = false {
		mayMerge := node.last != nil && node.stepIndex <= node.last.stepIndex+1 // with the execution that has the write one step later
		if !node.isExpanded && (len(node.pending) > 0 || mayMerge || node.stepIndex == len(s.steps)) {
			if canContinue, err := s.expandNode(&node, allowsLateWrites); !canContinue {
				return err
			}
		}
		if node.stepIndex == len(s.steps) {
			if digest := node.snapshot.Digest; !s.isVisited[digest] {
				s.solutions, s.isVisited[digest] = append(s.solutions, node.last), true
			}
			return nil
		}
		step := s.steps[node.stepIndex]
		if isMatch, err := s.executeRequest(step, step.Recorded); !isMatch {
			return err
		}
		node.stepIndex, node.next = node.stepIndex+1, nil
		node.pending = slices.DeleteFunc(slices.Concat(node.pending, s.byFirstIndex[node.stepIndex]), func(write *searchWrite) bool {
			return node.stepIndex > write.lastIndex || !allowsLateWrites && node.stepIndex > write.lastOnTimeIndex
		})
	}
	return errSearchLimit
}

// expandNode takes the snapshot of node, and adds a node for each write that may come next.
// canContinue is false if the state has been visited, or if node has been put behind those that it has added.
func (s *outcomeSearch) expandNode(node *searchNode, allowsLateWrites bool) (canContinue bool, err error) {
	if node.snapshot, err = s.takeSnapshot(); err != nil {
		return false, err
	}
	state := fmt.Sprint(node.stepIndex, " ", node.snapshot.Digest, node.pending)
	if s.snapshotTraffic += len(state); s.isVisited[state] {
		return false, nil
	}
	s.isVisited[state] = true
	var onTime []searchNode
	for _, write := range node.pending {
		if write.previous != nil && node.last.findPlacement(write.previous) == nil { // a server executes a prefix of a pipeline
			continue
		}
		commands, err := s.listVariants(write, node.stepIndex)
		if err != nil {
			return false, err
		}
		for index, command := range commands {
			hasUnknownChoice := redis.HasServerChoice(write.Queued) || index == len(commands)-1 && redis.HasInventedVariant(write.Sent)
			child := searchNode{stepIndex: node.stepIndex, snapshot: node.snapshot, pending: node.pending, next: &placement{write, node.stepIndex, command, node.last, hasUnknownChoice}}
			if node.stepIndex <= write.lastOnTimeIndex || node.next != nil && node.next.write == write.previous {
				onTime = append(onTime, child)
			} else if allowsLateWrites {
				s.lateNodes = append(s.lateNodes, child)
			}
		}
	}
	if len(onTime) > 0 {
		slices.Reverse(onTime)
		node.next, node.isExpanded = nil, true
		s.nodes = append(append(s.nodes, *node), onTime...)
	}
	return len(onTime) == 0, nil
}

func (p *placement) findPlacement(write *searchWrite) *placement {
	for p != nil && p.write != write {
		p = p.previous
	}
	return p
}

func (s *outcomeSearch) listVariants(write *searchWrite, stepIndex int) ([][]byte, error) {
	query := redis.FormatChoiceQuery(write.Sent)
	if query == nil {
		return [][]byte{write.Sent}, nil
	}
	reply, err := s.exchangeCommands(write.setup, [][]byte{query}, 0)
	if err != nil {
		return nil, err
	}
	var laterReplies [][]byte
	for _, step := range s.steps[stepIndex:] {
		laterReplies, s.snapshotTraffic = append(laterReplies, step.Reply), s.snapshotTraffic+len(step.Reply)
	}
	return redis.ListVariants(write.Sent, reply, laterReplies), nil
}

// applySolution decides the writes by the first solution, and returns its order. isComplete means that solutions has every final state.
func (s *outcomeSearch) applySolution(isComplete bool) (order []*effect) {
	for _, write := range s.writes {
		chosen, unknown := s.solutions[0].findPlacement(write), write.unknown
		unknown.isPlanned, unknown.isWithheld, unknown.mayBeDeferred = true, chosen == nil, false
		unknown.isUndecided = unknown.isUndecided && !isComplete || slices.ContainsFunc(s.solutions[1:], func(solution *placement) bool {
			other := solution.findPlacement(write)
			return other != chosen && (other == nil || chosen == nil || other.stepIndex != chosen.stepIndex || !slices.Equal(other.command, chosen.command))
		})
		if chosen != nil {
			write.Sent, unknown.hasUnknownChoice = chosen.command, chosen.hasUnknownChoice
			write.Recorded, write.isBlocking = write.formatNonblocking(write.Recorded), false
		}
	}
	isOrderUndecided := len(s.solutions) > 1 && !slices.ContainsFunc(s.writes, func(write *searchWrite) bool { return write.unknown.isUndecided })
	next := s.solutions[0]
	for index := len(s.steps); index >= 0; index-- {
		for ; next != nil && next.stepIndex == index; next = next.previous {
			order, next.write.unknown.isUndecided = append(order, next.write.effect), next.write.unknown.isUndecided || isOrderUndecided
		}
		if index > 0 {
			order = append(order, s.steps[index-1].effect)
		}
	}
	slices.Reverse(order)
	return order
}

// executeRequest executes recorded in the session of request, and reports whether it gets the recorded reply.
func (s *outcomeSearch) executeRequest(request *keyRequest, recorded protocol.Recorded) (bool, error) {
	if request.FlushesDatabase && len(request.Queued) == 0 { // only for an unanswered flush has the snapshot all keys
		err := s.runScript(redis.FormatDeleteCommand(slices.DeleteFunc(slices.Clone(s.keys), func(key redis.Key) bool {
			return !request.FlushesServer && key.Database != request.setup.Database
		})))
		return err == nil, err
	}
	recorded = request.formatNonblocking(recorded)
	commands, comparedIndex := request.connection.adapter.AdaptRequest(&recorded)
	if len(commands) == 0 {
		return true, nil
	}
	reply, err := s.exchangeCommands(request.setup, commands, comparedIndex)
	return err == nil && request.hasReply && redis.Protocol.CompareReplies(slices.Concat(recorded.Queued, recorded.Sent), recorded.Reply, reply), err
}

// formatNonblocking puts recorded into a transaction if the request could block outside of one.
func (r *keyRequest) formatNonblocking(recorded protocol.Recorded) protocol.Recorded {
	if r.isBlocking && len(recorded.Queued) == 0 {
		if recorded.Sent, recorded.Queued = []byte("*1\r\n$4\r\nEXEC\r\n"), recorded.Sent; r.hasReply {
			recorded.Reply = slices.Concat([]byte("*1\r\n"), recorded.Reply)
		}
	}
	return recorded
}

// addServerKeys adds the keys of the scratch server that no request names.
func (s *outcomeSearch) addServerKeys() error {
	reply, err := s.exchangeCommands(s.writes[0].setup, [][]byte{redis.FormatKeyListCommand()}, 0)
	if err != nil {
		return err
	}
	keys, err := redis.ParseKeyList(reply)
	s.keys = append(s.keys, slices.DeleteFunc(keys, func(key redis.Key) bool { return slices.Contains(s.keys, key) })...)
	return err
}

// takeSnapshot returns a snapshot whose Digest also covers its Deadlines.
func (s *outcomeSearch) takeSnapshot() (*redis.Snapshot, error) {
	reply, err := s.exchangeCommands(s.writes[0].setup, [][]byte{redis.FormatSnapshotCommand(s.keys)}, 0)
	if s.snapshotTraffic += len(reply); err != nil {
		return nil, err
	}
	snapshot, err := redis.ParseSnapshot(reply)
	if err != nil {
		return nil, err
	}
	digest := []byte(snapshot.Digest)
	for keyIndex, deadline := range snapshot.Deadlines {
		known := s.deadlines[keyIndex]
		index := slices.IndexFunc(known, func(other int64) bool { return max(other-deadline, deadline-other) <= deadlineTolerance.Milliseconds() })
		if index < 0 {
			index, s.deadlines[keyIndex] = len(known), append(known, deadline)
		}
		if index > 0 {
			digest = fmt.Appendf(digest, ",%d:%d", keyIndex, index)
		}
	}
	snapshot.Digest = string(digest)
	return snapshot, nil
}

// runScript executes a command that restores or deletes keys.
func (s *outcomeSearch) runScript(command []byte) error {
	reply, err := s.exchangeCommands(s.writes[0].setup, [][]byte{command}, 0)
	if s.snapshotTraffic += len(command); string(reply) != redis.RestoredReply {
		return cmp.Or(err, fmt.Errorf("the reply is %.200q", reply))
	}
	return nil
}

// exchangeCommands returns the reply to the command at replyIndex.
func (s *outcomeSearch) exchangeCommands(setup redis.SessionSetup, commands [][]byte, replyIndex int) ([]byte, error) {
	connection := s.connections[setup]
	if connection == nil {
		connection = &scratchConnection{route: s.requests[0].connection.route, protocol: &redis.Protocol}
		if err := connection.openSocket(s.lifetime); err != nil {
			return nil, err
		}
		s.connections[setup] = connection
		login := setup.ListCommands()
		commands, replyIndex = slices.Concat(login, commands), replyIndex+len(login)
	}
	s.exchangeCount++
	connection.replies, connection.requestCount = nil, len(commands)
	if err := connection.exchangeBytes(&effect{hasReply: true}, slices.Concat(commands...), s.replyTimeout); err != nil {
		return nil, err
	}
	return connection.replies[replyIndex].content, nil
}

func (s *outcomeSearch) closeConnections() {
	for _, connection := range s.connections {
		connection.closeSocket()
	}
	clear(s.connections)
}
