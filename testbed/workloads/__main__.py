"""Records a workload on an emulated fleet, and checks the recordings against what the scripts did."""
import argparse
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Callable, Iterator, TypeVar

from . import cron, cron_causes, cron_checks, cron_listings, faults, measure
from . import mixed, mixed_checks, mixed_readers, services
from .fleet import Fleet, get_address
from .machine import READERS
from .namespaces import DIRECTORY_VARIABLE, run_in_namespaces
from .report import Report

Result = TypeVar("Result")


def parse_options() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--reprise", type=Path, default="bin/reprise", help="the binary under test")
    common.add_argument("--tools", type=Path, default="build/testbed", help="written by make workload-tools")
    common.add_argument("--directory", type=Path, help="keep the fleet in this directory")
    common.add_argument("--round-trip", type=float, default=2, help="between readers and stores, in ms")
    common.add_argument("--link-rate", type=float, default=200, help="of each reader, in MB/s (0: unlimited)")
    common.add_argument("--no-checks", action="store_true", help="skip the checks")
    common.add_argument("--then", metavar="COMMAND", help="a shell command to run last, as a reader of the fleet")
    recording = argparse.ArgumentParser(add_help=False)
    recording.add_argument("--hosts", type=int, choices=range(2, 251), metavar="2..250", default=20, help="host count")
    recording.add_argument("--groups", type=int, choices=range(1, 9), metavar="1..8", default=2, help="store groups")
    recording.add_argument("--faults", choices=faults.SCHEDULES, default="crashes", help="the schedule of faults")
    recording.add_argument("--seed", type=int, default=1, help="of the faults and of the cron fleet's starts")
    recording.add_argument("--agent-setting", action="append", default=[], metavar="LINE", help="a line of [agent]")
    recording.add_argument("--store-setting", action="append", default=[], metavar="LINE", help="a line of [store]")
    recording.add_argument("--duration", type=int, default=300, help="in seconds; the mixed run's failure follows it")
    measuring = argparse.ArgumentParser(add_help=False)
    measuring.add_argument("--measure", nargs="+", default=[], choices=measure.LABELS,
                           help=f"commands to time, from {measure.REACTION_DELAY} s after the failure")
    measuring.add_argument("--readers", type=int, choices=range(1, len(READERS) + 1), default=1,
                           help="how many readers run each timed command at once")
    parser = argparse.ArgumentParser(prog="workloads", description=__doc__)
    subparsers = parser.add_subparsers(dest="workload", required=True)

    def add_workload(name: str, description: str, *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        return subparsers.add_parser(name, help=description, parents=[common, *parents],
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)

    added = add_workload("cron", "record the cron fleet", recording)
    added.add_argument("--rate", type=float, default=20, help="starts per second in the fleet")
    added.add_argument("--keys", type=int, choices=range(2, 1001), metavar="2..1000", default=1000,
                       help="fewer give more failures")
    job_names = sorted(path.stem for path in cron.list_jobs())
    added.add_argument("--jobs", nargs="+", choices=job_names, default=job_names, metavar="JOB",
                       help="fewer give more failures at a low --rate")
    added.add_argument("--retention", type=int, metavar="SECONDS",
                       help="let passing runs expire, and check that each failure keeps its other side")
    added.add_argument("--steps", action="store_true", help="run the jobs of the wrapper sh through sudo")
    added.add_argument("--large-share", type=float, default=0, help="of the jobs, whose runs get 11 MB of filler")
    added = add_workload("mixed", "record the mixed run", recording, measuring)
    added.add_argument("--rate", type=float, default=45, help="requests per second of the busiest scripts")
    added.add_argument("--speedup", type=int, default=1, help="multiplies the rates of requests and of new processes")
    mixed.add_burst_options(added)
    added.add_argument("--tail", type=int, default=30, help="seconds for which the other scripts outlast the failure")
    add_workload("reopen", "start the stores of a mixed run that was kept in --directory", measuring)
    options = parser.parse_args()
    if options.workload == "reopen":
        if not options.directory or not (options.directory / "results" / "fleet.json").exists():
            parser.error(f"--directory {options.directory} has no mixed run")
    elif options.duration <= 0 or options.rate <= 0:
        parser.error(f"--duration {options.duration} and --rate {options.rate} must be positive")
    elif options.directory and any(options.directory.glob("*")):
        parser.error(f"--directory {options.directory} is not empty")
    if options.workload == "mixed" and (options.speedup < 1 or options.tail < 0):
        parser.error(f"--speedup {options.speedup} must be at least 1, and --tail {options.tail} at least 0")
    if options.round_trip < 0 or options.link_rate < 0:
        parser.error(f"--round-trip {options.round_trip} and --link-rate {options.link_rate} must not be negative")
    if options.workload == "cron" and options.retention is not None:
        if options.retention <= options.duration / 3:
            parser.error(f"--retention {options.retention} must exceed the audit's delay, a third of --duration")
        options.store_setting += [f'{key} = "{options.retention}s"' for key in ("retention", "minimum_retention")]
    if os.geteuid() != 0:
        parser.error("the emulated hosts are network namespaces, which need root")
    return options


@contextlib.contextmanager
def run_in_background(function: Callable[[threading.Event], Result]) -> Iterator[concurrent.futures.Future[Result]]:
    """Sets the function's argument at the end of the body, and then waits for it."""
    is_finished = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            yield executor.submit(function, is_finished)
        finally:
            is_finished.set()


def measure_commands(fleet: Fleet, run: str, options: argparse.Namespace) -> list[measure.Measurement]:
    return measure.measure_commands(fleet, run, 0, options.measure, READERS[:options.readers], float("inf"))


def read_originals(fleet: Fleet) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in (fleet.directory / "original").iterdir()}


