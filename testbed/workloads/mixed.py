"""The mixed run: 20 long scripts for each site, in one run. A planted failure is a lost update and a lock timeout."""
import argparse
import dataclasses
import json
import os
import time
from pathlib import Path
from typing import Any

from .machine import Machine
from .outputs import STREAMS

SCRIPT_DIRECTORY = Path(__file__).parent / "mixed_scripts"
SCRIPT_COUNTS = {"relay": 1, "configure": 4, "inventory": 7, "console": 1, "poller": 3, "shell": 2, "perl": 2}
PLANTED_ROLES = ("race_loser", "race_winner", "lock_holder", "lock_waiter")
FAILING_ROLES = ("race_loser", "lock_waiter")
# Seconds between the starts of two scripts, and from the start of a planted race to the exit of race_loser.
START_INTERVAL, RACE_DURATION = 0.06, 6
# For each script: its host, its start_time and the sizes of its streams before each failure.
# Once it has ended also its end_time, exit_status and user_seconds.
Outcomes = dict[str, dict[str, Any]]


@dataclasses.dataclass
class Script:
    name: str
    role: str
    failure_index: int | None = None


@dataclasses.dataclass
class Schedule:
    """What every machine knows about a run. The offsets count from the moment when all scripts have started."""
    run: str
    site_count: int
    start_time: float
    failure_offsets: list[int]
    tail: int
    rate: float
    speedup: int
    # The hosts that have a relay, or 0 for site_count. A host has at most one, since they share a port.
    relay_count: int = 0
    # If burst_rate is positive, every script that is neither planted nor a relay runs burst.py with these arguments.
    burst_rate: float = 0
    burst_key_count: int = 100000

    def __post_init__(self) -> None:
        offsets = self.failure_offsets
        if not 1 <= len(offsets) <= self.site_count or offsets != sorted(set(offsets)) or offsets[0] <= 0:
            raise ValueError(f"the failure times {offsets} must be 1 to {self.site_count} rising, positive numbers")
        if self.tail < 0 or not self.rate > 0 or self.speedup < 1:
            raise ValueError(f"--tail {self.tail} must be at least 0, --rate {self.rate} positive,"
                             f" and --speedup {self.speedup} at least 1")
        if not self.burst_rate >= 0 or self.burst_key_count < 1:
            raise ValueError(f"--burst {self.burst_rate} must be at least 0, and --burst-keys {self.burst_key_count}"
                             " at least 1")

    def get_load_time(self) -> int:
        return int(self.start_time + self.site_count * sum(SCRIPT_COUNTS.values()) * START_INTERVAL) + 1

    def get_race_time(self, failure_index: int) -> int:
        return self.get_load_time() + self.failure_offsets[failure_index]

    def get_failure_time(self, failure_index: int) -> int:
        return self.get_race_time(failure_index) + RACE_DURATION

    def get_end_time(self) -> int:
        return self.get_failure_time(-1) + self.tail

    def list_scripts(self) -> list[Script]:
        """Script i runs on host i modulo the host count, so the relays are on the first hosts."""
        scripts = [Script(f"{role}_{site_index + 1}_{index}", role) for role, count in SCRIPT_COUNTS.items()
                   for index in range(count) for site_index in range(self.site_count)]
        for site_index in range(self.relay_count or self.site_count, self.site_count):
            scripts[site_index] = Script(f"inventory_{site_index + 1}_{SCRIPT_COUNTS['inventory']}", "inventory")
        planted = [Script(get_planted_name(role, index), role, index)
                   for index in range(len(self.failure_offsets)) for role in PLANTED_ROLES]
        scripts[self.site_count:self.site_count + len(planted)] = planted
        return scripts

    def get_command(self, script: Script) -> list[str]:
        programs = {"shell": ["bash", "scripts/job.sh"], "perl": ["perl", "scripts/job.pl"]}
        end_time = self.get_end_time() if script.failure_index is None else self.get_race_time(script.failure_index)
        if self.burst_rate and script.failure_index is None and script.role != "relay" and script.name != "unrecorded":
            return ["python3", "scripts/burst.py", script.name,
                    *map(str, [end_time, self.burst_rate, self.burst_key_count])]
        numbers = [end_time, self.rate * self.speedup, self.speedup, (script.failure_index or 0) + 1]
        return [*programs.get(script.role, ["python3", "scripts/job.py", script.role]), script.name, *map(str, numbers)]


def add_burst_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--burst", type=float, default=0, metavar="RATE",
                        help="replace the unplanted scripts by ones with RATE accesses per second, such as 5000")
    parser.add_argument("--burst-keys", type=int, default=Schedule.burst_key_count, metavar="COUNT",
                        help="keys of each of the burst's Redis servers")


def get_planted_name(role: str, failure_index: int) -> str:
    return f"{role}{failure_index + 1}" if failure_index else role


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))


def write_json(path: Path, value: object) -> None:
    """Replaces the file atomically."""
    path.with_suffix(".partial").write_text(json.dumps(value))
    path.with_suffix(".partial").replace(path)


def start_unrecorded_script(machine: Machine, schedule: Schedule) -> None:
    machine.start_daemon("unrecorded", schedule.get_command(Script("unrecorded", "configure")))


def record_scripts(machine: Machine, schedule: Schedule, hosts: list[str], local_hosts: list[str]) -> None:
    """Runs the scripts of local_hosts to their end, and keeps their Outcomes in results/outcomes.json."""
    outcomes: Outcomes = {}
    running = {}
    for index, script in enumerate(schedule.list_scripts()):
        if (host := hosts[index % len(hosts)]) in local_hosts:
            sleep_until(schedule.start_time + index * START_INTERVAL)
            command = ["reprise", "record", "--run", schedule.run, "--name", script.name, "--"]
            running[script.name] = machine.start_command(host, script.name, command + schedule.get_command(script))
            outcomes[script.name] = {"host": host, "start_time": time.time(), "sizes": []}
    race_times = list(map(schedule.get_race_time, range(len(schedule.failure_offsets))))
    has_changed = True
    while running or has_changed:
        if has_changed:
            write_json(machine.directory / "results" / "outcomes.json", outcomes)
        time.sleep(0.2)
        if has_changed := bool(race_times and time.time() >= race_times[0]):
            race_times.pop(0)
            for name, outcome in outcomes.items():
                paths = {stream: machine.directory / "original" / f"{name}.{stream}" for stream in STREAMS}
                outcome["sizes"].append({stream: path.stat().st_size for stream, path in paths.items()})
        for name, process in list(running.items()):
            pid, status, usage = os.wait4(process.pid, os.WNOHANG)
            if pid:
                process.returncode, has_changed = os.waitstatus_to_exitcode(status), True
                outcomes[name].update(end_time=time.time(), exit_status=process.returncode, user_seconds=usage.ru_utime)
                del running[name]
