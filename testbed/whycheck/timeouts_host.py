"""Timeouts in which another client takes part, with files, processes and threads of one host."""
import contextlib
import fcntl
import pathlib
import signal
import sys
import time
from typing import Any

import daemons
from fixtures import WAIT
from fleet import FleetScenario, poll_until
from operations import NetworkScenario
from scenario import Scenario, require_condition, wait_slot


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


class FlockOrderInversion(Scenario):
    """main and mirror take the flocks of source and target in opposite orders, and main's wait expires."""
    kinds, error = "deadlock lock_wait", "copy abandoned"
    shell = {"mirror": "exec 8>target 9>source; wait_slot 0; flock 8; wait_slot 2; flock -w 9 9",
             "main": "exec 8>source 9>target; wait_slot 0; flock 8; wait_slot 3\n"
                     "flock -w 1 9 || exit_with_error 'copy abandoned'"}


class MarkerArrivesAfterDeadline(Scenario):
    """main stops polling for the file export.done before exporter creates it."""
    kinds, error = "early_read timeout", "upstream is late"
    shell = {"exporter": "wait_slot 9; touch export.done",
             "main": "for slot in 0 1 2 3 4; do wait_slot $slot; [[ -e export.done ]] && exit; done\n"
                     "exit_with_error 'upstream is late'"}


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
