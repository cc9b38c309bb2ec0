package replay_test

import (
	"regexp"
	"testing"

	"reprise/internal/capture/shim/shimtest"
)

// Each case exercises one mechanism of the shim. Its output must match the pattern when
// it is recorded, and be the same when it is replayed.
var reproductionCases = []struct {
	name, pattern string
	argv          []string
}{
	{"echo", `^hello\n$`, []string{"/bin/echo", "hello"}},
	{"addresses", `^\d+ 0\.\d+ `, []string{python, "-c", `import random, time; print(id(object()), random.random(), time.time(), {object() for _ in range(3)})`}},
	{"executable", `^/usr/bin/python3\S* python3\n$`, []string{python, "-c", `import os; print(os.readlink("/proc/self/exe"), open("/proc/self/comm").read().strip())`}},
	{"environment", `^A=b\n$`, []string{"env", "-i", "A=b", "env"}},
	{"pipeline", `^\d+ \d+\n3\n`, []string{"bash", "-c", `echo $RANDOM $$; printf 'a\nb\nc\n' | wc -l; (sleep 0.01; date +%N) & wait`}},
	{"vfork", `^\d+\nmissing\n`, []string{python, "-c", `
import os, subprocess
print(subprocess.check_output(["date", "+%N"], text=True).strip())
try: os.posix_spawn("/nonexistent", ["x"], {})
except FileNotFoundError: print("missing")
print(os.system("exit 3"))`}},
	{"hot call sites", `^\d+\n$`, []string{python, "-c", `
import os, time
r, w = os.pipe()
print(sum(os.write(w, b"x") + len(os.read(r, 1)) + time.monotonic_ns() % 7 for _ in range(20000)))`}},
	{"large payloads", `^3000000 `, []string{python, "-c", `
import os, socket, threading, zlib
a, b = socket.socketpair()
data = os.urandom(3000000)
threading.Thread(target=lambda: (a.sendall(data[:2000000]), a.sendmsg([data[2000000:2050000], data[2050000:]]), a.close())).start()
received = b.makefile("rb").read()
print(len(received), zlib.crc32(received))`}},
	{"threads", `^\[`, []string{python, "-c", `
import random, time
from concurrent.futures import ThreadPoolExecutor
order = []
def work(index):
    time.sleep(random.random() / 500)
    order.append(index)
with ThreadPoolExecutor(8) as pool: list(pool.map(work, range(100)))
print(order)`}},
	{"spinning thread", `^done\n$`, []string{python, "-c", `
import threading, time
flag = []
threading.Thread(target=lambda: (time.sleep(0.01), flag.append(1))).start()
while not flag: pass
print("done")`}},
	{"signal in a blocked call", `^alarm\n$`, []string{python, "-c", `
import os, signal
def handle(*_):
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    raise TimeoutError
signal.signal(signal.SIGALRM, handle)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)  # Python does not notice one that arrives just before the call
    os.read(os.pipe()[0], 1)
except TimeoutError: print("alarm")`}},
	{"signal in a spin loop", `^done\n$`, []string{python, "-c", `
import signal
flag = []
signal.signal(signal.SIGALRM, lambda *_: flag.append(1))
signal.setitimer(signal.ITIMER_REAL, 0.01)
while not flag: pass
print("done")`}},
	// The counts differ unless the computing thread stops at the same point.
	{"preempted computation", `^\[\d+, \d+, \d+\]\n$`, []string{python, "-c", `
import threading, time
count, samples = 0, []
threading.Thread(target=lambda: [(time.sleep(0.01), samples.append(count)) for _ in range(3)]).start()
while len(samples) < 3: count += len(f"port {count}")
print(samples)`}},
	{"signal in a computation", `^\[\d+\]\n$`, []string{python, "-c", `
import signal
count, samples = 0, []
signal.signal(signal.SIGALRM, lambda *_: samples.append(count))
signal.setitimer(signal.ITIMER_REAL, 0.01)
while not samples: count += len(f"port {count}")
print(samples)`}},
	{"threaded sort", `^\d+\n$`, []string{"bash", "-c", `shuf -i 1-300000 | sort -n --parallel=2 -S 64M | sed -n 1000p`}},
	{"restarted call", `^b'x'\n$`, []string{python, "-c", `
import os, signal
r, w = os.pipe()
os.set_blocking(w, False)
signal.set_wakeup_fd(w)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 0.05)
print(os.read(r, 1).replace(bytes([signal.SIGALRM]), b"x"))`}},
	{"signal storm", `^\d+\n$`, []string{python, "-c", `
import signal, time
times = []
signal.signal(signal.SIGALRM, lambda *_: times.append(count))
count = 0
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
while len(times) < 100: count += time.monotonic_ns() % 3
signal.setitimer(signal.ITIMER_REAL, 0)
print(sum(times))`}},
	{"fault handler", `^$`, []string{python, "-X", "faulthandler", "-c", `import ctypes; ctypes.string_at(0)`}},
	{"killed", `^before\n$`, []string{"bash", "-c", `echo before; kill -9 $$`}},
	{"terminated child", `^143\n$`, []string{"bash", "-c", `sleep 600 & sleep 0.05; kill $!; wait $!; echo $?`}},
	{"bad pointer", `^-1 14\n$`, []string{python, "-c", `
import ctypes, os
libc = ctypes.CDLL(None, use_errno=True)
print(libc.write(os.pipe()[1], ctypes.c_void_p(8), 4), ctypes.get_errno())`}},
	{"shared semaphores", `^\[\d+`, []string{python, "-c", `
import multiprocessing, random
with multiprocessing.Pool(3) as pool: print(list(pool.imap_unordered(random.randrange, range(100, 120))))`}},
	{"passed descriptor", `^b'm' b'through'\n$`, []string{python, "-c", `
import os, socket
a, b = socket.socketpair()
r, w = os.pipe()
socket.send_fds(a, [b"m"], [w])
message, descriptors, _, _ = socket.recv_fds(b, 10, 1)
os.write(descriptors[0], b"through")
print(message, os.read(r, 10))`}},
	{"PID namespace", `^1 137\n1\n\d+\n3\n$`, []string{"bash", "-c", `
unshare --map-root-user --pid --fork bash -c '
sleep 100 & kill -KILL $!; wait $! 2>/dev/null; echo $$ $?
kill -TERM 1; unshare --pid --fork sh -c "echo \$\$"
sleep 100 & date +%N; exit 3'
echo $?`}},
	{"openat2", `^True\n$`, []string{python, "-c", `
import ctypes, mmap, os
SYS_OPENAT2, RESOLVE_IN_ROOT = 437, 0x10
how = (ctypes.c_uint64 * 3)(os.O_RDONLY, 0, RESOLVE_IN_ROOT)
descriptor = ctypes.CDLL(None).syscall(SYS_OPENAT2, os.open("/usr/bin", os.O_PATH), b"/env", how, ctypes.c_size_t(24))
print(mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[1:4] == b"ELF")`}},
	{"auxiliary vector in /proc", `^b'ELF' False\n$`, []string{python, "-c", `
import ctypes, struct
AT_BASE, AT_SYSINFO_EHDR = 7, 33
entries = dict(struct.iter_unpack("QQ", open("/proc/self/auxv", "rb").read()))
print(ctypes.string_at(entries[AT_BASE] + 1, 3), AT_SYSINFO_EHDR in entries)`}},
	{"large mapped file that changes", `^\d+\n$`, []string{python, "-c", `
import mmap, os, tempfile
with tempfile.NamedTemporaryFile() as file:
    os.pwrite(file.fileno(), os.urandom(8), 5 << 20)
    memory = mmap.mmap(file.fileno(), 0)
    memory[0] = 1
    print(int.from_bytes(memory[-8:], "little"))`}},
	{"large shared memory that a child writes", `^\d+\n$`, []string{python, "-c", `
import mmap, os
memory = mmap.mmap(-1, 8 << 20)
if not os.fork():
    memory[-8:] = os.urandom(8)
    os._exit(0)
os.wait()
print(int.from_bytes(memory[-8:], "little"))`}},
	{"shared writable memory", `^wal\n-?\d+\n`, []string{python, "-c", `
import mmap, os, sqlite3, tempfile
with tempfile.TemporaryDirectory() as directory:
    database = sqlite3.connect(directory + "/inventory")
    print(database.execute("pragma journal_mode=wal").fetchone()[0])
    database.execute("create table port as select random()")
    print(database.execute("select * from port").fetchone()[0])
memory = mmap.mmap(-1, 4096)
memory.write(os.urandom(8))
print(memory[:8])`}},
	{"interface list", `^b'lo'\n$`, []string{python, "-c", `
import array, fcntl, socket, struct
SIOCGIFCONF, requests = 0x8912, array.array("B", bytes(4000))
with socket.socket() as handle:
    size, _ = struct.unpack("iP", fcntl.ioctl(handle, SIOCGIFCONF, struct.pack("iP", len(requests), requests.buffer_info()[0])))
print(requests.tobytes()[:size].split(bytes(1))[0])`}},
	{"exec in a second thread", `^\d+\n$`, []string{python, "-c", `
import os, threading
threading.Thread(target=os.execv, args=("/bin/date", ["date", "+%N"])).start()
threading.Event().wait()`}},
	{"exec of a descriptor", `^\d+\n$`, []string{python, "-c", `import os; os.execve(os.open("/bin/date", os.O_RDONLY), ["date", "+%N"], {})`}},
	{"seccomp filter", `^allowed\n$`, []string{python, "-c", `
import ctypes, os, struct
LOAD, JUMP_IF_EQUAL, RETURN, ALLOW, KILL, WRITE, EXIT_GROUP = 0x20, 0x15, 6, 0x7fff0000, 0x80000000, 1, 231
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
program = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 2, 0, WRITE), (JUMP_IF_EQUAL, 1, 0, EXIT_GROUP), (RETURN, 0, 0, KILL), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
prctl, null = ctypes.CDLL(None).prctl, os.open(os.devnull, os.O_WRONLY)
assert prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(program), ctypes.addressof(code))) == 0
for _ in range(2000): os.write(null, b"x" * 100)
os.write(1, b"allowed\n")
os.getppid()
os.write(1, b"not filtered\n")`}},
	{"output moved in the kernel", `^Invalid argument\n\S+\n$`, []string{python, "-c", `
import os, sys
source = open("/proc/sys/kernel/random/uuid")
try: os.splice(source.fileno(), 1, 99)
except OSError as error: print(error.strerror)
sys.stdout.write(source.read())`}},
	{"small shared memory", `^150 \[\d, \d, \d\]\n$`, []string{python, "-c", `
import multiprocessing
count, order, barrier = multiprocessing.Value("i"), multiprocessing.Array("i", 3), multiprocessing.Barrier(3)
def work(index):
    order[barrier.wait()] = index
    for _ in range(50):
        with count.get_lock(): count.value += 1
workers = [multiprocessing.Process(target=work, args=[index]) for index in range(3)]
for worker in workers: worker.start()
for worker in workers: worker.join()
print(count.value, order[:])`}},
	{"ethtool", `^1 b'tx-scatter-gather'\n$`, []string{python, "-c", `
import array, fcntl, socket, struct
SIOCETHTOOL, GLINK, GSTRINGS, FEATURE_NAMES = 0x8946, 0xa, 0x1b, 4
def request(*words):
    data = array.array("I", [*words] + [0] * 2000)
    with socket.socket() as handle: fcntl.ioctl(handle, SIOCETHTOOL, struct.pack("16sP16x", b"lo", data.buffer_info()[0]))
    return data
print(request(GLINK)[1], request(GSTRINGS, FEATURE_NAMES)[3:11].tobytes().rstrip(bytes(1)))`}},
	{"stack overflow", `^overflow\noverflow\n$`, []string{"ruby", "-e", `
nested = (1..200_000).reduce([]) { |inner, _| [inner] }
flatten = -> { begin; nested.join; rescue SystemStackError; puts "overflow"; end }
flatten.call
Thread.new(&flatten).join`}},
	{"time-stamp calibration", `^True\n$`, []string{python, "-c", `
import ctypes, mmap, time
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
code.write(bytes.fromhex("0f31 48c1e220 4809d0 c3"))  # rdtsc; shl $32, %rdx; or %rdx, %rax; ret
read_counter = ctypes.CFUNCTYPE(ctypes.c_uint64)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
def read_clock(): return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
def read_pair(): return min(((read_clock(), read_counter(), read_clock()) for _ in range(10)), key=lambda sample: sample[2] - sample[0])
def measure_frequency(seconds):
    start, _, end = read_pair(), time.sleep(seconds), read_pair()
    return (end[1] - start[1]) / (end[0] - start[0])
print(0.9 < measure_frequency(0.02) / measure_frequency(0.2) < 1.1)`}},
	{"static child", `^\d+\nldconfig `, []string{"bash", "-c", `/sbin/ldconfig -p | wc -l; /sbin/ldconfig --version`}},
	{"perl", `^0\.\d+ `, []string{"perl", "-e", `my %h = map { $_ => 1 } 'a'..'z'; print rand(), " ", keys %h`}},
}

func TestReplayReproducesRecording(t *testing.T) {
	for _, testCase := range reproductionCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			log, recorded := shimtest.Record(t, testCase.argv...)
			if !regexp.MustCompile(testCase.pattern).MatchString(recorded.Stdout) {
				t.Fatalf("recorded %+v, expected stdout to match %s", recorded, testCase.pattern)
			}
			requireReproduced(t, log, recorded)
		})
	}
}
