package live

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/protocol"
)

// Inference orders each operation by itself, and leaves out what a path implies. A request is forwarded as a whole, so
// some guesses give way, and the remaining ones need not give the recorded replies. repairOrder therefore
// executes the order on a model of the registers. Where a read would get another value, it searches for the closest
// order of that register that fits the values and the times. That outranks guesses, but not likely or proven edges.

const (
	maxRepairRoundCount = 24
	// maxSearchStateCount bounds the search of one register, besides one state for each access.
	maxSearchStateCount = 1 << 16
	// searchWindowSize is the number of bits in searchState.doneMask.
	searchWindowSize = 64
)

// repairOrder may drop some of dependencies, which must have no cycle. It returns the order of the conflicts on each register.
func repairOrder(effects []*effect, dependencies []*dependency) (added []*dependency) {
	registers := listRegisters(effects)
	if len(registers) == 0 {
		return nil
	}
	dependencies = slices.Concat(dependencies, listClockDependencies(effects))
	isSolvable := slices.Repeat([]bool{true}, len(registers))
	isForbidden := map[[2]*effect]bool{} // the repairs that have given way
	for round, isChanged := 0, true; isChanged; round++ {
		breakCycles(dependencies)
		for _, current := range dependencies {
			if current.isDropped && current.strength == strengthRepair {
				isForbidden[[2]*effect{current.from, current.to}] = true
			}
		}
		ranks := rankEffects(effects, dependencies)
		isChanged = false
		for index, accesses := range registers {
			sortByRank(accesses, ranks)
			if round == maxRepairRoundCount || !isSolvable[index] {
				continue
			}
			// An order that needs no initial value is right whatever that value was.
			var order []int
			if !slices.ContainsFunc(accesses, func(access registerAccess) bool { return access.mayRepeatValue }) {
				order = searchRegister(accesses, protocol.NewExistence(false), isForbidden)
			}
			if order == nil {
				order = searchRegister(accesses, protocol.Value{}, isForbidden)
			}
			isSolvable[index] = order != nil
			if repairs := listRepairs(accesses, order); len(repairs) > 0 {
				dependencies, isChanged = append(dependencies, repairs...), true
			}
		}
	}
	preferRecordedSources(effects, registers, dependencies)
	for _, accesses := range registers {
		added = append(added, listConflicts(accesses)...)
	}
	return added
}

func sortByRank(accesses []registerAccess, ranks map[*effect]int) {
	slices.SortStableFunc(accesses, func(first, second registerAccess) int { return cmp.Compare(ranks[first.effect], ranks[second.effect]) })
}

// countMismatches returns the number of accesses that find another value in the order of ranks.
func countMismatches(registers [][]registerAccess, ranks map[*effect]int) (count int) {
	for _, accesses := range registers {
		sortByRank(accesses, ranks)
		var value protocol.Value
		for _, access := range accesses {
			next, isPossible := access.applyTo(value)
			if value = next; !isPossible {
				value, _ = access.applyTo(protocol.Value{})
				count++
			}
		}
	}
	return count
}

// listUndecodedReads returns the overlapping writes of other fields whose reply has the value of source, but is not the whole document.
func listUndecodedReads(byTime []*effect, source *registerAccess) (reads []registerAccess) {
	member := fmt.Appendf(nil, "%q:%s", source.field, source.left.Bytes)
	for _, other := range listNeighbors(byTime, source.effect) {
		if len(other.writes) > 0 && len(source.writes) > 0 && bytes.Equal(other.writes[0].Key, source.writes[0].Key) && other.overlapsEffect(source.effect) &&
			!slices.ContainsFunc(other.statement.footprints, func(decoded protocol.Operation) bool { return bytes.Equal(decoded.Field, source.field) }) &&
			bytes.Contains(bytes.ReplaceAll(other.Reply, []byte(`": `), []byte(`":`)), member) {
			reads = append(reads, registerAccess{effect: other, found: source.left})
		}
	}
	return reads
}

// preferRecordedSources moves the first write of a field before the overlapping requests that returned its value, unless
// another register contradicts that. Such an order does not depend on the initial value. It leaves registers in the resulting order.
func preferRecordedSources(effects []*effect, registers [][]registerAccess, dependencies []*dependency) {
	attemptCount, byTime := 0, sortByTime(effects)
	for _, accesses := range registers {
		if attemptCount == maxRepairRoundCount || !slices.ContainsFunc(accesses, func(access registerAccess) bool { return access.mayRepeatValue }) {
			continue
		}
		first := slices.IndexFunc(accesses, func(access registerAccess) bool { return access.isWrite && access.left.State == protocol.StateKnown })
		if first < 0 {
			continue
		}
		var repairs []*dependency
		for _, read := range slices.Concat(accesses[:first], listUndecodedReads(byTime, &accesses[first])) {
			if read.found.State != protocol.StateKnown {
				continue
			}
			if _, isPossible := read.applyTo(accesses[first].left); !isPossible || !read.overlapsEffect(accesses[first].effect) || read.effect == accesses[first].effect {
				repairs = nil // it has shown the initial value
				break
			}
			repairs = append(repairs, &dependency{from: accesses[first].effect, to: read.effect, strength: strengthDeduction})
		}
		if len(repairs) == 0 {
			continue
		}
		attemptCount++
		previousRanks := rankEffects(effects, dependencies)
		kept := slices.DeleteFunc(slices.Clone(dependencies), func(current *dependency) bool { return current.isDropped })
		dependencies = slices.Concat(kept, repairs)
		if breakCycles(dependencies); countMismatches(registers, previousRanks) < countMismatches(registers, rankEffects(effects, dependencies)) {
			for _, current := range kept {
				current.isDropped = false
			}
			dependencies = kept
			for _, reverted := range registers {
				sortByRank(reverted, previousRanks)
			}
		}
	}
}

