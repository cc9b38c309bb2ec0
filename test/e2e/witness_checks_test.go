package e2e

import (
	"fmt"
	"testing"
)

// checkPrelude adds to witnessPrelude. A futex wait is no access, so all checks of poll_until precede one Entry.
const checkPrelude = `
import threading
def poll_until(is_true):
    while not is_true():
        threading.Event().wait(0.02)
def print_from_child():
    if pid := os.fork():
        os.waitpid(pid, 0)
        os._exit(0)
def poll_in_child(is_true):
    if not (pid := os.fork()):
        is_true()
        poll_from_false(is_true)
        os._exit(0)
    os.waitpid(pid, 0)
def poll_from_false(is_true):
    os.mkdir("polling")
    poll_until(is_true)
def await_poller():
    publish_number(os.getpid())
    wait_until(lambda: os.stat("polling"))
    print_first()
`

// The edges from a fork and from an exit start at their entries, so the edge to a check must hold those.
func TestEntryAfterCheckFollowsWhatTheCheckShowed(t *testing.T) {
	t.Parallel()
	cases := map[string][2]string{
		"continued": {`pid = read_number(); time.sleep(0.05); os.kill(pid, 19); print_first(); os.kill(pid, 18)`,
			`import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [18]); publish_number(os.getpid()); poll_until(signal.sigpending); print_from_child()`},
	}
	for name, sources := range map[string][2]string{
		"proc":     {``, `not os.path.exists(f"/proc/{pid}")`},
		"two-pids": {``, `not os.path.exists(f"/proc/{pid}/exe") and not os.path.exists("/proc/999999999")`},
		"listing":  {``, `str(pid) not in os.listdir("/proc")`},
		"output":   {``, `os.stat("first.out").st_size`},
		"flag":     {`os.mkdir("flag")`, `os.path.exists("flag")`},
		"linked":   {`os.mkdir("run/flag")`, `os.path.exists("link/flag")`},
		"excess":   {`os.mkdir("flag")`, `any([os.path.exists(name) for name in ["flag", *map(str, range(20))]])`},
	} {
		first := "await_poller(); " + sources[0]
		cases[name+"-then-fork"] = [2]string{first, fmt.Sprintf(`pid = read_number(); is_true = lambda: %s; is_true(); poll_from_false(is_true); print_from_child()`, sources[1])}
		cases[name+"-then-exit"] = [2]string{first, fmt.Sprintf(`pid = read_number(); poll_in_child(lambda: %s)`, sources[1])}
	}
	newFixture(t).requireWitnessedOrder(witnessPrelude+checkPrelude, cases)
}
