"""Records a workload on an emulated fleet, and checks the recordings against what the scripts did."""
import argparse
import contextlib
import functools
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from . import cron, cron_checks, faults, measure, mixed, mixed_checks, services
from . import cron_expiry, cron_promises, mixed_promises, outages
from .clients import CommandLog
from .fleet import READERS, Fleet
from .report import Report

# Names the fleet's directory, and tells the process in the namespaces from the one that creates them.
DIRECTORY_VARIABLE = "WORKLOAD_DIRECTORY"


def parse_options() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--reprise", type=Path, default="bin/reprise", help="the binary under test")
    common.add_argument("--tools", type=Path, default="build/testbed", help="has device, router and checktrace")
    common.add_argument("--hosts", type=int, choices=range(2, 251), metavar="2..250", default=20, help="host count")
    common.add_argument("--groups", type=int, choices=range(1, 9), metavar="1..8", default=2, help="store groups")
    common.add_argument("--faults", choices=faults.SCHEDULES, default="crashes", help="faults of stores and agents")
    common.add_argument("--seed", type=int, default=1, help="of the faults and of the cron fleet's starts")
    common.add_argument("--agent-setting", action="append", default=[], metavar="LINE", help="a line of [agent]")
    common.add_argument("--store-setting", action="append", default=[], metavar="LINE", help="a line of [store]")
    common.add_argument("--no-checks", action="store_true", help="skip the checks")
    common.add_argument("--then", metavar="COMMAND", help="a shell command to run last, as a reader of the fleet")
    parser = argparse.ArgumentParser(prog="workloads", description=__doc__)
    subparsers = parser.add_subparsers(dest="workload", required=True)

    def add_workload(name: str, duration: int, rate: float, rate_help: str) -> argparse.ArgumentParser:
        added = subparsers.add_parser(name, parents=[common], formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.add_argument("--duration", type=int, default=duration, help="in seconds")
        added.add_argument("--rate", type=float, default=rate, help=rate_help)
        return added

    cron_parser = add_workload("cron", 300, 20, "starts per second in the fleet")
    cron_parser.add_argument("--retention", type=int, metavar="SECONDS", help="with --faults outages, check the expiry")
    cron_parser.add_argument(
        "--keys", type=int, choices=range(2, 1001), metavar="2..1000", default=1000, help="fewer give more failures")
    mixed_parser = add_workload("mixed", 300, 45, "requests per second of the busiest scripts")
    mixed_parser.add_argument("--measure", nargs="+", default=[], choices=measure.COMMANDS,
                              help="commands to time before the checks")
    mixed_parser.add_argument("--measure-after-failure", nargs="+", default=[], choices=measure.COMMANDS,
                              help="commands to time from 10 s after the failure on, while the other scripts run")
    mixed_parser.add_argument("--readers", type=int, choices=range(1, len(READERS) + 1), default=1,
                              help="readers that run each timed command at once")
    options = parser.parse_args()
    if options.workload == "cron" and options.retention:
        if options.faults != outages.SCHEDULE:
            parser.error(f"--retention {options.retention} needs --faults {outages.SCHEDULE}")
        options.store_setting.append(f'retention = "{options.retention}s"')
    if options.duration <= 0 or options.rate <= 0:
        parser.error(f"--duration {options.duration} and --rate {options.rate} must be positive")
    if options.faults == outages.SCHEDULE and options.groups < 2:
        parser.error(f"--faults {options.faults} needs --groups 2 or more")
    if os.geteuid() != 0:
        parser.error("the emulated hosts are network namespaces, which need root")
    return options


def run_in_namespaces() -> int:
    """Runs this command again in new namespaces. The end of the PID namespace terminates every node and service."""
    with tempfile.TemporaryDirectory(prefix="workload") as directory:
        os.chmod(directory, 0o755)
        unshare = ["unshare", "--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
        # The shell is process 1, which reaps orphans.
        command = [*unshare, "bash", "-c", '"$@"; exit', "bash", sys.executable, "-m", __package__, *sys.argv[1:]]
        return subprocess.call(command, env={**os.environ, DIRECTORY_VARIABLE: directory})


def run_workload(fleet: Fleet, options: argparse.Namespace) -> int:
    fleet.start_nodes(options.store_setting, options.agent_setting)
    services.start_services(fleet)
    report = Report()
    has_clients, log = options.faults == outages.SCHEDULE, CommandLog(fleet)
    create_injector = outages.OutageInjector if has_clients else faults.Injector
    injector = create_injector(fleet, options.faults, options.duration, options.seed, report)
    if options.workload == "mixed":
        labels = options.measure_after_failure
        measure_running = functools.partial(measure.measure_commands, fleet, labels, options.readers, True, report)
        with mixed_promises.run_readers(log, options.duration) if has_clients else contextlib.nullcontext():
            exit_statuses = mixed.record_run(fleet, injector, options.duration, options.rate,
                                             measure_running if labels else None)
        measure.measure_commands(fleet, options.measure, options.readers, False, report)
        if not options.no_checks:
            mixed_checks.check_run(fleet, exit_statuses, report)
            if options.duration * options.rate >= mixed_checks.MIN_CHECKPOINTED_REQUEST_COUNT:
                mixed_checks.check_checkpoints(fleet, report)
            if has_clients:
                mixed_promises.check_promises(log, list(exit_statuses), report)
    else:
        starts = cron.plan_starts(fleet.hosts, options.duration, options.rate, options.keys, options.seed)
        with cron_promises.run_operators(log) if has_clients else contextlib.nullcontext():
            cron.record_starts(fleet, injector, options.duration, starts)
        if options.retention and not options.no_checks:
            cron_expiry.check_expiry(log, starts, options.retention, report)
        elif not options.no_checks:
            cron_checks.check_starts(fleet, starts, injector, report)
            if has_clients:
                cron_promises.check_promises(log, starts, report)
    if options.then:
        status = subprocess.call(["bash", "-c", options.then], env=fleet.get_environment("admin"), cwd=fleet.directory)
        report.add_result(status == 0, f"--then exited with {status}")
    return 1 if report.violation_count else 0


def main() -> int:
    options = parse_options()
    if DIRECTORY_VARIABLE not in os.environ:
        return run_in_namespaces()
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    fleet = Fleet(directory, options.reprise.resolve(), options.tools.resolve(), options.hosts, options.groups)
    return run_workload(fleet, options)


sys.exit(main())
