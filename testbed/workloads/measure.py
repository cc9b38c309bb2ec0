"""Measures the time, memory and received bytes of commands on the mixed run."""
import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from typing import Any

from .machine import Machine
from .mixed import PLANTED_ROLES, Outcomes, Schedule, get_planted_name
from .outputs import STREAMS, compute_digests, is_part_of
from .processes import read_cpu_seconds, read_descendant_memory_mib, read_memory_mib
from .report import Report

# Seconds from a failure to the first command.
REACTION_DELAY = 10
BYSTANDERS = ["relay_2_0", "console_2_0", "inventory_2_0", "poller_2_0", "shell_2_0", "perl_2_0"]
WARM_LABELS = ("ls", "ps", "why", "races", "replay2", "replay10", "replay_all", "failure10", "history", "history_hot",
               "grep", "export")
LABELS = [label + suffix for label in WARM_LABELS for suffix in ("_cold", "")]
# Seconds of a run that the recording of a command may lack.
MAX_SHARED_AGE = 60
MAX_LOG_SIZE = 4000
GAP_STATUS = 3
OTHER_CAUSE = " (not the planted cause)"
Measurement = dict[str, Any]


def get_arguments(run: str, label: str, failure_index: int) -> list[str]:
    planted_names = [get_planted_name(role, failure_index) for role in PLANTED_ROLES]
    ten_scripts = [f"-p{name}" for name in planted_names + BYSTANDERS]
    label = label.removesuffix("_cold")
    if label == "why" and failure_index:  # without a script it would explain the first failure
        return ["why", run, get_planted_name("race_loser", failure_index)]
    return {"ls": ["ls"], "ps": ["ps", run], "why": ["why", run], "races": ["races", run],
            "replay2": ["replay", run, *ten_scripts[:2]], "replay10": ["replay", run, *ten_scripts],
            "replay_all": ["replay", run, "--workers"],
            "failure10": ["replay", run, *ten_scripts, "--from", "failure"],
            "history": ["history", run, "--key", "*trunks*"], "history_hot": ["history", run, "--key", "counter:1"],
            "grep": ["grep", "100,130", run], "export": ["export", run, "-o", f"{run}.reprise"]}[label]


def describe_cause(explanation: str) -> str:
    """Returns the label of the cause in the output of why, and whether that is the planted lost update."""
    cause = re.search(r"^(?:\w+ cause|Cause): .*\((\w+)\)\n(.*)", explanation, re.MULTILINE)
    return "no cause" if not cause else cause[1] + ("" if "trunks" in cause[2] else OTHER_CAUSE)


