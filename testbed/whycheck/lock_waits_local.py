"""Waits for a lock or a resource: files, processes and other peers."""
import contextlib
import fcntl
import os
import pathlib
import signal
import socket
import subprocess
import sys
import time
from typing import Any

import daemons
from fleet import FleetScenario, poll_until
from operations import NetworkScenario
from scenario import Scenario, require_condition, wait_slot
from shared_steps import WAIT


class BackgroundCompressorInheritsFlock(NetworkScenario):
    """rotate exits, but its background child inherited the flock descriptor, so main polls until its deadline."""
    kinds, error = WAIT, "archive is busy"
    shell = {"rotate": "wait_slot 1; exec 9>archive.lock; flock 9; (sleep 3; gzip <jobs.log >old.gz) 2>&- &"}

    def try_lock(self, lock_file: Any) -> bool:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def run_main(self) -> None:
        wait_slot(4)
        with open("archive.lock", "w") as lock_file:
            poll_until(lambda: self.try_lock(lock_file), 1, "archive is busy")


class FlockHeldByBackup(FleetScenario):
    """backup holds the flock of the configuration directory during a throttled rsync, so main's attempts run out."""
    kinds, error = "lock_wait", "rendering was abandoned"
    setup = "mkdir configs; head -c 150000 /dev/zero >configs/all.cfg"
    shell = {"backup": "wait_slot 0; flock -s configs.lock rsync -a --bwlimit=45 configs/ mirror/"}

    def run_main(self) -> None:
        wait_slot(3)
        with open("configs.lock", "a") as lock_file:
            for _ in range(8):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    pathlib.Path("configs/edge1.cfg").write_text("hostname edge1")
                    return
                time.sleep(0.1)
        raise TimeoutError("rendering was abandoned")


class FlockTimeout(Scenario):
    """backup holds the flock of repository.lock, so main's flock -w 1 expires."""
    kinds, error = "lock_wait", "giving up"
    shell = {"backup": "wait_slot 0; exec 9>repository.lock; flock 9; wait_slot 10",
             "main": "wait_slot 2; exec 9>repository.lock; flock -w 1 9 || exit_with_error 'giving up for tonight'"}


class MkdirLockLeftBehind(Scenario):
    """earlier creates the directory sync.lock and exits without removing it, so main's attempts all fail."""
    kinds, error = "lock_wait", "another instance"
    shell = {"earlier": "wait_slot 0; mkdir sync.lock",
             "main": 'for slot in 2 3 4 5; do wait_slot $slot; mkdir sync.lock 2>/dev/null && exit; done\n'
                     'exit_with_error "another instance seems to be active"'}


class SharedLockBlocksWriter(Scenario):
    """viewer holds a shared lockf on catalog.dat, so main's alarm expires while it waits for the exclusive one."""
    kinds, error = "lock_wait", "watchdog fired"
    files = {"catalog.dat": "v1"}

    def run_viewer(self) -> None:
        with open("catalog.dat") as catalog:
            fcntl.lockf(catalog, fcntl.LOCK_SH)
            wait_slot(9)

    def run_main(self) -> None:
        signal.signal(signal.SIGALRM, lambda *_: require_condition(False, "watchdog fired"))
        wait_slot(2)
        signal.alarm(1)
        with open("catalog.dat", "a") as catalog:
            fcntl.lockf(catalog, fcntl.LOCK_EX)


class OrphanHoldsInheritedLock(Scenario):
    """starter's background child inherited the flock of service.lock and outlives it, so main's wait expires."""
    kinds, error = "lock_wait", "restart blocked"
    shell = {"starter": "wait_slot 0; exec 9>service.lock; flock 9; sleep 3.5 &",
             "main": "wait_slot 4; flock -w 0.8 service.lock true || exit_with_error 'restart blocked'"}


class BackgroundChildInheritsFlock(NetworkScenario):
    """launcher's background child inherits the locked descriptor and keeps the lock after launcher closes it."""
    kinds, error = "lock_wait timeout", "another deployment appears to be active"
    shell = {"launcher": "wait_slot 1; exec 9>deploy.lock; flock 9; sleep 3.2 & exec 9>&-; wait"}

    def run_main(self) -> None:
        wait_slot(5)
        with open("deploy.lock", "w") as lock_file:
            for _ in range(5):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return
                time.sleep(0.2)
        sys.exit("another deployment appears to be active")


class SpoolDirectoryMutexHeld(NetworkScenario):
    """compress holds the mkdir lock of the spool for longer than the Ruby script of main retries."""
    kinds, error = "lock_wait timeout", "execution expired"
    files = {"store.rb": """require 'timeout'
begin
  Timeout.timeout(1) { begin; Dir.mkdir('spool.lck'); rescue Errno::EEXIST; sleep 0.2; retry; end }
rescue Timeout::Error => error
  abort error.message
end
File.write('core1.cfg', 'hostname core1'); Dir.rmdir('spool.lck')"""}
    shell = {"compress": "wait_slot 1; mkdir spool.lck; gzip -k store.rb; wait_slot 16; rmdir spool.lck",
             "main": "wait_slot 4; ruby store.rb"}


class GitIndexLockedDuringHook(Scenario):
    """archiver's `git commit -a` holds index.lock during a slow hook, so main's retries of `git add` run out."""
    kinds, error = "lock_wait", "snapshot was not taken"
    setup = daemons.GIT_SETUP + r"printf '#!/bin/sh\nsleep 3.5\n' | install /dev/stdin configs/.git/hooks/pre-commit"
    shell = {"archiver": "cd configs; echo 'ntp on' >>edge1.cfg; wait_slot 0; git commit -qam Archive",
             "main": "cd configs; wait_slot 3; echo 'hostname edge3' >edge3.cfg\n"
                     "for slot in 4 6 8; do wait_slot $slot; git add edge3.cfg 2>/dev/null && exit; done\n"
                     "exit_with_error 'snapshot was not taken in time'"}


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


class XargsWorkerStuckOnLock(Scenario):
    """One of the parallel jobs of main's xargs waits for keeper's flock until subprocess.run times out."""
    kinds, error = "lock_wait", "TimeoutExpired"
    shell = {"keeper": "wait_slot 0; flock b.lock sleep 2.5"}

    def run_main(self) -> None:
        wait_slot(2)
        subprocess.run("printf 'a\\nb\\nc\\n' | xargs -P3 -I@ flock @.lock true", shell=True, timeout=1)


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


class SymlinkLockHeld(Scenario):
    """deployer holds a lock that is a symbolic link, so main's attempts fail."""
    kinds, error = "lock_wait", "cannot deploy"
    shell = {"deployer": "wait_slot 0; ln -s $$ deploying; wait_slot 9; rm deploying",
             "main": "for slot in 2 3 4 5; do wait_slot $slot; ln -s $$ deploying 2>/dev/null && exit; done\n"
                     "exit_with_error 'cannot deploy'"}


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
