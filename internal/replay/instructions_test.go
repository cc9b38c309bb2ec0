package replay_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/model/processor/processortest"
	"reprise/internal/replay"
)

func runCompiler(t *testing.T, command string, arguments ...string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "program")
	build := exec.CommandContext(t.Context(), "sh", append([]string{"-c", command, path}, arguments...)...)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return path
}

func compileInstructions(t *testing.T, flags ...string) string {
	t.Helper()
	return runCompiler(t, `gcc -O2 -pthread -o "$0" testdata/instructions.c "$@"`, flags...)
}

// requireSuccessWithoutGap permits preemptions, which depend on the scheduler. The caller must check the replay.
func requireSuccessWithoutGap(t *testing.T, log *shimtest.Log, outcome shimtest.Outcome) {
	t.Helper()
	gaps := log.ListProcesses()[0].ListGapsExceptPreemptions()
	if outcome.WaitStatus != 0 || !regexp.MustCompile(`^\w.*\n`).MatchString(outcome.Stdout) || len(gaps) > 0 {
		t.Fatalf("the outcome is %+v with the gaps %v, expected output and no gap", outcome, gaps)
	}
}

func TestUnreproducibleMemoryHaltsAtGap(t *testing.T) {
	t.Parallel()
	const source = `
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static char stack[65536];
static volatile long value;
static long run_code(const char *code, int is_discarded) {
  char *page = __builtin_strcpy(mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code);
  long result = ((long (*)(void))page)();
  return is_discarded ? munmap(page, 4096) + result : result;
}
static int store_pid(void *unused) { return !(value = getpid()); }
int main(void) { STATEMENTS; printf("%ld\n", value); }`
	path := writeFile(t, filepath.Join(t.TempDir(), "program.c"), source)
	for detail, statements := range map[string]string{
		"replay needs that range": `mmap((void *)0x600000000000, 1 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)`,
		"madvise discarded code":  `madvise((void *)((long)main & ~4095), 4096, MADV_DONTNEED); value = __builtin_ia32_rdtsc()`,
		"generated may have":      `value = run_code("\x48\x0f\xc7\xf0\xc3", 0)`,
		"such as rdrand":          `value = run_code("\x48\x0f\xc7\xf0\xc3", 1)`,
		"/mem are not repeated":   `pwrite(open("/proc/self/mem", O_RDWR), "1", 1, (long)&value)`,
		"such as rdtsc or lsl":    `asm(".subsection 1\n1: rdtsc\nret\n.data\n2: .quad 1b\n.text 0\ncall *2b(%%rip)" : "=a"(value) : : "rdx")`,
		"ran in its memory":       `clone(store_pid, stack + sizeof stack, CLONE_VM | SIGCHLD, 0); wait(0)`,
	} {
		log, _ := shimtest.Record(t, runCompiler(t, `gcc -o "$0" "$@"`, "-DSTATEMENTS="+statements, path))
		result := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap)
		gap := result.Processes[0].Gap
		if result.Divergence != nil {
			gap = *result.Divergence.Gap
		}
		if !strings.Contains(gap.Detail, detail) {
			t.Errorf("%s halted at %+v, expected a gap with %q", statements, gap, detail)
		}
	}
}

