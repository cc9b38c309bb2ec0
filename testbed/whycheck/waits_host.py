"""Waits for locks, capacity and other waiters, with files, processes and threads of one host."""
import concurrent.futures
import fcntl
import multiprocessing
import os
import pathlib
import select
import socket
import subprocess
import telnetlib
import time
from typing import Any

import daemons
from fixtures import hold_semaphore
from scenario import Scenario, require_condition, wait_slot


class FlockHeldInOtherRun(Scenario):
    """backup, in another run, holds the flock."""
    kinds, error, other_run = "lock_wait", "skipped", ("backup",)
    shell = {"backup": "wait_slot 0; flock tftp.lock sleep 2.3",
             "main": "wait_slot 3; flock -w 0.7 tftp.lock true || exit_with_error skipped"}


class PerlHoldsPosixLock(Scenario):
    """mrtg's Perl script holds the flock, and main's FileLock-style polling gives up."""
    kinds, error = "lock_wait", "rrd is locked"
    shell = {"mrtg": """wait_slot 0; perl -e 'open F, ">mrtg.lock"; flock F, 2; sleep 3'"""}

    def run_main(self) -> None:
        wait_slot(3)
        for _ in range(15):
            with open("mrtg.lock", "a") as lock_file:
                try:
                    return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except OSError:
                    time.sleep(0.05)
        raise SystemExit("rrd is locked")


class HardLinkLockNeverRemoved(Scenario):
    """mailer linked spool.lock and exited, so main's attempts fail."""
    kinds, error = "lock_wait", "spool is locked"
    shell = {"mailer": "wait_slot 0; touch a; ln a spool.lock",
             "main": "touch b; for slot in 2 3 4 5; do wait_slot $slot; ln b spool.lock 2>/dev/null && exit; done\n"
                     "exit_with_error 'spool is locked'"}


class SemaphoreHeldByChild(Scenario):
    """main's child holds the multiprocessing lock while it waits for the device."""
    kinds, error, has_race, delays = "lock_wait timeout", "no turn", False, {"show tech": [2]}

    def run_main(self) -> None:
        semaphore = multiprocessing.Lock()
        multiprocessing.Process(target=hold_semaphore, args=(semaphore,)).start()
        time.sleep(0.4)
        require_condition(semaphore.acquire(timeout=0.7), "no turn")


class JoinBeforeDrainingQueue(Scenario):
    """main joins its child, which cannot finish writing its large result to the queue that main has not read."""
    kinds, error, has_race = "deadlock", "worker hung", False

    def run_main(self) -> None:
        results: Any = multiprocessing.Queue()
        worker = multiprocessing.Process(target=results.put, args=("x" * 300000,), daemon=True)
        worker.start()
        worker.join(1)
        require_condition(not worker.is_alive(), "worker hung")


class GitFetchFromSilentRemote(Scenario):
    """The git server accepts and never answers, so timeout(1) ends main's fetch."""
    kinds, error, has_race, setup = "timeout", "configs are stale", False, daemons.GIT_SETUP
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'cd configs; wait_slot 0; timeout 1 git fetch "git://127.0.0.1:$SERVER_PORT/c.git" '
                     '|| exit_with_error "configs are stale"'}


class RsyncDaemonConnectionLimit(Scenario):
    """mirror's slow transfer uses rsyncd's only connection, so main is rejected."""
    kinds, error = "lock_wait", "images not fetched"
    setup = ('mkdir images; head -c 300000 /dev/urandom >images/a; printf "uid=0\\nuse chroot=no\\nmax connections=1\\n'
             'lock file=$PWD/l\\n[images]\\npath=$PWD/images\\n" >rsyncd.conf')
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" '
              '"EXEC:rsync --daemon --config=rsyncd.conf,nofork"')
    shell = {"mirror": 'wait_slot 0; rsync --bwlimit=100 "rsync://127.0.0.1:$SERVER_PORT/images/a" a1',
             "main": 'wait_slot 3; rsync "rsync://127.0.0.1:$SERVER_PORT/images/a" a2 2>/dev/null '
                     '|| exit_with_error "images not fetched"'}


class TailWaitsForLogLine(Scenario):
    """daemon logs "ready" after timeout(1) has ended main's tail."""
    kinds, error, files = "early_read timeout", "daemon not ready", {"d.log": "starting\n"}
    shell = {"daemon": "wait_slot 8; echo ready >>d.log",
             "main": "wait_slot 1; timeout 1 tail -f d.log | grep -q ready || exit_with_error 'daemon not ready'"}


