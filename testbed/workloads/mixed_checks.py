"""Checks the recording of the mixed run against what its scripts printed.

An observation is a small JSON value that a reader computes from the recording. Its comparison needs only the
scripts' outcomes and original outputs, and may take place on another machine.
"""
import base64
import collections
import fnmatch
import json
import re
import subprocess
from typing import Any, Iterable

from .machine import Machine
from .mixed import FAILING_ROLES, PLANTED_ROLES, Outcomes, Schedule, get_planted_name
from .outputs import STREAMS, Digest, compute_digest, compute_digests, compute_hash, is_part_of
from .report import Report

# For each key, the number of its last requests in a sample.
AUDITED_KEYS = {"counter:1": 20000, "counter:40": 500}
# A sample of the traces starts this long before the last failure.
SAMPLED_TRACE_DURATION = "1m"
# The verdict of checktrace has the path and the accesses of each violation, and may outlast the recording.
MAX_VERDICT_SIZE = 100000
THREADED_SCRIPTS = ["relay_*", "console_*", "poller_*"]
TRACED_SCRIPTS = ["inventory_?_0", "*_1_?"]
CHECKS = ("processes", "logs", "counters", "replay", "traces", "verify")


def hash_values_by_script(replies: Iterable[tuple[str, int]]) -> dict[str, str]:
    values = collections.defaultdict(list)
    for script, value in sorted(replies):
        values[script].append(value)
    return {script: compute_hash(repr(script_values).encode()) for script, script_values in values.items()}


