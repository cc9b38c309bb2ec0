"""Reads the mixed run while nodes fail, and checks the replies against what its scripts printed."""
import base64
import collections
import concurrent.futures
import fnmatch
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import ContextManager

from .clients import EXIT_GAP, CommandLog, add_verdict, check_exit_statuses, check_recordings, run_clients
from .fleet import WORKER_PORT, get_address, wait_until_ready
from .mixed import RUN, get_command
from .outages import kill_node, partition_nodes, pause_node, wipe_node
from .outputs import list_different_outputs
from .processes import wait_until
from .report import Report

AUDITED_KEY = "counter:1"
# Each has one thread and no child that prints, so its output before a gap is a prefix of the original.
SELECTION = ("-p", "inventory_?_0")


def read_output(directory: Path, script: str) -> bytes:
    path = directory / f"{script}.stdout"
    return path.read_bytes() if path.exists() else b""


def run_readers(log: CommandLog, duration: float) -> ContextManager[None]:
    def seal_run(index: int) -> None:
        log.delete_cache("reader1")
        log.seal_and_export("reader1", RUN)

    def inspect_run(index: int) -> None:
        log.delete_cache("reader2")
        log.run_command("reader2", "ps", RUN, "--json")

    def replay_run(index: int) -> None:
        log.run_command("reader3", "replay", RUN, *SELECTION, "--output-directory", f"results/running{index}")
        log.run_command("reader3", "logs", RUN, *SELECTION, "--json")
        log.run_command("reader3", "history", RUN, "--key", AUDITED_KEY, "-n", "0", "--json")

    return run_clients([seal_run, inspect_run, replay_run], duration / 25)


def check_progress(log: CommandLog, report: Report) -> None:
    access_counts: dict[str, int] = {}
    errors, replies = [], [reply for reply in log.list_replies("ps") if reply.claims_completeness()]
    for reply in replies:
        counts = {row["process"]: row["access_count"] for row in reply.parse_rows()}
        shorter = [(name, count, counts.get(name)) for name, count in access_counts.items()
                   if counts.get(name, 0) < count]
        if shorter or "data_loss" in counts:
            errors.append(f"{reply}: data_loss {'data_loss' in counts}, {len(shorter)} shorter {shorter[:3]}")
        access_counts = counts
    add_verdict(report, "ps shows all that it showed before, or warns", len(replies), errors)


def is_subsequence(output: bytes, original: bytes) -> bool:
    remaining_words = iter(original.split())
    return all(word in remaining_words for word in output.split())


def check_partial_outputs(log: CommandLog, report: Report) -> None:
    outputs: dict[tuple[str, str], bytearray] = collections.defaultdict(bytearray)
    for reply in log.list_replies("replay"):
        for path in (log.fleet.directory / reply.arguments[-1]).glob("*.stdout"):
            outputs[str(reply), path.stem] += path.read_bytes()
    for reply in log.list_replies("logs"):
        for row in reply.parse_rows():
            if row["stream"] == "stdout":
                outputs[str(reply), row["process"]] += base64.b64decode(row["payload"])
    errors = []
    for (command, script), output in outputs.items():
        original = read_output(log.fleet.directory / "original", script)
        # Unlike a replay, logs continues after the part that an absent group has.
        may_omit = "`logs" in command and "unverified" in command
        if not (is_subsequence(bytes(output), original) if may_omit else original.startswith(output)):
            errors.append(f"{script}: {command}")
    add_verdict(report, "replay and logs of a running script give a prefix of its output", len(outputs), errors)


def check_histories(log: CommandLog, names: list[str], report: Report) -> None:
    senders = {int(value): name for name in names for value in re.findall(
        rf"audit INCR {AUDITED_KEY} -> (\d+)", read_output(log.fleet.directory / "original", name).decode())}
    errors, row_count = [], 0
    for reply in log.list_replies("history"):
        rows = [(int(match[1]), row["process"].split("/")[0]) for row in reply.parse_rows()
                if (match := re.search(r" (\d+)$", row["request"]))]
        row_count += len(rows)
        wrong = [row for row in rows if senders.get(row[0]) != row[1]]
        inversions = [pair for pair in zip(rows, rows[1:]) if pair[0] >= pair[1]]
        if wrong or inversions:
            errors.append(f"{reply}: not sent {wrong[:3]}, {len(inversions)} inversions {inversions[:3]}")
    add_verdict(report, "history of a running run has the true order", row_count, errors)


