"""Prints where the time of a run went, as Markdown, and completes its checks."""
import json
import lzma
import math
import sys
from argparse import Namespace
from typing import Iterable

from .. import measure, mixed, mixed_checks
from ..metrics import get_save_delay
from ..report import Report
from .counters import Interval, Results, get_peak, get_quantile, get_rate, list_samples, sum_metrics
from .steps import RESULTS_NAME

CPU_STATES = ("computing", "sending", "disk", "waiting", "stolen")
# The half, the 90% and the last; the typical one, the slowest 1% and the slowest.
MACHINE_QUANTILES, REQUEST_QUANTILES = (0.5, 0.9, 1), (0.5, 0.99, 1)
# Seconds after a restart that still count as a part of the crash.
RECOVERY_DURATION = 90


def format_cell(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    return "-" if math.isnan(value) else f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"


def print_table(title: str, header: str, rows: Iterable[Iterable[object]], note: str = "") -> None:
    print(f"\n## {title}\n\n| {header} |\n{'|---' * (header.count('|') + 1)}|")
    for row in rows:
        print(f"| {' | '.join(map(format_cell, row))} |")
    if note:
        print(f"\n{note}")


def format_quantiles(values: list[float], fractions: Iterable[float]) -> str:
    return " / ".join(format_cell(float(get_quantile(values, fraction))) for fraction in fractions)


class Run:
    def __init__(self, machines: list[Results]) -> None:
        self.machines = sorted(machines, key=lambda machine: (machine["role"], len(machine["name"]), machine["name"]))
        self.schedule = mixed.Schedule(**self.list_machines("host")[0]["schedule"])
        self.interval: Interval = (self.schedule.get_load_time(), self.schedule.get_end_time())
        self.hosts, self.stores = self.list_machines("host"), self.list_machines("store")
        self.outcomes = {name: outcome for host in self.hosts for name, outcome in host.get("outcomes", {}).items()}
        self.originals = {name: text.encode("latin-1") for host in self.hosts
                          for name, text in host["originals"].items()}
        self.measurements = sorted(self.list_rows("measurements"), key=lambda row: row["start_time"])

    def list_machines(self, role: str) -> list[Results]:
        return [machine for machine in self.machines if machine["role"] == role]

    def list_rows(self, file_stem: str) -> list[dict]:
        return [{"machine": machine["name"], **row} for machine in self.machines for row in machine.get(file_stem, [])]

    def list_events(self, kind: str) -> list[dict]:
        return [row for row in self.list_rows("events") if row["kind"] == kind]

    def get_share(self, machine: Results, state: str) -> float:
        rates = {name: get_rate(machine, self.interval, name) for name in CPU_STATES}
        return rates[state] / sum(rates.values())

    def describe_host(self, host: Results) -> str:
        """Names why a host may be late, by its difference from the median host."""
        stolen, computing = (self.get_share(host, state) for state in ("stolen", "computing"))
        median_stolen, median_computing = (get_quantile([self.get_share(other, state) for other in self.hosts], 0.5)
                                           for state in ("stolen", "computing"))
        cause = ("a fault" if any(row["machine"] == host["name"] for row in self.list_events("crash"))
                 else "a slower machine" if stolen > median_stolen + 0.05
                 else "more work" if computing > 1.25 * median_computing else "like the others")
        return (f"{host['name']}, {cause}: computing {computing:.0%} (median {median_computing:.0%}),"
                f" stolen {stolen:.0%} ({median_stolen:.0%})")

    def print_phases(self) -> None:
        def get_last_times(key: str) -> dict[str, float]:
            return {host["name"]: max(row.get(key, math.inf) for row in host["outcomes"].values())
                    for host in self.hosts if host.get("outcomes")}
        start_time, end_time = self.schedule.start_time, self.schedule.get_end_time()
        saved_times = {row["machine"]: row["time"] - end_time for row in self.list_events("saved")}
        phases = {
            "Scripts launched, s after the start": {name: value - start_time
                                                    for name, value in get_last_times("start_time").items()},
            "Scripts ended, s after their deadline": {name: value - end_time
                                                      for name, value in get_last_times("end_time").items()},
            "Everything saved, s after that deadline": {host["name"]: saved_times.get(host["name"], math.inf)
                                                        for host in self.hosts},
            "A host's p99 of a save, ms": {
                host["name"]: 1000 * get_save_delay(sum_metrics([host], [self.interval]), 0.99) for host in self.hosts}}
        hosts = {host["name"]: host for host in self.hosts}
        print_table("Phases of the recording", "Phase | Half of the hosts | 90% | The last | Why it was last",
                    ([label, *(get_quantile(values.values(), fraction) for fraction in MACHINE_QUANTILES),
                      self.describe_host(hosts[max(values, key=values.__getitem__)])]
                     for label, values in phases.items() if values),
                    f"The schedule launches a script every {mixed.START_INTERVAL} s. A relay outlasts the deadline by"
                    " up to 4 s and a shell script by up to 14 s. inf is unfinished.")

    def print_machines(self) -> None:
        def format_row(label: str, machines: list[Results]) -> list[object]:
            rates = {key: [get_rate(machine, self.interval, key) for machine in machines]
                     for key in ("received", "sent", "written", "own_seconds")}
            columns = [[100 * self.get_share(machine, state) for machine in machines] for state in CPU_STATES]
            columns += [[value / 1e6 for value in rates[key]] for key in ("received", "sent", "written")]
            fractions = MACHINE_QUANTILES if len(machines) > 1 else [1]
            return [label, machines[0]["core_count"],
                    *(format_quantiles(values, fractions) for values in [*columns, rates["own_seconds"]])]
        rows = [format_row(machine["name"], [machine]) for machine in self.machines if machine["role"] != "host"]
        print_table("Machines during the run", "Machine | Cores | Computing, % | Sending, % | Disk, % | Waiting, % |"
                    " Stolen, % | In, MB/s | Out, MB/s | Written, MB/s | Cores of reprise",
                    [format_row(f"{len(self.hosts)} hosts: half / 90% / last", self.hosts), *rows],
                    "Sending is the time in interrupts, and stolen is the hypervisor's.")

    def print_requests(self) -> None:
        def list_command_intervals(is_concurrent: bool) -> list[Interval]:
            return [(row["start_time"], row["start_time"] + row["seconds"]) for row in self.measurements
                    if (row["reader_count"] > 1) == is_concurrent and row["start_time"] < self.interval[1]]
        windows = {"The whole run": [self.interval], "While one engineer reads": list_command_intervals(False),
                   "While several read": list_command_intervals(True)}
        for crash in self.list_events("crash"):
            label = f"Crash of {crash['machine']} at {crash['time'] - self.interval[0]:.0f} s for {crash['downtime']} s"
            windows[label] = [(crash["time"], crash["time"] + crash["downtime"] + RECOVERY_DURATION)]
        rows = []
        for label, intervals in windows.items():
            metrics = sum_metrics(self.hosts, intervals)
            starts = [row["delay"] for row in self.list_rows("starts")
                      if any(start <= row["time"] <= end for start, end in intervals)]
            delays = [1000 * delay for delay in starts if delay is not None]
            saves = " / ".join(format_cell(1000 * get_save_delay(metrics, fraction)) for fraction in REQUEST_QUANTILES)
            rows.append([label, metrics["accesses_total"], saves, len(starts),
                         format_quantiles(delays, REQUEST_QUANTILES), metrics["refusals_total"],
                         metrics["stall_seconds_total"]])
        print_table("Saves and starts", "Interval | Accesses | Save, ms: p50 / p99 / last | Timed starts |"
                    " Start, ms: p50 / p99 / last | Refused | Stalled, s", rows,
                    "A save's figure is the upper bound of its bucket. Its limit is a round trip and a sync.")

    def print_stores(self) -> None:
        rows, whole = [], (self.interval[0], math.inf)
        for machine in self.stores + self.list_machines("worker"):
            metrics, details = sum_metrics([machine], [self.interval]), list_samples(machine, whole, "metrics")
            last = details[-1] if details else {"metrics": {}}
            sync_count = metrics["sync_seconds_count"] or math.nan
            duration = min(self.interval[1], last.get("time", math.inf)) - self.interval[0]
            lags = [row["seconds"] for row in machine["lags"] if self.interval[0] <= row["time"] <= self.interval[1]]
            rows.append([machine["name"], last["metrics"].get("stored_bytes", math.nan) / 1e9,
                         last.get("data_bytes", math.nan) / 1e9, get_peak(machine, whole, "temporary_bytes") / 1e9,
                         min((row["free_bytes"] for row in details), default=math.nan) / 1e9,
                         get_rate(machine, self.interval, "own_seconds"), get_peak(machine, whole, "own_mib"),
                         sync_count / duration, 1000 * metrics["sync_seconds_sum"] / sync_count,
                         get_rate(machine, self.interval, "child_seconds"), get_peak(machine, whole, "child_mib"),
                         format_quantiles(lags, REQUEST_QUANTILES)])
        print_table("Stores and workers", "Machine | Objects, GB | On disk, GB | Peak temporary, GB | Least free, GB |"
                    " Cores | Peak MiB | Syncs/s | Sync, ms | Children's cores | Children's peak MiB |"
                    " Lag, s: p50 / p99 / last", rows,
                    "A store's children are its followers and index builds. Temporary bytes are the cache and the open"
                    " files without a name. The lag is from the lines of the log that have the attribute `lag`.")

    def print_stored_bytes(self) -> None:
        def parse_sizes(sample: dict) -> dict[str, float]:
            return {name.split('"')[1]: size for name, size in sample["metrics"].items()
                    if name.startswith("kind_bytes")}
        columns = {}
        for store in self.stores:
            samples = [row for row in list_samples(store, (0, math.inf), "metrics") if parse_sizes(row)]
            at_deadline = [row for row in samples if row["time"] <= self.interval[1]]
            for label, rows in (("at the deadline", at_deadline), ("last", samples)):
                columns[f"{store['name']}, {label}"] = parse_sizes(rows[-1]) if rows else {}
        kinds = sorted({kind for sizes in columns.values() for kind in sizes})
        kind_rows = [[kind, *(sizes.get(kind, 0) / 1e6 for sizes in columns.values())] for kind in kinds]
        print_table("Stored bytes", " | ".join(["Kind, MB", *columns]),
                    [*kind_rows, ["all", *(sum(sizes.values()) / 1e6 for sizes in columns.values())]])

    def compute_limit(self, row: measure.Measurement) -> float:
        if "--from" in row["arguments"] or not (names := measure.list_replayed_scripts(row, self.outcomes)):
            return math.nan
        seconds = []
        for outcome in (self.outcomes.get(name, {}) for name in names):
            if "end_time" not in outcome:
                return math.nan
            share = (row["start_time"] - outcome["start_time"]) / (outcome["end_time"] - outcome["start_time"])
            seconds.append(outcome["user_seconds"] * min(1, share))
        if "--workers" in row["arguments"]:  # it divides the long scripts
            return sum(seconds) / (sum(machine["core_count"] for machine in self.list_machines("worker")) or math.nan)
        return max(*seconds, sum(seconds) / row["core_count"])

    def print_commands(self) -> None:
        rows, versions = [], list(dict.fromkeys(row["version"] for row in self.measurements))
        for row in self.measurements:
            cpu, index = row["machine_cpu"], row["failure_index"]
            shares = " / ".join(f"{100 * cpu[state] / (sum(cpu.values()) or 1):.0f}" for state in CPU_STATES)
            result = (f"exit status {row['exit_status']}" if not measure.has_succeeded(row, self.outcomes)
                      else "wrong output" if measure.list_wrong_streams(row, self.outcomes, self.originals)
                      else row["confidence"] or "ok")
            delay = row["start_time"] - self.schedule.get_failure_time(index)
            rows.append([self.schedule.failure_offsets[index], delay,
                         row["label"], row["reader_count"], versions.index(row["version"]) + 1, row["seconds"],
                         self.compute_limit(row), row["core_seconds"], row["peak_mib"], row["received_bytes"] / 1e6,
                         shares, result])
        print_table("From the failure to its replay", "Failure at, s | Begun after, s | Command | Readers | Binary |"
                    " Seconds | Limit | Core-s | Peak MiB | Received, MB |"
                    " Computing / sending / disk / waiting / stolen, % | Result", rows,
                    "The limit is the replayed scripts' recorded user time over the cores, or the slowest one's. It"
                    " includes the cost of recording. Received bytes and shares are those of the whole machine. "
                    + " ".join(f"Binary {number} is {version}." for number, version in enumerate(versions, 1)))

    def check_results(self, report: Report) -> None:
        print("\n## Checks\n\n```text")
        node_counts = self.machines[0]["node_counts"]
        missing = {f"{role}{number + 1}" for role, count in node_counts.items() for number in range(count)}
        missing -= {machine["name"] for machine in self.machines}
        report.add_result(not missing, f"{len(self.machines)} machines; without results: {sorted(missing)}")
        for row in self.list_events("error"):
            report.add_result(False, f"{row['machine']}: {row['text']}")
        if planned := self.list_events("planned_crash"):
            crashed = [row["machine"] for row in self.list_events("crash") if abs(row["time"] - planned[0]["time"]) < 5]
            report.add_result(len(crashed) == 1, f"stores that had the follower and were killed: {crashed}")
        metrics = sum_metrics(self.hosts, [(0, math.inf)])
        losses = {name: value for name, value in metrics.items()
                  if value and name.startswith(("gaps_total", "dropped_accesses", "refusals", "lost_blobs"))}
        report.add_result(not losses, f"agents: {metrics['accesses_total']:.0f} accesses; losses {losses}")
        unwritable = {store["name"] for store in self.stores for row in list_samples(store, self.interval, "metrics")
                      if row["metrics"].get("caught_up") and not row["metrics"].get("writable")}
        report.add_result(not unwritable, f"stores that refused writes: {sorted(unwritable)}")
        measure.check_measurements(self.measurements, self.schedule, self.outcomes, self.originals, report)
        has_lost_host = any(row["machine"].startswith("host") for row in self.list_events("power_loss"))
        checker = mixed_checks.Checker(self.schedule, node_counts["store"], self.outcomes, self.originals, report,
                                       has_lost_host)
        observations = self.list_rows("observations")
        for observation in observations:
            checker.check_observation(observation)
        for check in mixed_checks.CHECKS:
            if not any(row["check"] == check for row in observations):
                print("not run  ", check)
        print("```")


def print_report(options: Namespace) -> None:
    machines = [json.loads(lzma.decompress(path.read_bytes())) for path in options.results.glob(f"*/{RESULTS_NAME}")]
    if not any(machine["role"] == "host" for machine in machines):
        raise ValueError(f"no file {options.results}/*/{RESULTS_NAME} has the results of a host")
    schedules = {json.dumps(machine.get("schedule")) for machine in machines
                 if "schedule" in machine or machine["role"] == "host"}  # a replaced machine has none
    if len(schedules) > 1 or "null" in schedules:
        raise ValueError(f"the machines were not given the same run: {sorted(schedules)}")
    run, report = Run(machines), Report()
    print(f"# Where the time goes: the run {run.schedule.run}\n\n{len(run.schedule.list_scripts())} scripts on"
          f" {len(run.hosts)} hosts for {run.interval[1] - run.interval[0]} s, with --rate {run.schedule.rate:g} and"
          f" --speedup {run.schedule.speedup}.")
    if not options.only_checks:
        run.print_commands()
        run.print_phases()
        run.print_machines()
        run.print_requests()
        run.print_stores()
        run.print_stored_bytes()
    run.check_results(report)
    sys.exit(1 if report.violation_count else 0)
