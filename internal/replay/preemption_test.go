package replay_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// recordCounter records a thread that repeats loopBody, which is assembly, while another prints the count.
func recordCounter(t *testing.T, loopBody string, flags ...string) (*shimtest.Log, shimtest.Outcome) {
	t.Helper()
	log, outcome := shimtest.Record(t, runCompiler(t, `source=$1; shift; printf %s "$source" | gcc -xc -pthread -o "$0" "$@" -`, append([]string{`
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
volatile long count;
void *increment(void *unused) { asm("1: ` + loopBody + `; jmp 1b; .nops 5"); }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, increment, NULL);
  for (long previous = 0, index = 0; index < 2; index++) {
    while (count == previous) usleep(1000);
    printf("%ld\n", previous = count);
  }
}`}, flags...)...))
	if !slices.ContainsFunc(log.Events[0], func(e event.Event) bool { return e.Call == event.CallPreempt && e.Arguments[0] == 0 }) {
		t.Fatal("no thread was preempted between steps")
	}
	return log, outcome
}

// No branch of these loops leads to the first bytes after another instruction's start, where each pass would trap.
func TestPreemptionIsFoundByItsRegisters(t *testing.T) {
	t.Parallel()
	const padding = "; .nops 5"
	for name, loopBody := range map[string]string{
		"relative operands": "mov count(%rip), %rax; inc %rax; mov %rax, count(%rip); cmpq $0, count(%rip); jz 1b",
		"calls":             "call 2f; mov %rcx, count(%rip); jmp 1b" + padding + "; 2: inc %rcx; ret" + padding,
		"indirect calls":    "lea 2f(%rip), %rax; mov %rax, 128(%rsp); call *128(%rsp); mov %rcx, count(%rip); jmp 1b" + padding + "; 2: inc %rcx; ret" + padding,
		"counter in memory": "lea count(%rip), %rax; incq (%rax)",
		"flags":             "stc; inc %r13; mov %r13, %rdx; adc $0, %rdx; mov %rdx, count(%rip)",
	} {
		for _, flag := range []string{"-pie", "-static"} {
			t.Run(name+flag, func(t *testing.T) {
				t.Parallel()
				log, outcome := recordCounter(t, loopBody, flag)
				requireReproduced(t, log, outcome)
			})
		}
	}
}

// replaceChangedWords applies replaceWords to the changed words of each preemption between steps.
func replaceChangedWords(t *testing.T, log *shimtest.Log, replaceWords func([]event.ChangedWord) []event.ChangedWord) {
	t.Helper()
	for index := range log.Events[0] {
		if e := &log.Events[0][index]; e.Call == event.CallPreempt && e.Arguments[0] == 0 {
			words, err := binary.Append(nil, binary.LittleEndian, replaceWords(event.ParseChangedWords(e.Buffers.Find(event.RoleChangedWords))))
			requireNoError(t, err)
			e.Buffers = event.Buffers(nil).Append(event.RoleStruct, e.Buffers.Find(event.RoleStruct)).Append(event.RoleChangedWords, words)
		}
	}
}

// A fault at each pass would exceed the timeouts of the search.
func TestPreemptionIsFoundDespiteUnmappedWord(t *testing.T) {
	t.Parallel()
	log, outcome := recordCounter(t, "lea count(%rip), %rax; incq (%rax)")
	replaceChangedWords(t, log, func(words []event.ChangedWord) []event.ChangedWord {
		return slices.Insert(words, 0, event.ChangedWord{Address: 0x1000})
	})
	requireReproduced(t, log, outcome)
}

// The timer of the search nearly always expires in the breakpoint's stub or in the shim, where the thread cannot stop.
func TestFailedPreemptionSearchOfTightLoopEnds(t *testing.T) {
	replay.SetSearchTimeout(t, 10*time.Millisecond)
	log, _ := recordCounter(t, "incq count(%rip)")
	replaceChangedWords(t, log, func(words []event.ChangedWord) []event.ChangedWord {
		for _, word := range words { // no pass can match both values
			words = append(words, event.ChangedWord{Address: word.Address, Value: word.Value + 1})
		}
		return words
	})
	if divergence := startReplay(t, log, replay.Options{StallTimeout: time.Second}).requireStatus(t, replay.StatusGap).Divergence; divergence.Actual == nil {
		t.Errorf("the replay halted because %s, expected the write of another count", divergence.Reason)
	}
}

// The registers are the same in each iteration, and earlier releases recorded no changed words.
func TestDifferenceAfterApproximatedPreemptionIsGap(t *testing.T) {
	t.Parallel()
	log, _ := recordCounter(t, "incq count(%rip)")
	for index := range log.Events[0] {
		if e := &log.Events[0][index]; e.Call == event.CallPreempt && e.Arguments[0] == 0 {
			e.Buffers = event.Buffers(nil).Append(event.RoleStruct, e.Buffers.Find(event.RoleStruct))
		}
	}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		if gap := startReplay(t, log, options).requireStatus(t, replay.StatusGap).Divergence.Gap; gap.Kind != event.GapConcurrentThreads {
			t.Errorf("the gap is %+v, expected concurrent_threads", gap)
		}
	})
}