class UnixSocketPathStillBound(Scenario):
    """old still has the Unix socket, so main's bind fails."""
    kinds, error = "write_conflict lock_wait", "control socket"

    def run_old(self) -> None:
        with socket.create_server("control.sock", family=socket.AF_UNIX):
            wait_slot(6)

    def run_main(self) -> None:
        wait_slot(2)
        try:
            socket.create_server("control.sock", family=socket.AF_UNIX)
        except OSError:
            raise SystemExit("control socket")


class XargsWorkerStuckOnLock(Scenario):
    """One of the parallel jobs of main's xargs waits for keeper's flock until subprocess.run times out."""
    kinds, error = "lock_wait", "TimeoutExpired"
    shell = {"keeper": "wait_slot 0; flock b.lock sleep 2.5"}

    def run_main(self) -> None:
        wait_slot(2)
        subprocess.run("printf 'a\\nb\\nc\\n' | xargs -P3 -I@ flock @.lock true", shell=True, timeout=1)


class ListenBacklogFull(Scenario):
    """The server accepts nobody and its backlog is full, so main's connect times out."""
    kinds, error, has_race = "timeout", "collector unreachable", False
    server = ('exec python3 -c "import socket, time; a = (\'127.0.0.1\', $SERVER_PORT); s = '
              'socket.create_server(a, backlog=0)\n'
              'c = socket.create_connection(a); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        try:
            socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.8)
        except OSError:
            raise SystemExit("collector unreachable")


class SSHBannerNeverComes(Scenario):
    """The server accepts and sends no banner, so ssh's ConnectTimeout expires."""
    kinds, error, has_race = "timeout", "login failed", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; ssh -F /dev/null -o ConnectTimeout=1 -p "$SERVER_PORT" 127.0.0.1 true 2>/dev/null '
                     '|| exit_with_error "login failed"'}


class DaemonKeepsPipeOpen(Scenario):
    """The child's background process inherits the pipe, so main's subprocess.run never sees its end."""
    kinds, error, has_race = "timeout", "agent did not start", False

    def run_main(self) -> None:
        wait_slot(0)
        try:
            subprocess.run("sleep 3 & echo started", shell=True, stdout=subprocess.PIPE, timeout=1)
        except subprocess.TimeoutExpired:
            raise SystemExit("agent did not start")


class ThreadsTakeLocksInOppositeOrder(Scenario):
    """Two threads of main deadlock on two threading.Locks, and timeout(1) ends the process."""
    kinds, error, has_race = "deadlock", "poller hung", False
    files = {"poll.py": "import threading, time\nfirst, second = threading.Lock(), threading.Lock()\n"
                        "def take_both(a, b):\n    with a:\n        time.sleep(0.1)\n        b.acquire()\n"
                        "threading.Thread(target=take_both, args=(first, second)).start()\ntake_both(second, first)\n"}
    shell = {"main": "wait_slot 0; timeout 1.5 python3 poll.py || exit_with_error 'poller hung'"}


class PortStillBoundByOldInstance(Scenario):
    """old still listens on the port, so main's bind fails."""
    kinds, error = "write_conflict lock_wait", "exporter did not start"

    def run_old(self) -> None:
        with socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))):
            wait_slot(6)

    def run_main(self) -> None:
        wait_slot(2)
        try:
            socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"])))
        except OSError:
            raise SystemExit("exporter did not start")


class PidFileOfKilledJob(Scenario):
    """The worker of nightly was killed and left job.pid, so main waits for its removal in vain."""
    kinds, error = "lock_wait", "previous job still runs"
    shell = {"nightly": "wait_slot 0; timeout -s KILL 0.3 bash -c 'echo $$ >job.pid; sleep 5; rm job.pid' || true",
             "main": "for slot in 3 4 5 6 7; do wait_slot $slot; [[ -e job.pid ]] || exit 0; done\n"
                     "exit_with_error 'previous job still runs'"}


class DeadlineSpentOnFlock(Scenario):
    """main waits for indexer's flock for most of its deadline, and timeout(1) ends it in its later short work."""
    kinds, error = "lock_wait", "job overran"
    shell = {"indexer": "wait_slot 0; flock db.lock sleep 2.3",
             "main": "wait_slot 2; timeout 2.1 bash -c 'flock db.lock true; sleep 0.6' || "
                     "exit_with_error 'job overran'"}