// listClockDependencies puts each request before those that were sent after its reply, through a chain of one node for each reply.
func listClockDependencies(effects []*effect) (dependencies []*dependency) {
	answered := slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return current.replyAccess == 0 })
	slices.SortStableFunc(answered, func(first, second *effect) int { return first.getReplyTime().Compare(second.getReplyTime()) })
	nodes := make([]effect, len(answered))
	for index, current := range answered {
		if dependencies = append(dependencies, &dependency{from: current, to: &nodes[index], strength: strengthClock}); index > 0 {
			dependencies = append(dependencies, &dependency{from: &nodes[index-1], to: &nodes[index], strength: strengthImplied})
		}
	}
	for _, current := range effects {
		if index := sort.Search(len(answered), func(index int) bool { return !answered[index].getReplyTime().Before(current.SendTime) }); index > 0 {
			dependencies = append(dependencies, &dependency{from: &nodes[index-1], to: current, strength: strengthClock})
		}
	}
	return dependencies
}

// rankEffects returns a topological order, in which an effect is as late as the time of its reply allows.
func rankEffects(effects []*effect, dependencies []*dependency) map[*effect]int {
	predecessors, ranks := map[*effect][]*effect{}, map[*effect]int{}
	for _, current := range dependencies {
		if !current.isDropped {
			predecessors[current.to] = append(predecessors[current.to], current.from)
		}
	}
	var rankEffect func(current *effect)
	rankEffect = func(current *effect) {
		if ranks[current] == 0 {
			for _, earlier := range predecessors[current] {
				rankEffect(earlier)
			}
			ranks[current] = len(ranks) + 1
		}
	}
	for _, current := range slices.SortedStableFunc(slices.Values(effects), func(first, second *effect) int { return first.getReplyTime().Compare(second.getReplyTime()) }) {
		rankEffect(current)
	}
	return ranks
}

// searchState has the accesses that are done, as all before firstIndex and a bit for each one from it on, and the register's value.
type searchState struct {
	firstIndex int
	doneMask   uint64
	value      string
	valueState protocol.State
}

// searchRegister returns the indexes of accesses in an order that gives each what it found, or nil. It prefers their present order.
func searchRegister(accesses []registerAccess, initial protocol.Value, isForbidden map[[2]*effect]bool) (order []int) {
	isVisited := map[searchState]bool{}
	var extendOrder func(firstIndex int, doneMask uint64, value protocol.Value) bool
	extendOrder = func(firstIndex int, doneMask uint64, value protocol.Value) bool {
		for ; doneMask&1 != 0; doneMask >>= 1 {
			firstIndex++
		}
		state := searchState{firstIndex, doneMask, string(value.Bytes), value.State}
		if firstIndex == len(accesses) || isVisited[state] || len(isVisited) > len(accesses)+maxSearchStateCount {
			return firstIndex == len(accesses)
		}
		isVisited[state] = true
		var skipped []*effect
		var deadline time.Time
		for offset, access := range accesses[firstIndex:min(firstIndex+searchWindowSize, len(accesses))] {
			if doneMask>>offset&1 != 0 {
				continue
			}
			if next, isPossible := access.applyTo(value); isPossible && (offset == 0 || !access.SendTime.After(deadline)) &&
				!slices.ContainsFunc(skipped, func(earlier *effect) bool {
					return earlier.connection == access.connection || isForbidden[[2]*effect{access.effect, earlier}]
				}) {
				if order = append(order, firstIndex+offset); extendOrder(firstIndex, doneMask|1<<offset, next) {
					return true
				}
				order = order[:len(order)-1]
			}
			if skipped = append(skipped, access.effect); offset == 0 || access.getReplyTime().Before(deadline) {
				deadline = access.getReplyTime()
			}
		}
		return false
	}
	if !extendOrder(0, 0, initial) {
		return nil
	}
	return order
}

// listRepairs returns the dependencies that turn the order of accesses into order.
func listRepairs(accesses []registerAccess, order []int) (repairs []*dependency) {
	for position, later := range order {
		for _, earlier := range order[max(position-searchWindowSize, 0):position] {
			if first, second := accesses[earlier], accesses[later]; earlier > later && (first.isWrite || second.isWrite) && first.effect != second.effect {
				repairs = append(repairs, &dependency{from: first.effect, to: second.effect, strength: strengthRepair})
			}
		}
	}
	return repairs
}

// listConflicts links each access to the previous write, and each write to the reads since then.
func listConflicts(accesses []registerAccess) (conflicts []*dependency) {
	start := 0
	for index, later := range accesses {
		for _, earlier := range accesses[start:index] {
			if (earlier.isWrite || later.isWrite) && earlier.connection != later.connection {
				conflicts = append(conflicts, &dependency{from: earlier.effect, to: later.effect, strength: strengthDeduction})
			}
			if !later.isWrite {
				break
			}
		}
		if later.isWrite {
			start = index
		}
	}
	return conflicts
}