func TestTableAmongStrippedCodeKeepsItsContent(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -s -o "$0" -`, `
#include <stdio.h>
asm("get_table: lea 1f(%rip), %rax\nret\n1: .long 0xc390310f");
unsigned *get_table(void);
int main(void) { printf("%x\n", *get_table()); }`))
	if outcome.Stdout != "c390310f\n" {
		t.Fatalf("the outcome is %+v, expected the table's value", outcome)
	}
	requireReproduced(t, log, outcome)
}

func TestDivergenceBesideHarmlessGeneratedCodeIsNoGap(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, compileInstructions(t), "generated")
	log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WRITE)].Buffers.Find(event.RolePayload)[0]++
	startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusDiverged)
}

func TestInstructionsAreReproduced(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"-pie", "-static", "-static-pie"} {
		program := compileInstructions(t, flag)
		for _, name := range []string{"operands", "threads", "vsyscall"} {
			t.Run(name+flag, func(t *testing.T) {
				log, outcome := shimtest.Record(t, program, name)
				requireSuccessWithoutGap(t, log, outcome)
				requireReproduced(t, log, outcome)
			})
		}
	}
}

func TestGoThreadsArePreemptedAtSteps(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `CGO_ENABLED=0 go build -ldflags=-s -o "$0" ./testdata/gospin`))
	requireSuccessWithoutGap(t, log, outcome)
	requirePreemptionAtStep(t, log)
	requireReproduced(t, log, outcome)
}

func requirePreemptionAtStep(t *testing.T, log *shimtest.Log) {
	t.Helper()
	isAtStep := func(e event.Event) bool { return e.Call == event.CallPreempt && e.Arguments[0] != 0 }
	if !slices.ContainsFunc(log.Events[0], isAtStep) {
		t.Fatal("no thread was preempted at a step")
	}
}

func recordOnProcessor(t *testing.T, identity processor.Identity, argv ...string) (*shimtest.Log, shimtest.Outcome) {
	t.Helper()
	log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Processor: identity}, argv...)
	requireSuccessWithoutGap(t, log, outcome)
	return log, outcome
}

func TestRecordedProcessorIsEmulated(t *testing.T) {
	t.Parallel()
	argv := []string{"env", "LD_LIBRARY_PATH=/nonexistent", compileInstructions(t), "identity"}
	for name, identity := range processortest.Identities {
		t.Run(name, func(t *testing.T) {
			log, recorded := recordOnProcessor(t, identity, argv...)
			for _, avoidsFaults := range []bool{false, true} {
				session := startReplay(t, log, replay.Options{AvoidsCPUIDFaults: avoidsFaults})
				if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
					t.Errorf("with AvoidsCPUIDFaults %v replayed %+v, recorded %+v", avoidsFaults, replayed, recorded)
				}
			}
			if name == "other-vendor" || name == "other-sizes" { // these differ from every host
				log.ListProcesses()[0].Script.Processor = ""
				startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusDiverged)
			}
		})
	}
}

func TestGeneratedCodeSeesTheRecordedProcessor(t *testing.T) {
	t.Parallel()
	if information, _ := os.ReadFile("/proc/cpuinfo"); !strings.Contains(string(information), "cpuid_fault") {
		t.Skip("this processor cannot make cpuid fault")
	}
	program := compileInstructions(t)
	log, outcome := recordOnProcessor(t, processortest.Identities["other-vendor"], program, "generated")
	if _, native := shimtest.Record(t, program, "generated"); native == outcome {
		t.Fatalf("the vendor is %q on both processors", outcome.Stdout)
	}
	requireReproduced(t, log, outcome)
	if gap := startReplay(t, log, replay.Options{AvoidsCPUIDFaults: true}).requireStatus(t, replay.StatusGap).Divergence.Gap; !strings.Contains(gap.Detail, "cpuid") {
		t.Errorf("the gap is %+v, expected one about cpuid", gap)
	}
}

func TestGeneratedRDTSCIsGap(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, compileInstructions(t), "generated rdtsc")
	if gap := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence.Gap; !strings.Contains(gap.Detail, "generated executed rdtsc") {
		t.Errorf("the gap is %+v, expected one about generated code", gap)
	}
}

func TestMissingFeatureIsNamed(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, compileInstructions(t), "active")
	smaller := replay.Options{Processor: processortest.RemoveFeatures(processor.GetHost(), "avx2")}
	if divergence := startReplay(t, log, smaller).requireStatus(t, replay.StatusGap).Divergence; !strings.Contains(divergence.Gap.Detail, "lacks avx2,") {
		t.Errorf("the gap is %+v, expected one that names avx2", divergence.Gap)
	} else if printed := string(divergence.Actual.Buffers.Find(event.RolePayload)); printed != "avx 1 avx2 0 0\n" {
		t.Errorf("the replayed program printed %q, expected that glibc and cpuid withhold only avx2", printed)
	}

	// A program that does not show the features takes other instructions to the same calls.
	smaller.Processor = processortest.RemoveFeatures(smaller.Processor, "xsavec")
	for _, flag := range []string{"-pie", "-static"} {
		log, outcome := shimtest.Record(t, "env", "LD_LIBRARY_PATH=/nonexistent", compileInstructions(t, flag), "vsyscall")
		if session := startReplay(t, log, smaller); session.getOutcome(session.requireStatus(t, replay.StatusReproduced)) != outcome {
			t.Errorf("the program that was linked with %s did not print %+v", flag, outcome)
		}
	}

	const fma4 = 1 << 16 // no processor has both this and AVX2, except for AMD's Excavator
	log.ListProcesses()[0].Script.Processor = processor.Identity{{Number: 0x80000001, Subleaf: processor.AnySubleaf, Registers: processor.Registers{processor.ECX: fma4}}}.Encode()
	if warning := replay.CheckProcessor(log.ListProcesses(), []int{0}); warning == nil || !strings.Contains(warning.Error(), "lacks fma4,") {
		t.Errorf("the warning is %v, expected one that names fma4", warning)
	}
}

func TestBaselineReplaysOnSmallerProcessor(t *testing.T) {
	t.Parallel()
	baseline := processortest.Identities["x86-64-v3"]
	log, recorded := recordOnProcessor(t, baseline, "env", "LD_LIBRARY_PATH=/nonexistent", compileInstructions(t), "identity")
	session := startReplay(t, log, replay.Options{Processor: baseline})
	if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
		t.Errorf("replayed %+v, recorded %+v", replayed, recorded)
	}
}

func TestUnscannedCodeIsGapIfItMatters(t *testing.T) {
	t.Parallel()
	stoppedAgent, earlierAgent := ring.DefaultParameters, ring.DefaultParameters
	stoppedAgent.ScannerPath, earlierAgent.Features = filepath.Join(t.TempDir(), "absent"), 0
	for _, options := range []shimtest.Options{{Ring: stoppedAgent}, {Ring: earlierAgent}} {
		log, outcome := shimtest.RecordWith(t, options, "date", "+%N")
		requireReproduced(t, log, outcome)

		log, _ = shimtest.RecordWith(t, options, compileInstructions(t), "operands")
		if gap := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence.Gap; !strings.Contains(gap.Detail, "rdtsc") {
			t.Errorf("the gap is %+v, expected one about rdtsc", gap)
		}
	}
}

func TestUnscannedFileIsBlamedBeforeGeneratedCode(t *testing.T) {
	t.Parallel()
	stoppedAgent := ring.DefaultParameters
	stoppedAgent.ScannerPath = filepath.Join(t.TempDir(), "absent")
	log, _ := shimtest.RecordWith(t, shimtest.Options{Ring: stoppedAgent}, runCompiler(t, `printf %s "$1" | gcc -xc -o "$0" -`, `
#include <stdio.h>
#include <sys/mman.h>
int main(void) {
  mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  printf("%llu", __builtin_ia32_rdtsc());
}`))
	if gap := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence.Gap; !strings.Contains(gap.Detail, "or cpuid in") {
		t.Errorf("the gap is %+v, expected one that names a file", gap)
	}
}

func TestExecutableStackIsReproduced(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -zexecstack -o "$0" -`, `
#include <stdio.h>
int main(void) {
  char code[] = "\x48\x89\xe0\xc3"; // mov %rsp, %rax; ret
  printf("%p\n", ((void *(*)(void))code)());
}`))
	requireSuccessWithoutGap(t, log, outcome)
	requireReproduced(t, log, outcome)
}

func TestGoPlaintextIsRecorded(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `CGO_ENABLED=0 go build -ldflags=-s -o "$0" ./testdata/gotls`))
	requireSuccessWithoutGap(t, log, outcome)
	clientDescriptor := log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_CONNECT)].Arguments[0]
	var plaintext []byte
	for _, e := range log.Events[0] {
		for role := range e.Buffers.All() {
			if role == event.RoleUnscanned {
				t.Errorf("event %d maps a file that was not scanned", e.Index)
			}
		}
		if (e.Call == event.CallTLSRead || e.Call == event.CallTLSWrite) && e.Arguments[1] == clientDescriptor {
			plaintext = append(plaintext, e.Buffers.Find(event.RolePayload)...)
		}
	}
	if string(plaintext) != outcome.Stdout {
		t.Errorf("the client's plaintext is %q, expected %q", plaintext, outcome.Stdout)
	}
	requireReproduced(t, log, outcome)
}