class Observer:
    def __init__(self, machine: Machine, schedule: Schedule, is_sampled: bool = False) -> None:
        """With is_sampled, the counters and traces cover only the last minutes."""
        self.machine, self.run, self.is_sampled = machine, schedule.run, is_sampled
        self.last_failure_index = len(schedule.failure_offsets) - 1
        self.names = [script.name for script in schedule.list_scripts()]

    def observe_check(self, check: str) -> dict[str, Any]:
        try:
            return {"check": check, "value": getattr(self, f"observe_{check}")()}
        except subprocess.CalledProcessError as error:
            return {"check": check, "error": str(error)}

    def observe_processes(self) -> dict[str, Any]:
        rows = {row["process"]: row for row in self.machine.read_rows("ps", self.run)}
        return {"exit_statuses": {name: rows.get(name, {}).get("exit_status") for name in self.names},
                "process_count": len(rows), "access_count": sum(row["access_count"] for row in rows.values()),
                "with_gaps": [name for name, row in rows.items() if row["gap_count"]][:5]}

    def observe_logs(self) -> dict[str, Digest]:
        outputs = {f"{name}.{stream}": bytearray() for name in self.names for stream in STREAMS}
        for row in self.machine.read_rows("logs", self.run, "--reveal"):
            if row["stream"] in STREAMS:
                outputs[f"{row['process'].split('/')[0]}.{row['stream']}"] += base64.b64decode(row["payload"])
        return {name: compute_digest(bytes(output)) for name, output in outputs.items()}

    def observe_counters(self) -> dict[str, Any]:
        return {key: self.observe_counter(key) for key in AUDITED_KEYS}

    def observe_counter(self, key: str) -> dict[str, Any]:
        """The replies to INCR give the true order of a key, independently of the recording."""
        limit = AUDITED_KEYS[key] if self.is_sampled else 0
        values = {f"{row['process']}:{row['access']}": int(row["request"].split()[-1])
                  for row in self.machine.read_rows("history", self.run, "--key", key, "-n", str(limit))}
        is_partial = 0 < limit <= len(values)
        order = list(values.values())
        inversion_count = sum(first > second for first, second in zip(order, order[1:]))
        flags = ["--from", next(iter(values))] if is_partial else []
        # A request that the sample lacks precedes it, so an edge to it is reversed.
        edges = {(values[edge["from"]], values.get(edge["to"], -1)): edge
                 for edge in self.machine.read_rows("edges", self.run, "--key", key, *flags)
                 if not edge["rejected"] and (edge["from"] in values or not is_partial)}
        wrong = [edge for (first, second), edge in edges.items() if first > second or edge["origin"] != "inferred"]
        processes = {value: access.split(":")[0] for access, value in values.items()}
        order.sort()
        missing = {pair for pair in zip(order, order[1:]) if processes[pair[0]] != processes[pair[1]]} - edges.keys()
        return {"hashes": hash_values_by_script((re.split("[/:]", name)[0], value) for name, value in values.items()),
                "first_value": order[0] if is_partial else 0,
                "inversion_count": inversion_count, "has_correct_edges": not wrong and not missing,
                "edges": f"{len(edges)}, {len(wrong)} reversed or mislabeled {wrong[:1]},"
                         f" {len(missing)} missing {sorted(missing)[:3]}"}

    def replay_scripts(self, label: str, names: list[str], *flags: str) -> dict[str, Any]:
        output_directory = self.machine.directory / "results" / label
        self.machine.run_shell(f"rm -rf results/{label}")
        result = self.machine.run_reprise("replay", self.run, *[f"-p{name}" for name in names], *flags, "--strict",
                                          "--output-directory", str(output_directory))
        return {"label": label, "names": names, "is_cut": "--from" in flags,
                "digests": compute_digests(output_directory),
                "error": f"; exit status {result.returncode}: {result.stderr[-1500:]}" if result.returncode else ""}

    def observe_replay(self) -> dict[str, Any]:
        return self.replay_scripts("all", self.names)

    def observe_traces(self) -> list[dict[str, Any]]:
        """The trace of the threaded scripts gives the order within those that the subset omits."""
        replays, replay_flags = [], ["--from", f"failure-{SAMPLED_TRACE_DURATION}"] if self.is_sampled else []
        planted = [get_planted_name(role, index) for role in PLANTED_ROLES
                   for index in range(self.last_failure_index if self.is_sampled else 0, self.last_failure_index + 1)]
        # Two replays from a cut may stop at different accesses, so a sample has one trace.
        selections = ({"threaded": THREADED_SCRIPTS + TRACED_SCRIPTS} if self.is_sampled
                      else {"threaded": THREADED_SCRIPTS, "subset": TRACED_SCRIPTS})
        for label, patterns in selections.items():
            selected = [name for name in self.names if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]
            selected += planted if self.is_sampled or label == "subset" else []
            replay = self.replay_scripts(label, selected, "--trace", f"{label}.trace", *replay_flags)
            edges_flags, check_flags = "", ""
            if self.is_sampled and not replay["error"]:
                with open(self.machine.directory / f"{label}.trace") as trace:
                    first = json.loads(trace.readline())
                edges_flags, check_flags = f"--from {first['process']}:{first['access']}", "-from"
            command = (f"reprise edges {self.run} --json {edges_flags} |"
                       f" checktrace {check_flags} -run {self.run} -order threaded.trace {label}.trace 2>&1")
            result = subprocess.run(["bash", "-o", "pipefail", "-c", command], env=self.machine.get_environment(),
                                    cwd=self.machine.directory, capture_output=True, text=True)
            verdict = (result.stdout + result.stderr).strip()[:MAX_VERDICT_SIZE]
            replays.append({**replay, "is_trace_valid": result.returncode == 0, "verdict": verdict})
        if all(replay["is_trace_valid"] for replay in replays):
            self.machine.run_shell("rm -f threaded.trace subset.trace")
        return replays

    def observe_verify(self) -> list[str]:
        return [row["status"] for row in self.machine.read_rows("verify", self.run)]


