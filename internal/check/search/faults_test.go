package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/analysis/protocol"
)

// This model adds a lock that expires, and a store whose reply is lost. An execution has at most one of the two.

const (
	opLease   = opUnlock + 1 + iota // repeats until the lock is free, and stores the owner
	opVerify                        // skips an instruction unless the script owns the lock
	opFence                         // stores if the script owns the lock
	opRelease                       // frees the lock if the script owns it
	opSend                          // an opStore whose reply may be lost
)

type faultState struct {
	modelState
	hasFault bool
	// lateStore has the value as its operand, unless it is zero.
	lateStore instruction
	// hasWaited stands for a script that remembers a failed try.
	hasWaited [maxScriptCount]bool
}

func newRequest(register int, isWrite bool) Request {
	kind := map[bool]protocol.Kind{false: protocol.KindRead, true: protocol.KindWrite}[isWrite]
	key := fmt.Append(nil, register)
	return Request{MayWrite: isWrite, Operations: []protocol.Operation{{Kind: kind, Namespace: key, Key: key}}}
}

// executeRequest runs the next instruction of a script.
func (s *faultState) executeRequest(script int, next instruction, fault Fault) []Request {
	isOwner, lock := s.registers[lockRegister] == script+1, &s.registers[lockRegister]
	if next.opcode < opLease {
		return []Request{newRequest(next.register, s.execute(script, next))}
	}
	s.counters[script]++
	value, isWrite := s.accumulators[script]+next.operand, false
	switch {
	case next.opcode == opLease && *lock == 0:
		*lock, isWrite = script+1, true
	case next.opcode == opLease:
		s.counters[script]--
		s.hasWaited[script] = true
	case next.opcode == opVerify && !isOwner:
		s.counters[script]++
	case next.opcode == opRelease && isOwner:
		*lock, isWrite = 0, true
	case next.opcode == opFence && isOwner:
		s.registers[next.register] = value
		return []Request{newRequest(next.register, true), newRequest(lockRegister, false)}
	case next.opcode == opSend && (fault == FaultNone || fault == FaultApplied):
		s.registers[next.register], s.hasFault = value, s.hasFault || fault != FaultNone
		return []Request{newRequest(next.register, true)}
	case next.opcode == opSend:
		if s.hasFault = true; fault == FaultLate {
			s.lateStore = instruction{opStore, next.register, value}
		}
		return nil
	}
	return []Request{newRequest(lockRegister, isWrite)}
}

func (s *faultState) executeLateStore() []Request {
	late := s.lateStore
	s.registers[late.register], s.lateStore = late.operand, instruction{}
	return []Request{newRequest(late.register, true)}
}

func (s *faultState) expireLock() []Request {
	s.registers[lockRegister], s.hasFault = 0, true
	return []Request{newRequest(lockRegister, true)}
}

func (m model) enumerateFaultEnds(state faultState, isVisited, isEnd map[faultState]bool) {
	if isVisited[state] {
		return
	}
	isVisited[state] = true
	for script, program := range m {
		for fault := range FaultExpiry {
			if counter := state.counters[script]; counter < len(program) &&
				(fault == FaultNone || program[counter].opcode == opSend && !state.hasFault) {
				next := state
				next.executeRequest(script, program[counter], fault)
				m.enumerateFaultEnds(next, isVisited, isEnd)
			}
		}
	}
	if next := state; state.registers[lockRegister] != 0 && !state.hasFault {
		next.expireLock()
		m.enumerateFaultEnds(next, isVisited, isEnd)
	}
	if next := state; state.lateStore != (instruction{}) {
		next.executeLateStore()
		m.enumerateFaultEnds(next, isVisited, isEnd)
	} else if m.hasEnded(state.modelState) {
		isEnd[state] = true
	}
}

func (m model) executeFaultPlan(plan Plan) (trace Trace, state faultState) {
	scheduler := NewScheduler(plan)
	var enabled []Transition
	for script := range m {
		enabled = append(enabled, Transition{ID: ID{Cause: NoCause, Script: script}})
	}
	for len(enabled) > 0 && !scheduler.HasLivelock {
		decision := scheduler.SelectStep(trace.Steps, enabled)
		step := Step{Transition: enabled[decision.Index], Fault: decision.Fault}
		enabled = slices.Delete(enabled, decision.Index, decision.Index+1)
		enable := func(kind Kind, signature uint64) {
			id := ID{Cause: len(trace.Steps), Script: step.Script, Kind: kind}
			enabled = append(enabled, Transition{ID: id, Signature: signature, Remaining: time.Hour})
		}
		program, oldOwner := m[step.Script], state.registers[lockRegister]
		switch step.Kind {
		case KindRequest:
			next := program[state.counters[step.Script]]
			step.Identity = HashValues(step.Signature, uint64(state.counters[step.Script]))
			step.Footprint.Requests = state.executeRequest(step.Script, next, step.Fault)
			step.HasWritten = step.Footprint.MayWrite() && next.register != lockRegister
			step.Reply = uint64(min(oldOwner, 1))
		case KindLate:
			step.Footprint.Requests = state.executeLateStore()
		case KindExpiry:
			step.Footprint.Requests = state.expireLock()
		default:
		}
		if counter := state.counters[step.Script]; step.Kind <= KindRequest && counter < len(program) {
			enable(KindRequest, HashValues(uint64(program[counter].opcode), uint64(program[counter].register)))
		}
		if step.Fault == FaultLate {
			enable(KindLate, 0)
		}
		if owner := state.registers[lockRegister]; owner == 0 {
			enabled = slices.DeleteFunc(enabled, func(next Transition) bool { return next.Kind == KindExpiry })
		} else if owner != oldOwner {
			enable(KindExpiry, 0)
		}
		if index := slices.IndexFunc(enabled, func(next Transition) bool { return next.Kind == KindExpiry }); index >= 0 {
			footprint := Footprint{Requests: []Request{newRequest(lockRegister, true)}}
			step.Leases = []Lease{{ID: enabled[index].ID, Footprint: footprint}}
		}
		trace.Steps = append(trace.Steps, step)
	}
	scheduler.CompleteTrace(&trace)
	return trace, state
}

