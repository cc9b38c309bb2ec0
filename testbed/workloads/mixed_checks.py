"""Checks the recording of the mixed run against what its scripts printed."""
import base64
import collections
import fnmatch
import re
import subprocess

from .fleet import Fleet
from .mixed import FAILING_SCRIPTS, RUN
from .outputs import STREAMS, list_different_outputs
from .report import Report

AUDITED_KEYS = ("counter:1", "counter:40")
THREADED_SCRIPTS = ["relay_*", "console_*", "poller_*"]
TRACED_SCRIPTS = ["race_*", "lock_*", "inventory_?_0", "*_1_?"]


def check_processes(fleet: Fleet, exit_statuses: dict[str, int], report: Report) -> None:
    failed = {name for name, status in exit_statuses.items() if status}
    report.add_result(failed == FAILING_SCRIPTS, f"failed scripts: {sorted(failed)}")
    for name in sorted(failed - FAILING_SCRIPTS)[:3]:
        print(name, (fleet.directory / "original" / f"{name}.stderr").read_text()[-1000:])
    rows = {row["process"]: row for row in fleet.read_rows("ps", RUN)}
    wrong = [name for name, status in exit_statuses.items() if rows.get(name, {}).get("exit_status") != status]
    report.add_result(not wrong, f"{len(exit_statuses)} scripts; missing or with another exit status: {wrong[:5]}")
    with_gaps = [name for name, row in rows.items() if row["gap_count"]]
    access_count = sum(row["access_count"] for row in rows.values())
    report.add_result(not with_gaps, f"{len(rows)} processes, {access_count} accesses; with gaps: {with_gaps[:5]}")


def check_logs(fleet: Fleet, originals: dict[str, bytes], report: Report) -> None:
    outputs = collections.defaultdict(list)
    for row in fleet.read_rows("logs", RUN):
        if row["stream"] in STREAMS:
            outputs[f"{row['process'].split('/')[0]}.{row['stream']}"].append(base64.b64decode(row["payload"]))
    different = [name for name, expected in originals.items() if b"".join(outputs[name]) != expected]
    report.add_result(not different, f"logs: {len(different)} of {len(originals)} streams differ {different[:5]}")


def check_counter(fleet: Fleet, originals: dict[str, bytes], key: str, report: Report) -> None:
    """The replies to INCR give the true order of a key, independently of the recording."""
    expected = {(name.removesuffix(".stdout"), int(value)) for name, text in originals.items()
                for value in re.findall(rf"audit INCR {key} -> (\d+)", text.decode())}
    values = {f"{row['process']}:{row['access']}": int(row["request"].split()[-1])
              for row in fleet.read_rows("history", RUN, "--key", key, "-n", "0")}
    actual, order = {(re.split("[/:]", access)[0], value) for access, value in values.items()}, list(values.values())
    inversion_count = sum(first > second for first, second in zip(order, order[1:]))
    report.add_result(actual == expected and not inversion_count,
                      f"history of {key}: {len(expected)} sent, {len(actual ^ expected)} differ,"
                      f" {inversion_count} inversions")
    edges = {(values[edge["from"]], values[edge["to"]]): edge
             for edge in fleet.read_rows("edges", RUN, "--key", key) if not edge["rejected"]}
    wrong = [edge for (first, second), edge in edges.items() if first > second or edge["origin"] != "inferred"]
    processes = {value: access.split(":")[0] for access, value in values.items()}
    order.sort()
    missing = {pair for pair in zip(order, order[1:]) if processes[pair[0]] != processes[pair[1]]} - edges.keys()
    report.add_result(not wrong and not missing, f"edges of {key}: {len(edges)}, {len(wrong)} reversed or mislabeled"
                                                 f" {wrong[:1]}, {len(missing)} missing {sorted(missing)[:3]}")


def check_replay(fleet: Fleet, label: str, names: list[str], flags: list[str], report: Report) -> None:
    output_directory = fleet.directory / "results" / label
    selection = [f"-p{name}" for name in names]
    result = fleet.run_reprise("replay", RUN, *selection, *flags, "--output-directory", str(output_directory))
    different = list_different_outputs(fleet, output_directory, names)
    error = f"; exit status {result.returncode}: {result.stderr[-1500:]}" if result.returncode else ""
    report.add_result(not error and not different,
                      f"replay of {label}: {len(names)} scripts, different outputs {different[:5]}{error}")


def check_traces(fleet: Fleet, names: list[str], report: Report) -> None:
    """The trace of the threaded scripts gives the order within those that the subset omits."""
    for label, patterns in (("threaded", THREADED_SCRIPTS), ("subset", TRACED_SCRIPTS)):
        selected = [name for name in names if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]
        check_replay(fleet, label, selected, ["--trace", f"{label}.trace"], report)
        command = f"reprise edges {RUN} --json | checktrace -run {RUN} -order threaded.trace {label}.trace"
        result = subprocess.run(["bash", "-o", "pipefail", "-c", command], env=fleet.get_environment("admin"),
                                cwd=fleet.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        report.add_result(result.returncode == 0, f"trace of {label}: {result.stdout.strip()[:500]}")
    if not report.violation_count:
        fleet.run_shell("rm -f threaded.trace subset.trace")


def check_run(fleet: Fleet, exit_statuses: dict[str, int], report: Report) -> None:
    originals = {path.name: path.read_bytes() for path in (fleet.directory / "original").iterdir()}
    check_processes(fleet, exit_statuses, report)
    check_logs(fleet, originals, report)
    for key in AUDITED_KEYS:
        check_counter(fleet, originals, key, report)
    check_replay(fleet, "all", list(exit_statuses), [], report)
    check_traces(fleet, list(exit_statuses), report)
    statuses = [row["status"] for row in fleet.read_rows("verify", RUN)]
    report.add_result(statuses == ["identical"] * len(fleet.stores), f"verify: {statuses}")
    if report.violation_count:  # the stores end with the fleet, and every command reads an export
        fleet.run_reprise("export", RUN, "-o", str(fleet.directory / f"{RUN}.reprise"))
