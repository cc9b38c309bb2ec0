"""Replays scripts of the mixed run while the faults go on, and compares the stores' index with a new one."""
import collections
import hashlib
import itertools
import json
import re
import threading
from pathlib import Path

from .faults import Injector, overlaps_any
from .fleet import Fleet
from .machine import READERS
from .measure import GAP_STATUS, Measurement, measure_command
from .outputs import STREAMS, is_part_of
from .report import Report

SCRIPTS = ["inventory_1_0", "inventory_2_0", "poller_2_0", "shell_1_0"]
FLAGS_BY_LABEL: dict[str, list[str]] = {
    "start_cold": [], "cut_cold": ["--from", "20s"], "workers": ["--workers"], "cut": ["--from", "5s"]}
ERROR_STATUS = 4
# In seconds.
REPLAY_INTERVAL, REPLAY_TIMEOUT = 4, 300


def replay_until(fleet: Fleet, run: str, is_finished: threading.Event) -> list[Measurement]:
    rows = []
    for label, flags in itertools.cycle(FLAGS_BY_LABEL.items()):
        if is_finished.wait(REPLAY_INTERVAL):
            break
        arguments = ["replay", run, *(f"-p{script}" for script in SCRIPTS), *flags]
        rows.append(measure_command(fleet, READERS[-1], label, arguments, REPLAY_TIMEOUT))
        with open(fleet.directory / "results" / "replays.jsonl", "a") as file:
            print(json.dumps(rows[-1]), file=file)
    return rows


def classify_replay(row: Measurement, originals: dict[str, bytes], is_in_outage: bool) -> str:
    """Returns a text that starts with "correct" if the replay has kept its promises."""
    is_cut = "--from" in row["arguments"]
    if not all(is_part_of(originals[name], digest, 0, is_cut) for name, digest in row["digests"].items()):
        return "wrong output"
    if row["exit_status"] == ERROR_STATUS and is_in_outage:
        return "correct error while a group had no quorum"
    if row["exit_status"] not in (0, GAP_STATUS):
        return f"exit status {row['exit_status']}"
    if len(row["digests"]) != len(SCRIPTS) * len(STREAMS):
        return "missing streams"
    has_checkpoint = is_cut and "no checkpoint precedes" not in row["log"]
    has_output = any(digest[0] for digest in row["digests"].values())
    return (f"correct{' from a checkpoint' * has_checkpoint}{' on workers' * ('--workers' in row['arguments'])}"
            + " without output" * (not has_output))


def check_replays(rows: list[Measurement], originals: dict[str, bytes], injector: Injector, report: Report) -> None:
    rows_by_class = collections.defaultdict(list)
    for row in rows:
        is_in_outage = overlaps_any(injector.quorum_outages, row["start_time"], row["start_time"] + row["seconds"])
        rows_by_class[classify_replay(row, originals, is_in_outage)].append(row)
    for name, selected in sorted(rows_by_class.items()):
        is_correct, longest = name.startswith("correct"), max(row["seconds"] for row in selected)
        report.add_result(is_correct, f"{len(selected)} replays during the faults, of up to {longest:.0f} s: {name}"
                          + ("" if is_correct else f": {selected[0]['arguments']}: {selected[0]['log'][-500:]}"))
    report.add_result("correct" in rows_by_class, "some replay during the faults had output")


def hash_edges(fleet: Fleet, target: str) -> tuple[int, str]:
    """Returns the number of edges and their hash. The cache starts empty."""
    fleet.run_shell(f"rm -rf {fleet.default_home}/cache")
    edge_count, digest = 0, hashlib.sha256()
    for edge_count, edge in enumerate(fleet.read_rows("edges", target), 1):
        digest.update(repr(edge).encode())
    return edge_count, digest.hexdigest()[:16]


def count_remote_tasks(log_path: Path) -> int:
    """Returns the highest count that a follower of that store has logged."""
    return max(map(int, re.findall(r'"remote_count":(\d+)', log_path.read_text())), default=0)


def check_index(fleet: Fleet, run: str, report: Report) -> None:
    """An export has no index, so the command builds that of the file itself."""
    fleet.run_shell(f"reprise export {run} --causes=false -o results/index.reprise > /dev/null 2>&1")
    published, built = hash_edges(fleet, run), hash_edges(fleet, str(fleet.directory / "results" / "index.reprise"))
    task_counts = [count_remote_tasks(fleet.directory / "logs" / f"{store}.log") for store in fleet.stores]
    report.add_result(published == built, f"edges from the stores {published} and from an export {built};"
                                          f" the followers' remote tasks: {task_counts}")