func listSends(steps []Step) (indexes []int) {
	for index, step := range steps {
		for register := range lockRegister {
			if step.Kind == KindRequest && step.Signature == HashValues(uint64(opSend), uint64(register)) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func (m model) searchFaultEnds(t *testing.T) (isEnd map[faultState]bool, classCount, attemptCount int) {
	t.Helper()
	isEnd, search := map[faultState]bool{}, New(Options{SelectFaultSteps: listSends})
	for plan, hasPlan := search.SelectPlan(); hasPlan; plan, hasPlan = search.SelectPlan() {
		trace, state := m.executeFaultPlan(plan)
		if attemptCount++; trace.HasDiverged || trace.HasLivelock || attemptCount > 20_000 {
			t.Fatalf("%v: attempt %d diverged or hangs, or the search does not end", m, attemptCount)
		}
		isEnd[state] = true
		search.AddTrace(&trace, false)
	}
	coverage := search.GetCoverage()
	return isEnd, coverage.OrderCount + coverage.FaultCount + coverage.ExpiryCount, attemptCount
}

func drawFaultModel(random *rand.Rand) (drawn model) {
	drawSection := func(opcodes ...opcode) (section []instruction) {
		for range 1 + random.IntN(2) {
			next := instruction{opcodes[random.IntN(len(opcodes))], random.IntN(lockRegister), 1 + random.IntN(9)}
			section = append(section, next)
		}
		return section
	}
	release := instruction{[]opcode{opRelease, opUnlock}[random.IntN(2)], lockRegister, 0}
	if random.IntN(20) == 0 {
		for range 3 {
			drawn = append(drawn, []instruction{{opLease, lockRegister, 0}, drawSection(opFence, opStore)[0], release})
		}
		return drawn
	}
	for range 2 {
		program := drawSection(opLoad, opStore, opSend)
		if random.IntN(4) > 0 { // no skip reaches the release
			program = slices.Concat(program[1:], []instruction{{opLease, lockRegister, 0}},
				drawSection(opLoad, opStore, opCompare, opVerify, opFence, opSend), drawSection(opLoad, opStore, opFence),
				[]instruction{release})
		}
		drawn = append(drawn, program)
	}
	return drawn
}

func TestSearchReachesEveryFinalStateOfEveryExpiryAndFault(t *testing.T) {
	var totalStateCount, totalClassCount, totalAttemptCount int
	for seed := range uint64(150) {
		drawn, expected := drawFaultModel(rand.New(rand.NewPCG(seed, 0))), map[faultState]bool{}
		drawn.enumerateFaultEnds(faultState{}, map[faultState]bool{}, expected)
		actual, classCount, attemptCount := drawn.searchFaultEnds(t)
		if !maps.Equal(actual, expected) {
			t.Errorf("seed %d, %v: %d final states, expected %d", seed, drawn, len(actual), len(expected))
		}
		totalStateCount += len(expected)
		totalClassCount += classCount
		totalAttemptCount += attemptCount
	}
	t.Logf("%d final states, %d classes, %d attempts", totalStateCount, totalClassCount, totalAttemptCount)
}

func TestIndependentStepsAddNoAttemptsWithAnExpiryOrAFault(t *testing.T) {
	countAttempts := func(independentCount int) int {
		var scripts model
		for script := range 2 { // only script 0 writes register 1
			independent := slices.Repeat([]instruction{{opStore, 1, 1}}, independentCount*(1-script))
			scripts = append(scripts, slices.Concat(
				independent, []instruction{{opLease, lockRegister, 0}}, independent, []instruction{{opSend, 0, 1}},
				independent, []instruction{{opRelease, lockRegister, 0}}, independent))
		}
		_, _, attemptCount := scripts.searchFaultEnds(t)
		return attemptCount
	}
	if actual, expected := countAttempts(10), countAttempts(1); actual != expected {
		t.Errorf("40 independent steps take %d attempts, expected %d as with 4", actual, expected)
	}
}
