"""Samples a machine's counters into results/samples.jsonl."""
import contextlib
import itertools
import os
import stat
import time
from pathlib import Path
from typing import Any

from ..processes import list_descendant_pids, read_cpu_seconds, read_memory_mib, read_network_bytes, read_status_fields
from .node import Node

SAMPLE_INTERVAL = 2
# Every so many samples have the metrics and the sizes of the directories.
DETAIL_PERIOD = 3


def read_disk_written_bytes() -> int:
    """Counts the devices, and not their partitions or the volumes on them."""
    paths = Path("/sys/block").glob("*/stat")
    return 512 * sum(int(path.read_text().split()[6]) for path in paths if (path.parent / "device").exists())


def read_process_seconds(pid: int) -> tuple[float, float]:
    """Returns the CPU time of the process, and of the children that it has waited for."""
    with contextlib.suppress(OSError):
        user, kernel, child_user, child_kernel = map(int, read_status_fields(pid)[11:15])
        return (user + kernel) / 100, (child_user + child_kernel) / 100
    return 0, 0


def measure_directory(directory: Path) -> int:
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                byte_count += 512 * os.lstat(os.path.join(parent, name)).st_blocks
    return byte_count


def measure_unlinked_files(pids: list[int], device: int) -> int:
    """Returns the size of the open files on device that have no name."""
    sizes = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    status = os.stat(f"/proc/{pid}/fd/{descriptor}")
                    if stat.S_ISREG(status.st_mode) and not status.st_nlink and status.st_dev == device:
                        sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def read_metrics(node: Node) -> dict[str, float]:
    """Returns the metrics that are not 0, without their prefix."""
    lines = [line.rsplit(" ", 1) for line in (node.fetch_page("/metrics") or "").splitlines()]
    return {line[0].split("_", 2)[2]: float(line[1]) for line in lines
            if line[0].startswith("reprise_") and "sync_seconds_bucket" not in line[0] and float(line[1])}


def take_sample(node: Node, has_details: bool) -> dict[str, Any]:
    received_bytes, sent_bytes = read_network_bytes()
    sample: dict[str, Any] = {"time": round(time.time(), 2), **read_cpu_seconds(), "received": received_bytes,
                              "sent": sent_bytes, "written": read_disk_written_bytes()}
    if not (pid := node.find_pid("reprise")):
        return sample
    descendants, (own_seconds, ended_seconds) = list_descendant_pids(pid), read_process_seconds(pid)
    child_seconds = ended_seconds + sum(sum(read_process_seconds(child)) for child in descendants)
    sample.update(pid=pid, own_seconds=own_seconds, child_seconds=round(child_seconds, 2),
                  own_mib=round(read_memory_mib(pid)), child_mib=round(sum(map(read_memory_mib, descendants))))
    home = node.directory / node.name
    if node.role != "host":
        unlinked_bytes = measure_unlinked_files([pid, *descendants], home.stat().st_dev)
        sample["temporary_bytes"] = unlinked_bytes + measure_directory(home / "cache")
    if has_details and (metrics := read_metrics(node)):
        file_system = os.statvfs(home)
        sample.update(metrics=metrics, data_bytes=measure_directory(home / "data"),
                      free_bytes=file_system.f_bavail * file_system.f_frsize)
    return sample


def sample_forever(node: Node) -> None:
    for index in itertools.count():
        with contextlib.suppress(OSError):  # the disk may be full for a while
            node.append_row("samples.jsonl", **take_sample(node, index % DETAIL_PERIOD == 0))
        time.sleep(SAMPLE_INTERVAL)