def check_mixed_run(fleet: Fleet, schedule: mixed.Schedule, measurements: list[measure.Measurement],
                    options: argparse.Namespace, report: Report) -> None:
    outcomes = json.loads((fleet.directory / "results" / "outcomes.json").read_text())
    originals = read_originals(fleet)
    measure.check_measurements(measurements, schedule, outcomes, originals, report)
    if options.no_checks:
        return
    observer = mixed_checks.Observer(fleet, schedule)
    checker = mixed_checks.Checker(schedule, len(fleet.stores), outcomes, originals, report)
    for check in mixed_checks.CHECKS:
        checker.check_observation(observer.observe_check(check))
    if report.violation_count:  # the stores end with the fleet, and every command reads an export
        fleet.run_reprise("export", schedule.run, "-o", str(fleet.directory / f"{schedule.run}.reprise"))


def record_mixed_run(fleet: Fleet, injector: faults.Injector, options: argparse.Namespace, report: Report) -> None:
    """The faults begin once all scripts have started."""
    shutil.copytree(mixed.SCRIPT_DIRECTORY, fleet.directory / "scripts")
    fleet.variables = services.EMULATED_LAYOUT.get_variables(list(map(get_address, fleet.hosts)))
    schedule = mixed.Schedule("mixed", len(fleet.hosts), time.time(), [options.duration], options.tail, options.rate,
                              options.speedup, burst_rate=options.burst, burst_key_count=options.burst_keys)
    if options.burst:
        shards = [(services.EMULATED_LAYOUT.redis_host, services.SHARD_PORT + index) for index in range(options.hosts)]
        fleet.variables.update(services.format_shard_variable(shards))
        for address in shards:
            services.start_shard(fleet, address)
            services.require_listener(address)
    mixed.write_json(fleet.directory / "results" / "fleet.json",
                     {"group_count": options.groups, "schedule": dataclasses.asdict(schedule)})
    mixed.start_unrecorded_script(fleet, schedule)
    has_readers = options.faults == "all-roles"

    def replay_during_faults(is_finished: threading.Event) -> list[measure.Measurement]:
        return mixed_readers.replay_until(fleet, schedule.run, is_finished) if has_readers else []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        recording = executor.submit(mixed.record_scripts, fleet, schedule, fleet.hosts, fleet.hosts)
        mixed.sleep_until(schedule.get_load_time())
        with injector.run_schedule(), run_in_background(replay_during_faults) as replays:
            if options.measure:
                mixed.sleep_until(schedule.get_failure_time(0) + measure.REACTION_DELAY)
            measurements = measure_commands(fleet, schedule.run, options)
            recording.result()
    if has_readers:
        mixed_readers.check_replays(replays.result(), read_originals(fleet), injector, report)
        mixed_readers.check_index(fleet, schedule.run, report)
    check_mixed_run(fleet, schedule, measurements, options, report)


