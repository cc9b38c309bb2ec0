package e2e

import "testing"

// channelPrelude adds to witnessPrelude. readlink makes no edge, so reach_step orders the recording and not the replay.
const channelPrelude = `
libc.sem_open.restype = ctypes.c_void_p
def open_semaphore():
    return ctypes.c_void_p(libc.sem_open(b"/witness-%d" % read_number(), os.O_CREAT, 0o600, 0))
def pass_descriptor(number):
    socket.send_fds(connect_path(socket.SOCK_STREAM), [b"x"], [number])
def receive_descriptor():
    server = bind_path(socket.SOCK_STREAM)
    server.listen()
    return socket.recv_fds(server.accept()[0], 1, 1)[1][0]
def reach_step(name):
    os.symlink("x", name)
def wait_for_step(name):
    wait_until(lambda: os.readlink(name))
def kill_holder(acquire_resource):
    if not (pid := os.fork()):
        resource = acquire_resource()
        reach_step("held")
        time.sleep(600)
    wait_for_step("held")
    print_first()
    os.kill(pid, 9)
def lock_file(lock_function):
    lock_function(os.open("shared", os.O_RDWR), fcntl.LOCK_EX)
def pass_socket_pair(socket_type):
    pair = socket.socketpair(socket.AF_UNIX, socket_type)
    pass_descriptor(pair[1].fileno())
    return pair[0]
def create_fifo():
    os.mkfifo("fifo")
    publish_number(1)
`

