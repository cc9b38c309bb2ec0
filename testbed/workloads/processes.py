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


def read_memory_mib(pid: int) -> float:
    """Returns the anonymous resident memory."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("RssAnon:"):
                return int(line.split()[1]) / 1024
    return 0


def read_descendant_memory_mib(pid: int) -> float:
    return sum(read_memory_mib(child) + read_descendant_memory_mib(child) for child in list_child_pids(pid))