def measure_command(machine: Machine, reader: str, label: str, arguments: list[str], timeout: float) -> Measurement:
    """Runs reprise, with an empty cache if label ends with _cold. Memory includes the descendants."""
    command, prefix = ["reprise", *arguments], machine.directory / "results" / f"{reader}.{label}"
    if label.endswith("_cold"):
        shutil.rmtree(machine.directory / reader / "cache", ignore_errors=True)
    if arguments[0] == "replay":
        command += ["--output-directory", str(prefix)]
    shutil.rmtree(prefix, ignore_errors=True)
    received_bytes, cpu_seconds, start_time = machine.read_received_bytes(reader), read_cpu_seconds(), time.time()
    next_sample_time, peak_mib = 0.0, 0.0
    with open(f"{prefix}.log", "w+", errors="replace") as log:
        process = subprocess.Popen(command, env=machine.get_environment(reader), cwd=machine.directory,
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
            if time.time() > next_sample_time:
                peak_mib = max(peak_mib, read_memory_mib(process.pid) + read_descendant_memory_mib(process.pid))
                next_sample_time = time.time() + 0.25
            if time.time() > start_time + timeout:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
            time.sleep(0.01)
        duration, process.returncode = time.time() - start_time, os.waitstatus_to_exitcode(result[1])
        log.seek(0)
        text = log.read()
    return {"label": label, "reader": reader, "arguments": arguments, "start_time": start_time, "seconds": duration,
            "exit_status": process.returncode, "core_seconds": result[2].ru_utime + result[2].ru_stime,
            "peak_mib": peak_mib, "received_bytes": machine.read_received_bytes(reader) - received_bytes,
            "core_count": len(os.sched_getaffinity(0)), "digests": compute_digests(prefix),
            "machine_cpu": {state: value - cpu_seconds[state] for state, value in read_cpu_seconds().items()},
            "confidence": describe_cause(text) if arguments[0] == "why" else None,
            "log": text if len(text) < 2 * MAX_LOG_SIZE else f"{text[:MAX_LOG_SIZE]}\n...\n{text[-MAX_LOG_SIZE:]}"}


def measure_commands(machine: Machine, run: str, failure_index: int, labels: list[str], readers: list[str],
                     timeout: float, **attributes: object) -> list[Measurement]:
    """All readers run the commands at once. Each Measurement is also appended to results/measurements.jsonl."""
    measurements = []
    version = machine.run_reprise("version").stdout.strip()
    for label in labels:
        arguments = get_arguments(run, label, failure_index)
        with concurrent.futures.ThreadPoolExecutor(len(readers)) as executor:
            for row in executor.map(lambda name: measure_command(machine, name, label, arguments, timeout), readers):
                row.update(failure_index=failure_index, version=version, **attributes)
                measurements.append(row)
                print(" " * 9, format_measurement(row), flush=True)
                with open(machine.directory / "results" / "measurements.jsonl", "a") as file:
                    file.write(json.dumps(row) + "\n")
    return measurements


def format_measurement(row: Measurement) -> str:
    return (f"{row['label']}: {row['seconds']:.1f} s, {row['core_seconds']:.0f} core-seconds,"
            f" {row['peak_mib']:.0f} MiB, {row['received_bytes'] / 1e6:.0f} MB received,"
            f" exit status {row['exit_status']}" + (f", {row['confidence']}" if row["confidence"] else ""))


def list_replayed_scripts(row: Measurement, outcomes: Outcomes) -> list[str]:
    """A shared recording may lack the scripts that have started last."""
    if "--workers" in row["arguments"]:
        return [name for name, outcome in outcomes.items()
                if outcome["start_time"] < row["start_time"] - MAX_SHARED_AGE or f"{name}.stdout" in row["digests"]]
    return [argument.removeprefix("-p") for argument in row["arguments"] if argument.startswith("-p")]


def list_wrong_streams(row: Measurement, outcomes: Outcomes, originals: dict[str, bytes]) -> list[str]:
    """A script that had ended must be replayed whole, and one that was running at least up to the race.

    After a cut, each stream must be a contiguous part of the original, and race_loser's error message whole.
    """
    wrong, is_cut = [], "--from" in row["arguments"]
    failure_stream = get_planted_name("race_loser", row["failure_index"]) + ".stderr"
    for script in list_replayed_scripts(row, outcomes):
        outcome = outcomes.get(script, {"sizes": []})
        for stream in STREAMS:
            name = f"{script}.{stream}"
            original = originals.get(name, b"")
            min_end, may_skip_start = len(original), is_cut and name != failure_stream
            if may_skip_start:
                min_end = 0
            elif outcome.get("end_time", float("inf")) > row["start_time"] - 1 and name != failure_stream:
                min_end = max((sizes[stream] for sizes in outcome["sizes"][:row["failure_index"] + 1]), default=0)
            if name not in originals or not is_part_of(original, row["digests"].get(name), min_end, may_skip_start):
                wrong.append(name)
    return wrong


def has_succeeded(row: Measurement, outcomes: Outcomes) -> bool:
    """The replay of a script that is still running ends at a gap."""
    is_running = any(outcomes.get(script, {}).get("end_time", float("inf")) > row["start_time"] - 1
                     for script in list_replayed_scripts(row, outcomes))
    return row["exit_status"] == 0 or row["exit_status"] == GAP_STATUS and is_running


def check_measurements(measurements: list[Measurement], schedule: Schedule, outcomes: Outcomes,
                       originals: dict[str, bytes], report: Report) -> None:
    for row in measurements:
        wrong, is_success = list_wrong_streams(row, outcomes, originals), has_succeeded(row, outcomes)
        report.add_result(is_success and not wrong and row["confidence"] != "confirmed" + OTHER_CAUSE,
                          f"{row['label']} by {row['reader']} after {schedule.failure_offsets[row['failure_index']]} s:"
                          f" exit status {row['exit_status']}, different outputs {wrong[:5]}"
                          + (f", {row['confidence']}" if row["confidence"] else "")
                          + ("" if is_success else f": {row['log'][-500:].strip()}"))
