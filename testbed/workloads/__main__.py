"""Records a workload on an emulated fleet, and checks the recordings against what the scripts did."""
import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from . import cron, cron_checks, faults, measure, mixed, mixed_checks, services
from .fleet import Fleet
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
    common.add_argument("--no-checks", action="store_true", help="skip the checks")
    common.add_argument("--then", metavar="COMMAND", help="a shell command to run last, as a reader of the fleet")
    parser = argparse.ArgumentParser(prog="workloads", description=__doc__)
    subparsers = parser.add_subparsers(dest="workload", required=True)

    def add_workload(name: str, duration: int, rate: float, rate_help: str) -> argparse.ArgumentParser:
        added = subparsers.add_parser(name, parents=[common], formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.add_argument("--duration", type=int, default=duration, help="in seconds")
        added.add_argument("--rate", type=float, default=rate, help=rate_help)
        return added

    add_workload("cron", 300, 20, "starts per second in the fleet").add_argument(
        "--keys", type=int, choices=range(2, 1001), metavar="2..1000", default=1000, help="fewer give more failures")
    add_workload("mixed", 300, 45, "requests per second of the busiest scripts").add_argument(
        "--measure", nargs="+", default=[], choices=measure.COMMANDS, help="commands to time before the checks")
    options = parser.parse_args()
    if options.duration <= 0 or options.rate <= 0:
        parser.error(f"--duration {options.duration} and --rate {options.rate} must be positive")
    if os.geteuid() != 0:
        parser.error("the emulated hosts are network namespaces, which need root")
    return options


def run_in_namespaces() -> int:
    """Runs this command again in new namespaces. The end of the PID namespace terminates every node and service."""
    directory = tempfile.mkdtemp(prefix="workload")
    os.chmod(directory, 0o755)
    unshare = ["unshare", "--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell is process 1, which reaps orphans.
    command = [*unshare, "bash", "-c", '"$@"; exit', "bash", sys.executable, "-m", __package__, *sys.argv[1:]]
    status = 0
    try:
        status = subprocess.call(command, env={**os.environ, DIRECTORY_VARIABLE: directory})
    finally:
        if status:
            print(f"The stores, outputs and traces of the failed run remain in {directory}", file=sys.stderr)
        else:
            shutil.rmtree(directory)
    return status


def run_workload(fleet: Fleet, options: argparse.Namespace) -> int:
    fleet.start_nodes(options.agent_setting)
    services.start_services(fleet)
    report = Report()
    injector = faults.Injector(fleet, options.faults, options.duration, options.seed, report)
    if options.workload == "mixed":
        exit_statuses = mixed.record_run(fleet, injector, options.duration, options.rate)
        for label in options.measure:
            measure.measure_command(fleet, label, report)
        if not options.no_checks:
            mixed_checks.check_run(fleet, exit_statuses, report)
    else:
        starts = cron.plan_starts(fleet.hosts, options.duration, options.rate, options.keys, options.seed)
        cron.record_starts(fleet, injector, options.duration, starts)
        if not options.no_checks:
            cron_checks.check_starts(fleet, starts, injector, report)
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
