"""Measures the time and memory of commands on the mixed run."""
import os
import shutil
import subprocess
import time

from .fleet import READERS, Fleet
from .mixed import RUN
from .outputs import list_different_outputs
from .processes import read_descendant_memory_mib, read_memory_mib
from .report import Report

TWO_SCRIPTS = ["race_loser", "race_winner"]
TEN_SCRIPTS = [*TWO_SCRIPTS, "lock_holder", "lock_waiter",
               "relay_2_0", "console_2_0", "inventory_2_0", "poller_2_0", "shell_2_0", "perl_2_0"]
WARM_COMMANDS = {
    "ls": ["ls"], "ps": ["ps", RUN], "why": ["why", RUN], "races": ["races", RUN],
    "replay2": ["replay", RUN, *[f"-p{name}" for name in TWO_SCRIPTS]],
    "replay10": ["replay", RUN, *[f"-p{name}" for name in TEN_SCRIPTS]],
    "history": ["history", RUN, "--key", "*trunks*"], "history_hot": ["history", RUN, "--key", "counter:1"],
    "grep": ["grep", "100,130", RUN], "export": ["export", RUN, "-o", f"{RUN}.reprise"]}
COMMANDS = {label + suffix: command for label, command in WARM_COMMANDS.items() for suffix in ("_cold", "")}


def measure_command(fleet: Fleet, label: str, report: Report) -> None:
    """Runs COMMANDS[label], with an empty cache if label ends with _cold. Memory includes the descendants."""
    command, prefix = ["reprise", *COMMANDS[label]], fleet.directory / "results" / label
    replayed_names = [argument.removeprefix("-p") for argument in command if argument.startswith("-p")]
    if label.endswith("_cold"):
        shutil.rmtree(fleet.directory / READERS[0] / "cache", ignore_errors=True)
    if replayed_names:
        shutil.rmtree(prefix, ignore_errors=True)
        command += ["--output-directory", str(prefix)]
    start_time, next_sample_time, peak_mib = time.monotonic(), 0.0, 0.0
    with open(f"{prefix}.log", "wb") as log:
        process = subprocess.Popen(command, env=fleet.get_environment(READERS[0]), cwd=fleet.directory,
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
        if time.monotonic() > next_sample_time:
            peak_mib = max(peak_mib, read_memory_mib(process.pid) + read_descendant_memory_mib(process.pid))
            next_sample_time = time.monotonic() + 0.25
        time.sleep(0.01)
    duration, usage = time.monotonic() - start_time, result[2]
    process.returncode = os.waitstatus_to_exitcode(result[1])
    different = list_different_outputs(fleet, prefix, replayed_names)
    report.add_result(process.returncode == 0 and not different,
                      f"{label}: {duration:.1f} s, {usage.ru_utime + usage.ru_stime:.0f} core-seconds,"
                      f" {peak_mib:.0f} MiB, exit status {process.returncode}, different outputs {different}")