class FifoHasNoWriter(Scenario):
    """feeder opens the FIFO only after timeout(1) has ended main's cat."""
    kinds, error, setup = "early_read timeout", "no events", "mkfifo events"
    shell = {"feeder": "wait_slot 8; echo up 1<>events",
             "main": "wait_slot 0; timeout 1 cat events || exit_with_error 'no events'"}


class AllVtyLinesTaken(Scenario):
    """The device has two lines, which the sessions of noc and rancid hold, so it closes main's at once."""
    kinds, error = "lock_wait", "cannot open a session"
    files = {"vty.sh": "for n in 1 2; do exec 9>vty$n; flock -n 9 && { echo 'Username:'; exec cat; }; done\n"}
    server = 'exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" "EXEC:bash vty.sh"'

    def open_session(self) -> Any:
        session = telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"]))
        session.read_until(b"Username:", 2)
        return session

    def run_noc(self) -> None:
        wait_slot(0)
        with self.open_session():
            wait_slot(8)

    run_rancid = run_noc

    def run_main(self) -> None:
        wait_slot(3)
        try:
            self.open_session()
        except EOFError:
            raise SystemExit("cannot open a session")


class RubyTimeoutOnFlock(Scenario):
    """oxidized holds the flock, and Timeout.timeout ends the wait of main's Ruby script."""
    kinds, error = "lock_wait", "execution expired"
    files = {"take.rb": 'require "timeout"; Timeout.timeout(0.8) { File.open("repo.lock", "w").flock(File::LOCK_EX) }'}
    shell = {"oxidized": "wait_slot 0; flock repo.lock sleep 3", "main": "wait_slot 2; ruby take.rb"}


class UnixSocketServerIsStuck(Scenario):
    """The recorded agent has accepted main's connection, and waits for holder's flock instead of answering."""
    kinds, error = "lock_wait timeout", "agent is silent"
    shell = {"holder": "wait_slot 0; flock state.lock sleep 2.2"}

    def run_agent(self) -> None:
        with socket.create_server("agent.sock", family=socket.AF_UNIX) as listener, listener.accept()[0] as connection:
            connection.recv(99)
            fcntl.flock(open("state.lock", "w"), fcntl.LOCK_EX)

    def run_main(self) -> None:
        wait_slot(2)
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(0.8)
        connection.connect("agent.sock")
        connection.sendall(b"status\n")
        try:
            connection.recv(99)
        except OSError:
            raise SystemExit("agent is silent")


class DigGetsNoAnswer(Scenario):
    """The resolver drops main's queries."""
    kinds, error, has_race = "timeout", "name not resolved", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; dig +time=1 +tries=1 -p "$SERVER_PORT" @127.0.0.1 core.lab.test '
                     '|| exit_with_error "name not resolved"'}


class ChildComputesTooLong(Scenario):
    """main's child computes for longer than main's timeout."""
    kinds, error, has_race = "timeout killed", "TimeoutExpired", False

    def run_main(self) -> None:
        subprocess.run(["awk", "BEGIN { while (1) n++ }"], timeout=0.8)


class ExecutorTaskWaitsForItsOwnPool(Scenario):
    """The only worker of main's executor waits for a task that it has queued behind itself."""
    kinds, error, has_race = "deadlock timeout", "render stuck", False

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(1)
        if concurrent.futures.wait([executor.submit(lambda: executor.submit(int).result())], 0.8).not_done:
            os.write(2, b"render stuck\n")
            os._exit(1)


class SymlinkLockHeld(Scenario):
    """deployer holds a lock that is a symbolic link, so main's attempts fail."""
    kinds, error = "lock_wait", "cannot deploy"
    shell = {"deployer": "wait_slot 0; ln -s $$ deploying; wait_slot 9; rm deploying",
             "main": "for slot in 2 3 4 5; do wait_slot $slot; ln -s $$ deploying 2>/dev/null && exit; done\n"
                     "exit_with_error 'cannot deploy'"}


