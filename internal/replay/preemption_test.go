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

// Timers queue a request for a preemption, thousands of ignored signals and another request. Their delivery takes several
// milliseconds of CPU time, in which the loop executes no instruction. The registers are the same in each iteration.
func TestPreemptionIsFoundAfterCPUTimeWithoutProgress(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -O1 -I../../client -o "$0" -`, `
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#include "generated.h"
enum { TIMER_COUNT = 5000, SECOND = 1000000000 };
volatile long count, handler_count, is_handled;
static timer_t timers[TIMER_COUNT];
static void save_count(int number) { handler_count = count; is_handled = 1; }
static long read_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * SECOND + time.tv_nsec;
}
// Sets the timers to expire in the order of their indexes, in one interrupt.
static void set_timers(long expiry) {
  for (int index = 0; index < TIMER_COUNT; index++, expiry++)
    timer_settime(timers[index], TIMER_ABSTIME, &(struct itimerspec){.it_value = {expiry / SECOND, expiry % SECOND}}, 0);
}
int main(void) {
  cpu_set_t processors = {0};
  CPU_SET(sched_getcpu(), &processors);
  sched_setaffinity(0, sizeof processors, &processors);
  signal(SIGALRM, save_count);
  signal(PREEMPT_SIGNAL, SIG_IGN);
  for (int index = 0; index < TIMER_COUNT; index++) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, ._sigev_un._tid = gettid(), .sigev_signo = index ? PREEMPT_SIGNAL : SIGALRM,
                             .sigev_value.sival_int = index == 1 || index == TIMER_COUNT - 1 ? PREEMPT_VALUE : 0};
    if (timer_create(CLOCK_MONOTONIC, &event, &timers[index])) return 1;
  }
  for (long delay = SECOND / 10;; delay *= 2) { // until the timers expire during the loop
    long expiry = read_time() + delay, start = expiry - delay / 10;
    is_handled = count = 0;
    set_timers(expiry);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){start / SECOND, start % SECOND}, 0);
    asm volatile("lea count(%%rip), %%rax; 1: pause; .nops 5; incq (%%rax); .nops 5; cmpq $0, is_handled(%%rip); jz 1b" ::: "rax", "memory");
    if (handler_count > 1) return printf("%ld\n", handler_count) < 0;
  }
}`))
	if outcome.WaitStatus != 0 {
		t.Fatalf("the outcome is %+v, expected the exit status 0", outcome)
	}
	requireReproduced(t, log, outcome)
}

// replaceChangedWords applies replaceWords to the changed words of each preemption between steps.
func replaceChangedWords(t *testing.T, log *shimtest.Log, replaceWords func([]event.ChangedWord) []event.ChangedWord) {
	t.Helper()
	for index := range log.Events[0] {
		if e := &log.Events[0][index]; e.Call == event.CallPreempt && e.Arguments[0] == 0 {
			words, err := binary.Append(nil, binary.LittleEndian, replaceWords(event.ParseChangedWords(e.Buffers.Find(event.RoleChangedWords))))
			requireNoError(t, err)
			replaced := event.Buffers(nil)
			for role, content, rest, ok := e.Buffers.Cut(); ok; role, content, rest, ok = rest.Cut() {
				if role == event.RoleChangedWords {
					content = words
				}
				replaced = replaced.Append(role, content)
			}
			e.Buffers = replaced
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

// The loop spends nearly all of its time inside one instruction, whose progress the other thread prints.
func TestPreemptionIsFoundInsideARepeatedInstruction(t *testing.T) {
	t.Parallel()
	for name, instruction := range map[string]string{"stosq": "rep stosq", "movsb": "lea 8(%rdi), %rsi; rep movsb"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -pthread -o "$0" -`, `
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
enum { WORD_COUNT = 1 << 20 };
volatile long count, words[WORD_COUNT + 1];
void *fill(void *unused) {
  asm("1: incq count(%rip); mov count(%rip), %rax; lea words(%rip), %rdi; mov $0x100000, %ecx;"
      "mov %rax, 0x100000(%rdi);"
      "`+instruction+`; jmp 1b; .nops 5");
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, fill, NULL);
  for (int index = 0; index < 5; index++) {
    for (long previous = count; count == previous;) usleep(1000);
    long sum = 0;
    for (int word = 0; word < WORD_COUNT; word += 64) sum += words[word];
    printf("%ld %ld\n", count, sum);
  }
}`))
			requireReproduced(t, log, outcome)
		})
	}
}

// The registers of the counting thread lead to a stream that another thread is compressing.
func TestPreemptionIsFoundBesideAParallelFunction(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -pthread -o "$0" - -l:libz.so.1`, `
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { SIZE = 4 << 20, STREAM_SIZE = 112, FINISH = 4 };
int deflateInit_(void *, int, const char *, int), deflate(void *, int);
struct { char *input; long input_size, total; char *output; long output_size, rest[9]; } stream;
char input[SIZE], output[2 * SIZE];
volatile long count, is_done;
void *compress(void *unused) {
  deflate(&stream, FINISH);
  is_done = 1;
}
void *increment(void *unused) {
  asm("mov stream+56(%rip), %rbx; add $128, %rbx;" // the positions in the state of deflate
      "xor %ecx, %ecx; 1: inc %rcx; mov %rcx, count(%rip); pause; jmp 1b; .nops 5");
}
int main(void) {
  pthread_t threads[2];
  for (int index = 0; index < SIZE; index++) input[index] = rand() & 15;
  deflateInit_(&stream, 6, "1", STREAM_SIZE);
  stream.input = input, stream.input_size = SIZE, stream.output = output, stream.output_size = 2 * SIZE;
  pthread_create(&threads[0], NULL, increment, NULL);
  pthread_create(&threads[1], NULL, compress, NULL);
  for (int index = 0; index < 5 && !is_done; index++) {
    usleep(5000);
    printf("%ld\n", count);
  }
  fflush(stdout);
  _exit(0);
}`))
	requireReproduced(t, log, outcome)
}