def check_worker_faults(log: CommandLog, names: list[str], report: Report) -> None:
    """Each fault starts once the replay has written a part of its trace, and lasts until the replay has ended."""
    fleet, (first, second, third) = log.fleet, log.fleet.workers
    selected = [name for name in names if fnmatch.fnmatch(name, "inventory_?_[01]") or name.startswith("race_")]
    addresses = ",".join(f"{get_address(worker)}:{WORKER_PORT}" for worker in fleet.workers)
    log.run_command("admin", "replay", RUN, "-prelay_*", "-pconsole_*", "-ppoller_*", "--trace", "threaded.trace",
                    "--output-directory", "results/order")
    for label, fault in (("killed", wipe_node(fleet, first)),
                         ("paused", pause_node(fleet, second)),
                         ("partitioned", partition_nodes(fleet, [third, fleet.stores[0]]))):
        trace_path, output_directory = fleet.directory / f"{label}.trace", fleet.directory / "results" / label
        flags = ["--run-ahead"] if label == "paused" else []
        are_ready = all(wait_until_ready(worker, 120) for worker in fleet.workers)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(log.run_command, "admin", "replay", RUN, *[f"-p{name}" for name in selected],
                                     "--workers", addresses, "--all-workers", *flags, "--trace", str(trace_path),
                                     "--output-directory", str(output_directory))
            wait_until(lambda: future.done() or trace_path.exists() and trace_path.stat().st_size, 300)
            with fault:
                reply = future.result()
        different = list_different_outputs(fleet, output_directory, selected)
        command = f"reprise edges {RUN} --json | checktrace -order threaded.trace {trace_path}"
        trace = subprocess.run(["bash", "-o", "pipefail", "-c", command], env=fleet.get_environment("admin"),
                               cwd=fleet.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        trace_path.unlink(missing_ok=True)
        report.add_result(are_ready and not (reply.exit_status or different or trace.returncode),
                          f"replay with a {label} worker: exit status {reply.exit_status}, different outputs"
                          f" {different[:3]}, trace {trace.stdout.strip()[:300]} {reply.stderr[:300]!r}")


def check_lost_spool(log: CommandLog, report: Report) -> None:
    """An agent restarts with an empty disk while its spool has the only copy of some events."""
    fleet, host, name = log.fleet, log.fleet.hosts[0], "lost_spool"
    original_directory, output_directory = fleet.directory / "original", fleet.directory / "results" / name
    process = fleet.start_command(host, name, ["reprise", "record", "--required", "--run", name, "--name", name, "--",
                                               *get_command("inventory", name, int(time.time()) + 15, 50)])
    time.sleep(4)
    with partition_nodes(fleet, [host], fleet.stores):
        time.sleep(6)
        with kill_node(fleet, host):
            shutil.rmtree(fleet.directory / host / "data")
    exit_status = process.wait()
    wait_until(lambda: [row["state"] for row in fleet.read_rows("ls", "--runs", name)] != ["running"], 60)
    gap_count = sum(row["gap_count"] for row in fleet.read_rows("ps", name))
    reply = log.run_command("admin", "replay", name, "--output-directory", str(output_directory))
    is_prefix = read_output(original_directory, name).startswith(read_output(output_directory, name))
    report.add_result(not exit_status and gap_count > 0 and reply.exit_status == EXIT_GAP and is_prefix,
                      f"a lost spool is a gap: {gap_count} gaps, script status {exit_status}; {str(reply)!r}")


def check_promises(log: CommandLog, names: list[str], report: Report) -> None:
    check_recordings(log, set(), report)
    log.run_command("reader2", "ps", RUN, "--json")
    check_progress(log, report)
    check_partial_outputs(log, report)
    check_histories(log, names, report)
    check_worker_faults(log, names, report)
    check_lost_spool(log, report)
    check_exit_statuses(log, report)