class PeerStopsReading(Scenario):
    """The collector accepts and does not read, so main's sendall times out."""
    kinds, error, has_race = "timeout unknown_outcome", "upload stalled", False
    server = ('exec python3 -c "import socket, time; s = socket.create_server((\'127.0.0.1\', $SERVER_PORT))\n'
              's.setsockopt(1, socket.SO_RCVBUF, 4096); c = s.accept(); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        connection = socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.7)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        try:
            connection.sendall(b"flow record\n" * 40000)
        except OSError:
            raise SystemExit("upload stalled")


class ChildAsksOnStandardInput(Scenario):
    """main's child waits for an answer on a pipe that main keeps open, so main's wait times out."""
    kinds, error, has_race = "deadlock timeout", "cleanup hung", False
    files = {"old.cfg": ""}

    def run_main(self) -> None:
        child = subprocess.Popen(["rm", "-i", "old.cfg"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            child.wait(1)
        except subprocess.TimeoutExpired:
            child.kill()
            raise SystemExit("cleanup hung")


class FlockOfUnrecordedHolder(Scenario):
    """An unrecorded process holds the flock."""
    kinds, error, has_race, unrecorded = "timeout lock_wait", "locked out", False, ("admin",)
    shell = {"admin": "wait_slot 0; flock dhcp.lock sleep 2.3",
             "main": "wait_slot 3; flock -w 0.7 dhcp.lock true || exit_with_error 'locked out'"}


class ConsoleSaysLineBusy(Scenario):
    """The terminal server greets main with "line is busy" because operator has the line."""
    kinds, error = "lock_wait", "no console"
    files = {"line.sh": "exec 9>line; flock -n 9 || { echo '% Line is busy'; exit; }; echo 'login:'; cat\n"}
    server = 'exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" "EXEC:bash line.sh"'
    shell = {"operator": 'wait_slot 0; sleep 2 | nc -N 127.0.0.1 "$SERVER_PORT"'}

    def run_main(self) -> None:
        wait_slot(3)
        with socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as connection:
            require_condition(b"login" in connection.recv(99), "no console")


class StoppedHolderKeepsFlock(Scenario):
    """The child of paused holds the flock while it is stopped by SIGSTOP, so main's wait expires."""
    kinds, error = "lock_wait", "rotation skipped"
    shell = {"paused": "wait_slot 0; (flock 9; kill -STOP $BASHPID) 9>logs.lock & wait_slot 9; kill -CONT $!; wait",
             "main": "wait_slot 3; flock -w 0.7 logs.lock true || exit_with_error 'rotation skipped'"}


class TwoReadersBlockExclusiveFlock(Scenario):
    """left and right hold shared flocks, so main's polling for the exclusive one gives up."""
    kinds, error = "lock_wait", "compaction skipped"
    shell = {"left": "wait_slot 0; flock -s rrd.lock sleep 2.2", "right": "wait_slot 1; flock -s rrd.lock sleep 2"}

    def run_main(self) -> None:
        lock_file = open("rrd.lock", "w")
        for slot in range(3, 7):
            wait_slot(slot)
            try:
                return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
        raise SystemExit("compaction skipped")


class NestedFlockOfOwnParent(Scenario):
    """main's helper script takes the flock that main already holds."""
    kinds, error, has_race = "deadlock", "helper failed", False
    shell = {"main": "exec 9>own.lock; flock 9; wait_slot 0; flock -w 1 own.lock true || "
                     "exit_with_error 'helper failed'"}


class SyslogAcknowledgementNeverComes(Scenario):
    """The UDP peer reads main's three datagrams and never replies."""
    kinds, error, has_race = "timeout", "no acknowledgement", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'

    def run_main(self) -> None:
        wait_slot(0)
        sender = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(3):
            sender.sendto(b"\x04\x01\x00\x14acct-start\xff", ("127.0.0.1", int(os.environ["SERVER_PORT"])))
            if select.select([sender], [], [], 0.3)[0]:
                return
        raise SystemExit("no acknowledgement")


class HandledTimeoutThenBadInput(Scenario):
    """main handles a lock timeout behind keeper, and later fails on its own input."""
    kinds, error, has_race = "unexpected_value script_error", "ValueError", False
    files = {"mtu.txt": "jumbo"}
    shell = {"keeper": "wait_slot 0; flock cache.lock sleep 2"}

    def run_main(self) -> None:
        wait_slot(1)
        subprocess.run(["flock", "-w", "0.5", "cache.lock", "true"])
        int(pathlib.Path("mtu.txt").read_text())
