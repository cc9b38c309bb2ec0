package shim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

// The kernel and glibc are the oracle: each case of a program in testdata prints the same
// and ends in the same way natively, recorded and replayed.
func TestShimKeepsNativeSemantics(t *testing.T) {
	cluster := testcluster.Start(t)
	for _, source := range []string{"signals", "threads", "memory", "waits", "limits", "namespaces", "semaphores", "filters", "copies", "messages"} {
		program := filepath.Join(t.TempDir(), source)
		testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-w", "-fexceptions", "-pthread", "-rdynamic", "-Wl,-z,now", "-o", program, "testdata/"+source+".c", "-lm"))
		for name := range strings.FieldsSeq(testcluster.RequireOutput(t, cluster.NewProgramCommand(program))) {
			t.Run(name, func(t *testing.T) {
				script := []string{"bash", "-c", `exec 2>/dev/null; "$0" "$1"; echo "exit status $?"`, program, name}
				native := testcluster.RequireOutput(t, cluster.NewProgramCommand(script[0], script[1:]...))
				recorded := testcluster.RequireOutput(t, cluster.NewCommand(append([]string{"record", "--required", "--run", name}, script...)...))
				if recorded != native {
					t.Fatalf("recorded output:\n%s\nnative output:\n%s", recorded, native)
				}
				if replayed := testcluster.RequireOutput(t, cluster.NewCommand("replay", name)); replayed != native {
					t.Errorf("replayed output:\n%s\nnative output:\n%s", replayed, native)
				}
			})
		}
	}
}

func TestReplayContinuesPastExecOfAnotherUser(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("setuid needs root")
	}
	cluster := testcluster.Start(t)
	cluster.AppendConfig("[recording]\nlink_sudo = false\n")
	recorded := cluster.RequireSuccess("record", "--required", "--run", "user", "bash", "-c", `echo "$(setpriv --reuid=54321 date +%N) $?"`)
	if replayed := cluster.RunCommand("replay", "user"); replayed.ExitStatus != 0 || replayed.Stdout != recorded || !strings.Contains(replayed.Stderr, "permission denied") {
		t.Errorf("replayed %+v, expected output %q and a note of the gap", replayed, recorded)
	}
}

func TestDeferredSignalGetsTheHandlerOfItsArrival(t *testing.T) {
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-pthread", "-o", program, "testdata/removed_handler.c"))
	if recorded, replayed := cluster.RequireSuccess("record", "--required", "--run", "removed", program), cluster.RequireSuccess("replay", "removed"); recorded != "handled\n" || replayed != recorded {
		t.Errorf("recorded %q and replayed %q, expected that the handler runs", recorded, replayed)
	}
}

func TestDeviceControlsReplayAllThatTheyWrite(t *testing.T) {
	cluster := testcluster.Start(t)
	recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "unshare", "--map-root-user", "--net", python, "testdata/device_controls.py")
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded {
		t.Errorf("replayed output:\n%s\nrecorded output:\n%s", replayed, recorded)
	}
}

// The callback runs inside the hook of SSL_read.
func TestHookIsUnwound(t *testing.T) {
	const source = `
#include <cstdio>
#include <dlfcn.h>
#include <pthread.h>
extern "C" {
void *TLS_client_method(), *SSL_CTX_new(void *), *SSL_new(void *), SSL_set_connect_state(void *), SSL_set_info_callback(void *, void *);
int SSL_read(void *, void *, int);
}
struct Guard { ~Guard() { puts("destroyed"); } };
static void *read_reply(void *callback) try {
  Guard guard;
  void *session = SSL_new(SSL_CTX_new(TLS_client_method()));
  SSL_set_connect_state(session);
  SSL_set_info_callback(session, callback);
  SSL_read(session, &guard, 1);
  return nullptr;
} catch (int) { return puts("caught"), nullptr; }
int main() {
  if (!dlsym(RTLD_DEFAULT, "_dl_find_object")) return 0;
  void (*callbacks[])() = {[] { throw 1; }, [] { pthread_cancel(pthread_self()); pthread_testcancel(); }};
  pthread_t thread;
  for (auto callback : callbacks) pthread_create(&thread, nullptr, read_reply, (void *)callback), pthread_join(thread, nullptr);
}`
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-c", `printf %s "$1" | g++ -xc++ -pthread -o "$0" - -l:libssl.so.3 -ldl`, program, source))
	native := testcluster.RequireOutput(t, cluster.NewProgramCommand(program))
	if native == "" {
		t.Skip("the test needs glibc 2.35")
	}
	if recorded := cluster.RunCommand("record", "--required", "--run", "job", program); recorded.Stdout != native {
		t.Fatalf("recorded %+v, expected the output %q", recorded, native)
	}
	requireReplay(t, cluster, "job", native)
}

// Copies of env and echo have the names of Valgrind's launcher and tool. Other programs may have that suffix too.
func TestToolOfValgrindRunsUnrecorded(t *testing.T) {
	for launcher, expectedGapCount := range map[string]int{"valgrind.bin": 1, "env": 0} {
		log, outcome := shimtest.Record(t, "sh", "-ec",
			`cd "$0"; cp /usr/bin/env $1; cp /bin/echo none-amd64-linux; exec ./$1 ./none-amd64-linux done`, t.TempDir(), launcher)
		if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "done\n" || len(gaps) != expectedGapCount {
			t.Errorf("under %s the outcome is %+v with the gaps %v, expected %d gaps", launcher, outcome, gaps, expectedGapCount)
		}
	}
}
