package e2e

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/driver"
)

// The scripts witness their own order, so a missing edge shows, which no check of the product's edges can see.
// print_first computes, so that a replay without a gate prints SECOND earlier.
const witnessPrelude = `
import ctypes, fcntl, os, select, socket, subprocess, sys, time
libc = ctypes.CDLL(None)
def print_first():
    sum(range(30_000_000))
    os.write(1, b"FIRST\n")
def wait_until(get_result):
    while True:
        try:
            if result := get_result():
                return result
        except OSError:
            pass
        time.sleep(0.02)
def publish_number(number):
    with open("number", "w") as file:
        file.write(str(number))
def read_number():
    return int(wait_until(lambda: open("number").read()))
def bind_port():
    server = socket.socket()
    server.bind(("127.0.0.1", 0))
    publish_number(server.getsockname()[1])
    return server
def accept_client():
    server = bind_port()
    server.listen()
    return server.accept()[0]
def connect_client():
    return wait_until(lambda: socket.create_connection(("127.0.0.1", read_number())))
def connect_path(socket_type):
    client = socket.socket(socket.AF_UNIX, socket_type)
    wait_until(lambda: client.connect_ex("link/agent.sock") == 0)
    return client
def bind_path(socket_type):
    server = socket.socket(socket.AF_UNIX, socket_type)
    server.bind("run/agent.sock")
    return server
def open_queue():
    return libc.mq_open(b"/witness-%d" % read_number(), os.O_CREAT | os.O_RDWR, 0o600, None)
`

// witnessCases has the script that prints FIRST, and what the other does before it prints SECOND.
var witnessCases = map[string][2]string{
	"listen":     {`server = bind_port(); print_first(); server.listen(); server.accept()`, `connect_client()`},
	"poll-close": {`client = connect_client(); print_first(); client.close()`, `select.select([accept_client()], [], [])`},
	"fast-open": {`port = read_number(); print_first(); socket.socket().sendto(b"x", socket.MSG_FASTOPEN, ("127.0.0.1", port))`,
		`accept_client().recv(1)`},
	"computing-child": {`client = connect_client(); child = subprocess.Popen([sys.executable, "-c", "print(); sum(range(90_000_000))"], stdout=subprocess.PIPE)
time.sleep(0.2); os.write(1, b"FIRST\n"); client.send(b"x"); child.wait()`, `accept_client().recv(1)`},
	"linked-stream": {`client = connect_path(socket.SOCK_STREAM); print_first(); client.send(b"x")`,
		`server = bind_path(socket.SOCK_STREAM); server.listen(); server.accept()[0].recv(1)`},
	"both-paths": {`first, second = connect_path(socket.SOCK_STREAM), socket.socket(socket.AF_UNIX); second.connect("run/agent.sock"); print_first(); first.send(b"x")`,
		`server = bind_path(socket.SOCK_STREAM); server.listen(); [server.accept()[0], server.accept()[0]][0].recv(1)`},
	"linked-datagram": {`client = connect_path(socket.SOCK_DGRAM); print_first(); client.send(b"x")`, `bind_path(socket.SOCK_DGRAM).recv(1)`},
	"inherited-flock": {`lock = open("shared"); fcntl.flock(lock, fcntl.LOCK_EX); publish_number(1); os.fork() or print_first()`,
		`read_number(); lock = open("shared"); fcntl.flock(lock, fcntl.LOCK_EX)`},
	"redirected-output": {`print_first()`, `wait_until(lambda: open("first.out").read())`},
	"kill-zero":         {`publish_number(os.getpid()); print_first()`, `pid = read_number(); wait_until(lambda: libc.kill(pid, 0))`},
	"proc":              {`publish_number(os.getpid()); print_first()`, `pid = read_number(); wait_until(lambda: not os.path.exists(f"/proc/{pid}"))`},
	"pidfd": {`publish_number(os.getpid()); wait_until(lambda: os.stat("opened")); print_first()`,
		`process = os.pidfd_open(read_number()); os.mkdir("opened"); select.select([process], [], [])`},
	"discarded-bytes": {`os.mkfifo("fifo"); fifo = os.open("fifo", os.O_WRONLY); os.write(fifo, b"abc"); os.close(fifo); os.mkdir("closed"); read_number()
fifo = os.open("fifo", os.O_WRONLY); print_first(); os.write(fifo, b"x")`,
		`fifo = wait_until(lambda: os.open("fifo", os.O_RDONLY)); os.read(fifo, 1); wait_until(lambda: os.stat("closed")); os.close(fifo); publish_number(1)
os.read(os.open("fifo", os.O_RDONLY), 1)`},
	"utime":       {`print_first(); os.utime("shared", (5, 5))`, `wait_until(lambda: os.stat("shared").st_mtime == 5)`},
	"chmod":       {`print_first(); os.chmod("shared", 0o700)`, `wait_until(lambda: os.access("shared", os.X_OK))`},
	"socket-file": {`print_first(); bind_path(socket.SOCK_STREAM)`, `wait_until(lambda: os.stat("run/agent.sock"))`},
	"sendfile": {`file = os.open("shared", os.O_WRONLY); read_number(); print_first(); os.write(file, b"x")`,
		`file, pipe = os.open("shared", os.O_RDONLY), os.pipe(); publish_number(1); wait_until(lambda: os.sendfile(pipe[1], file, None, 1))`},
	"inotify": {`read_number(); print_first(); os.mkdir("run/flag")`,
		`watcher = libc.inotify_init(); libc.inotify_add_watch(watcher, b"run", 0x100); publish_number(1); os.read(watcher, 4096)`},
	"message-queue": {`publish_number(os.getpid()); queue = open_queue(); print_first(); libc.mq_send(queue, b"x", 1, 0)`,
		`libc.mq_receive(open_queue(), ctypes.create_string_buffer(8192), 8192, None); libc.mq_unlink(b"/witness-%d" % read_number())`},
}

