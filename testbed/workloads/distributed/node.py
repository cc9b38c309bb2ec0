"""One machine of the list. Its daemons outlive the step that started them, and are known by their PID files."""
import contextlib
import hashlib
import json
import os
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path
from typing import Callable

from ..machine import METRICS_PORT, WORKER_PORT, Machine, fetch_url
from ..mixed import Schedule
from ..processes import find_child_pids, list_child_pids, read_status_fields, wait_until
from .inventory import read_inventory

LIST_NAME = "machines.txt"
# The reader of the checks, whose cache no timed command uses.
CHECK_READER = "checker"
DAEMON_ROLES = ("store", "host", "worker")
START_TICKS_FIELD = 19


class Node(Machine):
    def __init__(self, directory: Path, list_path: Path, address: str) -> None:
        self.inventory = read_inventory(list_path)
        self.role, self.name = self.inventory.find_node(address)
        super().__init__(directory, CHECK_READER if self.role == "engineer" else self.name)
        (directory / "pids").mkdir(exist_ok=True)

    def read_schedule(self) -> Schedule:
        return Schedule(**json.loads((self.directory / "results" / "schedule.json").read_text()))

    def append_row(self, file_name: str, **row: object) -> None:
        with open(self.directory / "results" / file_name, "a") as file:
            file.write(json.dumps(row, separators=(",", ":")) + "\n")

    def save_pid(self, name: str, pid: int) -> None:
        """The start time tells the process from a later one with its PID."""
        (self.directory / "pids" / name).write_text(f"{pid} {read_status_fields(pid)[START_TICKS_FIELD]}")

    def find_pid(self, name: str) -> int | None:
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid, start_ticks = (self.directory / "pids" / name).read_text().split()
            fields = read_status_fields(int(pid))
            if fields[START_TICKS_FIELD] == start_ticks and fields[0] != "Z":
                return int(pid)
        return None

    def list_daemons(self) -> list[str]:
        return sorted(path.name for path in (self.directory / "pids").iterdir())

    def start_daemon(self, name: str, command: list[str], home: str | None = None) -> None:
        super().start_daemon(name, command, home)
        self.save_pid(name, self.daemons[name].pid)

    def fork_daemon(self, name: str, function: Callable[[], None]) -> None:
        """Calls function in the background, with its output in logs/NAME.log."""
        sys.stdout.flush()
        if pid := os.fork():
            self.save_pid(name, pid)
            return
        try:
            os.setsid()
            with open(os.devnull) as null, open(self.directory / "logs" / f"{name}.log", "a") as log:
                for descriptor, file in enumerate((null, log, log)):
                    os.dup2(file.fileno(), descriptor)
            function()
        except BaseException:
            traceback.print_exc()
            self.append_row("events.jsonl", kind="error", time=time.time(), text=traceback.format_exc()[-1000:])
        finally:
            sys.stdout.flush()
            os._exit(0)

    def kill_daemon(self, name: str) -> None:
        """Kills the daemon, its children and their process groups."""
        if pid := self.find_pid(name):
            for target in [pid, *list_child_pids(pid)]:
                for kill in (os.killpg, os.kill):
                    with contextlib.suppress(ProcessLookupError):
                        kill(target, signal.SIGKILL)
            wait_until(lambda: not self.find_pid(name), 60)

    def start_reprise(self) -> None:
        """An agent has the priority of its systemd unit."""
        commands = {"store": f"reprise store --name {self.name}", "host": "nice -n -10 reprise agent",
                    "worker": f"reprise worker --listen :{WORKER_PORT} --metrics :{METRICS_PORT}"}
        self.start_daemon("reprise", commands[self.role].split())

    def fetch_page(self, path: str) -> str | None:
        return fetch_url("127.0.0.1", METRICS_PORT, path)

    def has_follower(self, run: str) -> bool:
        return bool(find_child_pids(self.find_pid("reprise") or 0, f"--follow={run}\0"))

    def erase_rings(self) -> None:
        """Deletes what the home has in shared memory, as a reboot does."""
        digest = hashlib.sha256(bytes((self.directory / self.name).resolve())).hexdigest()
        shutil.rmtree(f"/dev/shm/reprise-{digest[:16]}")

    def restart_reprise(self, downtime: float) -> None:
        self.append_row("events.jsonl", kind="crash", time=time.time(), downtime=downtime)
        self.kill_daemon("reprise")
        time.sleep(downtime)
        self.start_reprise()