def record_cron_fleet(fleet: Fleet, injector: faults.Injector, options: argparse.Namespace, report: Report) -> None:
    starts = cron.plan_starts(fleet.hosts, options.duration, options.rate, options.keys, options.seed, options.jobs)
    cron.add_steps_and_fillers(starts, options.steps, options.large_share)

    def explain_failures(is_finished: threading.Event) -> dict[str, set[str]]:
        return cron_causes.explain_until(fleet, is_finished) if options.retention else {}
    with run_in_background(lambda is_finished: cron_listings.list_until(fleet, is_finished)) as listings:
        with run_in_background(explain_failures) as names:
            cron.record_starts(fleet, injector, options.duration, starts)
    if options.no_checks:
        return
    cron_checks.check_starts(fleet, starts, listings.result(), options.retention, injector, report)
    if options.retention:
        promised = cron_causes.list_promised_runs(names.result(), starts, listings.result(), options.retention)
        cron_causes.check_named_runs(fleet, promised, listings.result()[-1], report)


def start_fleet(fleet: Fleet, hosts: list[str], options: argparse.Namespace) -> None:
    fleet.install_binaries(options.reprise, options.tools)
    fleet.create_router()
    if options.workload != "reopen":
        fleet.write_configuration(options.agent_setting, options.store_setting)
    fleet.start_nodes(hosts)
    fleet.start_reader_links(options.round_trip, options.link_rate)


def record_workload(directory: Path, options: argparse.Namespace, report: Report) -> Fleet:
    fleet = Fleet(directory, options.hosts, options.groups)
    start_fleet(fleet, fleet.hosts, options)
    services.start_emulated_services(fleet, len(fleet.hosts))
    injector = faults.Injector(fleet, options.faults, options.duration, options.seed, report)
    if options.workload == "mixed":
        record_mixed_run(fleet, injector, options, report)
    else:
        record_cron_fleet(fleet, injector, options, report)
    return fleet


def reopen_mixed_run(directory: Path, options: argparse.Namespace, report: Report) -> Fleet:
    saved = json.loads((directory / "results" / "fleet.json").read_text())
    schedule = mixed.Schedule(**saved["schedule"])
    fleet = Fleet(directory, schedule.site_count, saved["group_count"])
    start_fleet(fleet, [], options)
    check_mixed_run(fleet, schedule, measure_commands(fleet, schedule.run, options), options, report)
    return fleet


def main() -> int:
    options, report = parse_options(), Report()
    if DIRECTORY_VARIABLE not in os.environ:
        return run_in_namespaces(__package__, options.directory)
    run_workload = reopen_mixed_run if options.workload == "reopen" else record_workload
    fleet = run_workload(Path(os.environ[DIRECTORY_VARIABLE]), options, report)
    if options.then:
        status = subprocess.call(["bash", "-c", options.then], env=fleet.get_environment(READERS[0]),
                                 cwd=fleet.directory)
        report.add_result(status == 0, f"--then exited with {status}")
    return 1 if report.violation_count else 0


sys.exit(main())