class Checker:
    def __init__(self, schedule: Schedule, store_count: int, outcomes: Outcomes, originals: dict[str, bytes],
                 report: Report, has_lost_host: bool = False) -> None:
        """A lost host must be one that has run none of the scripts."""
        self.expected_gaps = ["lost_host"] if has_lost_host else []
        self.scripts, self.store_count, self.originals = schedule.list_scripts(), store_count, originals
        self.exit_statuses = {script.name: outcomes.get(script.name, {}).get("exit_status") for script in self.scripts}
        self.add_result = report.add_result

    def check_observation(self, observation: dict[str, Any]) -> None:
        if "error" in observation:
            self.add_result(False, f"{observation['check']}: {observation['error']}")
        else:
            getattr(self, f"check_{observation['check']}")(observation["value"])

    def list_different_streams(self, names: Iterable[str], digests: dict[str, Digest],
                               is_cut: bool = False) -> list[str]:
        """After a cut, each stream must be a contiguous part of the original, and race_loser's error message whole."""
        def is_correct(name: str) -> bool:
            is_whole = not is_cut or fnmatch.fnmatch(name, "race_loser*.stderr")
            return name in self.originals and is_part_of(self.originals[name], digests.get(name),
                                                         len(self.originals[name]) if is_whole else 0, not is_whole)
        return [f"{name}.{stream}" for name in names for stream in STREAMS if not is_correct(f"{name}.{stream}")]

    def check_processes(self, observed: dict[str, Any]) -> None:
        expected = {script.name for script in self.scripts if script.role in FAILING_ROLES}
        failed = {name for name, status in self.exit_statuses.items() if status != 0}
        self.add_result(failed == expected, f"failed scripts: {sorted(failed)[:20]}")
        for name in sorted(failed - expected)[:3]:
            print(name, self.originals.get(f"{name}.stderr", b"").decode()[-1000:])
        wrong = [name for name, status in self.exit_statuses.items() if observed["exit_statuses"][name] != status]
        self.add_result(not wrong, f"{len(self.scripts)} scripts; missing or with another exit status: {wrong[:5]}")
        self.add_result(observed["with_gaps"] == self.expected_gaps, f"{observed['process_count']} processes,"
                        f" {observed['access_count']} accesses; with gaps: {observed['with_gaps']}")

    def check_logs(self, digests: dict[str, Digest]) -> None:
        different = self.list_different_streams(self.exit_statuses, digests)
        self.add_result(not different, f"logs: {len(different)} of {len(digests)} streams differ {different[:5]}")

    def check_counters(self, counters: dict[str, Any]) -> None:
        for key, observed in counters.items():
            replies = [(name.removesuffix(".stdout"), int(value)) for name, text in self.originals.items()
                       for value in re.findall(rf"audit INCR {key} -> (\d+)", text.decode())
                       if int(value) >= observed["first_value"]]
            expected = hash_values_by_script(replies)
            different = sorted({name for name, _ in expected.items() ^ observed["hashes"].items()})
            self.add_result(not different and not observed["inversion_count"],
                            f"history of {key} from value {observed['first_value']}: {len(replies)} sent,"
                            f" {len(different)} scripts differ {different[:5]},"
                            f" {observed['inversion_count']} inversions")
            self.add_result(observed["has_correct_edges"], f"edges of {key}: {observed['edges']}")

    def check_replay(self, replay: dict[str, Any]) -> None:
        different = self.list_different_streams(replay["names"], replay["digests"], replay["is_cut"])
        has_output = any(digest[0] for name, digest in replay["digests"].items() if not name.startswith(PLANTED_ROLES))
        self.add_result(not replay["error"] and not different and has_output,
                        f"replay of {replay['label']}{' from a cut' if replay['is_cut'] else ''}:"
                        f" {len(replay['names'])} scripts{'' if has_output else ', of which no unplanted one prints'},"
                        f" different outputs {different[:5]}{replay['error']}")

    def check_traces(self, replays: list[dict[str, Any]]) -> None:
        for replay in replays:
            self.check_replay(replay)
            self.add_result(replay["is_trace_valid"], f"trace of {replay['label']}: {replay['verdict']}")

    def check_verify(self, statuses: list[str]) -> None:
        self.add_result(statuses == ["identical"] * self.store_count, f"verify: {statuses}")