var channelCases = map[string][2]string{
	"named-semaphore": {`publish_number(os.getpid()); semaphore = open_semaphore(); reach_step("created"); wait_for_step("opened"); print_first(); libc.sem_post(semaphore)`,
		`wait_for_step("created"); semaphore = open_semaphore(); reach_step("opened"); libc.sem_wait(semaphore); libc.sem_unlink(b"/witness-%d" % read_number())`},
	"passed-write-end": {`pipe = receive_descriptor(); print_first(); os.write(pipe, b"x")`, `pipe = os.pipe(); pass_descriptor(pipe[1]); os.read(pipe[0], 1)`},
	"passed-read-end":  {`pipe = os.pipe(); pass_descriptor(pipe[0]); print_first(); os.write(pipe[1], b"x")`, `os.read(os.dup(receive_descriptor()), 1)`},
	"passed-end-closed": {`pipe = receive_descriptor(); print_first(); os.close(pipe)`,
		`pipe = os.pipe(); pass_descriptor(pipe[1]); os.close(pipe[1]); os.read(pipe[0], 1)`},
	"passed-connection": {`connection = receive_descriptor(); print_first(); os.write(connection, b"x")`,
		`server = bind_port(); server.listen(); client = connect_client(); pass_descriptor(server.accept()[0].detach()); client.recv(1)`},
	"passed-eventfd":   {`counter = receive_descriptor(); print_first(); os.eventfd_write(counter, 3)`, `counter = os.eventfd(0); pass_descriptor(counter); os.eventfd_read(counter)`},
	"fifo-open-reader": {`create_fifo(); print_first(); os.open("fifo", os.O_WRONLY)`, `read_number(); os.open("fifo", os.O_RDONLY)`},
	"fifo-open-writer": {`create_fifo(); print_first(); os.open("fifo", os.O_RDONLY)`, `read_number(); os.open("fifo", os.O_WRONLY)`},
	"full-pipe": {`create_fifo(); fifo = open("fifo", "rb"); print_first(); fifo.read(70_000)`,
		`read_number(); os.write(os.open("fifo", os.O_WRONLY), bytes(70_000))`},
	"full-socket": {`server = bind_path(socket.SOCK_STREAM); server.listen(); connection = server.accept()[0]; print_first(); connection.makefile("rb").read(400_000)`,
		`client = connect_path(socket.SOCK_STREAM); client.settimeout(120); client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192); client.sendall(bytes(400_000))`},
	"truncated-datagram":   {`client = connect_path(socket.SOCK_DGRAM); print_first(); client.send(b"ready")`, `bind_path(socket.SOCK_DGRAM).recv(2)`},
	"created-through-link": {`print_first(); open("link/flag", "w")`, `wait_until(lambda: os.stat("link/flag"))`},
	"killed-flock-holder":  {`kill_holder(lambda: lock_file(fcntl.flock))`, `wait_for_step("held"); lock_file(fcntl.flock)`},
	"killed-lockf-holder":  {`kill_holder(lambda: lock_file(fcntl.lockf))`, `wait_for_step("held"); lock_file(fcntl.lockf)`},
	"killed-peer":          {`kill_holder(accept_client)`, `connect_client().recv(1)`},
	"killed-group": {`pid = read_number(); wait_until(lambda: ") S" in open(f"/proc/{pid}/stat").read()); print_first(); os.killpg(pid, 15)`,
		`os.fork() or (os.setsid(), publish_number(os.getpid()), time.sleep(600)); os.wait()`},
	"sigpipe": {`create_fifo(); fifo = open("fifo"); print_first(); fifo.close()`, `read_number(); subprocess.run(["yes"], stdout=os.open("fifo", os.O_WRONLY))`},
	"refused-connect": {`server = bind_port(); server.listen(); print_first(); server.close(); reach_step("closed")`,
		`wait_for_step("closed"); socket.socket().connect_ex(("127.0.0.1", read_number()))`},
	"discarded-rights": {`server = bind_path(socket.SOCK_STREAM); server.listen(); carrier = server.accept()[0]; carrier.recv(1)
pipe = socket.recv_fds(carrier, 1, 1)[1][0]; print_first(); os.write(pipe, b"x")`,
		`carrier, pipes = connect_path(socket.SOCK_STREAM), [os.pipe(), os.pipe()]; [socket.send_fds(carrier, [b"x"], [pipe[1]]) for pipe in pipes]; os.read(pipes[1][0], 1)`},
	"passed-carrier": {`pipe = socket.recv_fds(socket.socket(fileno=receive_descriptor()), 1, 1)[1][0]; print_first(); os.write(pipe, b"x")`,
		`pair, pipe = socket.socketpair(), os.pipe(); pass_descriptor(pair[1].fileno()); socket.send_fds(pair[0], [b"x"], [pipe[1]]); os.read(pipe[0], 1)`},
	"passed-file": {`file = os.open("shared", os.O_RDWR); pass_descriptor(file); print_first(); os.write(file, b"x")`,
		`file = receive_descriptor(); wait_until(lambda: os.pread(file, 1, 0))`},
	"passed-lock": {`file = receive_descriptor(); print_first(); os.close(file)`,
		`file = open("shared"); fcntl.flock(file, fcntl.LOCK_EX); pass_descriptor(file.fileno()); file.close(); lock_file(fcntl.flock)`},
	"passed-udp-receiver": {`server = socket.socket(type=socket.SOCK_DGRAM); server.bind(("127.0.0.1", 0)); pass_descriptor(server.fileno())
print_first(); socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", server.getsockname())`, `os.read(receive_descriptor(), 1)`},
	"passed-udp-sender": {`client = socket.socket(fileno=receive_descriptor()); port = read_number(); print_first(); client.sendto(b"x", ("127.0.0.1", port))`,
		`server, client = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM); server.bind(("127.0.0.1", 0))
publish_number(server.getsockname()[1]); pass_descriptor(client.fileno()); server.recv(1)`},
	"passed-datagram-pair": {`end = receive_descriptor(); print_first(); os.write(end, b"x")`, `pass_socket_pair(socket.SOCK_DGRAM).recv(1)`},
	"passed-packet-pair":   {`end = pass_socket_pair(socket.SOCK_SEQPACKET); print_first(); end.send(b"ready")`, `os.read(receive_descriptor(), 9)`},
	"datagram-carrier": {`pair, pipe = socket.socketpair(type=socket.SOCK_DGRAM), os.pipe()
if not os.fork(): end = socket.recv_fds(pair[1], 1, 1)[1][0]; print_first(); os.write(end, b"x"); os._exit(0)
socket.send_fds(pair[0], [b"x"], [pipe[1]]); os.read(pipe[0], 1); publish_number(1); os.wait()`, `read_number()`},
	"passed-slave": {`master, slave = os.openpty(); pass_descriptor(slave); os.close(slave); print_first(); os.write(master, b"yes\n")
subprocess.run("cat", stdin=master, capture_output=True)`, `os.read(receive_descriptor(), 9)`},
	"passed-master": {`master = receive_descriptor(); print_first(); os.write(master, b"yes\n")`, `master, slave = os.openpty(); pass_descriptor(master); os.read(slave, 9)`},
	"semaphore-set-all": {`number = libc.semget(0, 2, 0o600); publish_number(number + 1); print_first(); libc.semctl(number, 0, 17, (ctypes.c_ushort * 2)(0, 1))`,
		`number = read_number() - 1; libc.semop(number, (ctypes.c_short * 3)(1, -1, 0), 1); libc.semctl(number, 0, 0)`},
	"size-poll-among-many": {`print_first(); os.write(os.open("shared", os.O_WRONLY), b"x")`,
		`wait_until(lambda: os.path.getsize("shared") + sum(os.path.exists(str(index)) for index in range(20)))`},
	"inotify-close": {`file = open("run/flag", "w"); read_number(); print_first(); file.close()`,
		`watcher = libc.inotify_init(); libc.inotify_add_watch(watcher, b"run", 0x8); publish_number(1); os.read(watcher, 4096)`},
}

func TestReplayKeepsTheOrderOfLocalChannels(t *testing.T) {
	t.Parallel()
	newFixture(t).requireWitnessedOrder(witnessPrelude+channelPrelude, channelCases)
}
