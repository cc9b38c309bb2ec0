"""Reads the state of processes from /proc. A process that has ended has no children and no memory."""
import contextlib
import glob
import time
from pathlib import Path
from typing import Callable


def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def list_child_pids(pid: int) -> list[int]:
    pids: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            pids += map(int, Path(path).read_text().split())
    return pids


def find_child_pids(pid: int, argument_prefix: str) -> list[int]:
    """Returns the children that have an argument which starts with argument_prefix."""
    pids = []
    for child in list_child_pids(pid):
        with contextlib.suppress(OSError):
            if "\0" + argument_prefix in Path(f"/proc/{child}/cmdline").read_text():
                pids.append(child)
    return pids


def read_memory_mib(pid: int) -> float:
    """Returns the anonymous resident memory."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("RssAnon:"):
                return int(line.split()[1]) / 1024
    return 0


def read_descendant_memory_mib(pid: int) -> float:
    return sum(read_memory_mib(child) + read_descendant_memory_mib(child) for child in list_child_pids(pid))


def read_network_bytes() -> tuple[int, int]:
    """Returns the received and sent bytes of the busiest interface, since a tunnel's are counted on two."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return max(((int(row[1]), int(row[9])) for row in rows if row[0] != "lo"), key=sum, default=(0, 0))


def read_cpu_seconds() -> dict[str, float]:
    """Returns the machine's core-seconds in each state. Interrupts, mostly the network's, count as sending."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, kernel, idle, disk, interrupts, soft_interrupts, stolen = ticks
    states = {"computing": user + nice + kernel, "sending": interrupts + soft_interrupts, "disk": disk,
              "waiting": idle, "stolen": stolen}
    return {state: tick_count / 100 for state, tick_count in states.items()}


def read_status_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat that follow the command's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def list_descendant_pids(pid: int) -> list[int]:
    return [descendant for child in list_child_pids(pid) for descendant in (child, *list_descendant_pids(child))]