func TestReplayKeepsTheOrderThatScriptsWitness(t *testing.T) {
	t.Parallel()
	newFixture(t).requireWitnessedOrder(witnessPrelude, witnessCases)
}

func (f fixture) requireWitnessedOrder(prelude string, cases map[string][2]string) {
	for name, sources := range cases {
		f.runSubtest(name, func(f fixture) {
			directory := f.TempDir()
			f.requireSuccess(driver.Command{Arguments: []string{"/bin/sh", "-c", "touch shared && mkdir run && ln -s run link"}, Directory: directory})
			var waitFunctions []func() driver.Result
			for script, source := range map[string]string{"first": sources[0], "second": sources[1] + "\nos.write(1, b'SECOND\\n')"} {
				command := f.client.NewRecordCommand(name, script, driver.Command{Arguments: []string{python, "-I", "-c", prelude + source}, Directory: directory})
				command.Arguments = append([]string{"/bin/sh", "-c", `exec "$@" >"$0.out"`, script}, command.Arguments...)
				waitFunctions = append(waitFunctions, f.startCommand(command))
			}
			for _, wait := range waitFunctions {
				if result := wait(); result.ExitStatus != 0 {
					f.Fatalf("a script exited with %d: %s", result.ExitStatus, result.Stderr)
				}
			}
			for _, flag := range []string{"--run-ahead=false", "--run-ahead"} {
				if output := f.requireSuccess(f.client.NewCommand("replay", name, flag)).Stdout; output != "[first] FIRST\n[second] SECOND\n" {
					f.Errorf("with %s the output is %q, expected FIRST before SECOND", flag, output)
				}
			}
		})
	}
}

var relaySeedCount = flag.Int("relay-seeds", 3, "number of generated runs of TestGeneratedScriptsReplayInTheirOrder")

func TestGeneratedScriptsReplayInTheirOrder(t *testing.T) {
	t.Parallel()
	const scriptCount, stepCount = 4, 40
	f := newFixture(t)
	for seed := range *relaySeedCount {
		run := fmt.Sprint("relay", seed)
		f.runSubtest(run, func(f fixture) {
			scripts, directory := map[string]driver.Command{}, f.TempDir()
			for index := range scriptCount {
				arguments := strings.Fields(fmt.Sprint(seed, index, scriptCount, stepCount))
				scripts[fmt.Sprint("p", index)] = driver.Command{Arguments: append([]string{python, "-I", f.getTestdataPath("generated_relay.py")}, arguments...), Directory: directory}
			}
			results, owners := f.recordScripts(run, scripts), map[string]string{}
			for name, result := range results {
				for step := range strings.FieldsSeq(result.Stdout) {
					owners[step] = name
				}
			}
			for _, flags := range [][]string{{"--run-ahead=false"}, {"--run-ahead"}, {"-p", "p0", "-p", "p2"}} {
				var expected strings.Builder
				for step := range stepCount {
					if owner := owners[fmt.Sprint(step)]; len(flags) < 2 || slices.Contains(flags, owner) {
						fmt.Fprintf(&expected, "[%s] %d\n", owner, step)
					}
				}
				if output := f.requireSuccess(f.client.NewCommand(append([]string{"replay", run}, flags...)...)).Stdout; output != expected.String() {
					f.Errorf("with %q the output is %q, expected %q", flags, output, expected.String())
				}
			}
		})
	}
}
