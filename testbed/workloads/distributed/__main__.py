"""Runs one step of the mixed run on several machines. docs/workloads.md lists them in order."""
import argparse
import subprocess
import sys
from pathlib import Path

from .. import measure, mixed, mixed_checks
from ..machine import READERS
from . import steps, table
from .node import LIST_NAME, Node

DEFAULT_LABELS = ["failure10_cold", "why_cold", "replay2_cold", "replay10_cold", "races_cold", "history_cold"]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="testbed.workloads.distributed", description=__doc__)
    subparsers = parser.add_subparsers(dest="step", required=True)

    def add_step(name: str, function: object, description: str, is_on_node: bool = True) -> argparse.ArgumentParser:
        added = subparsers.add_parser(name, help=description, description=description,
                                      formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.set_defaults(function=function)
        added.add_argument("--fleet", type=Path, default="build/fleet", help="what prepare writes")
        if is_on_node:
            added.add_argument("address", help="this machine, as the list names it")
            added.add_argument("--state", type=Path, default="/srv/fleet", help="this machine's data")
        return added

    def add_measure_options(added: argparse.ArgumentParser, reader_count: int) -> None:
        added.add_argument("--measure", nargs="*", default=DEFAULT_LABELS, choices=measure.LABELS, metavar="LABEL",
                           help="commands to time")
        added.add_argument("--timeout", type=float, default=120, help="seconds after which a timed command is killed")
        added.add_argument("--readers", type=int, choices=range(1, len(READERS) + 1), default=reader_count,
                           help="how many readers run the commands at once")

    added = add_step("prepare", steps.prepare_fleet, "write the homes, binaries and packages for all machines", False)
    added.add_argument("list", type=Path, help="a file with lines of ROLE ADDRESS...")
    added.add_argument("--reprise", type=Path, default="bin/reprise", help="the binary under test")
    added.add_argument("--tools", type=Path, default="build/testbed", help="written by make workload-tools")
    added.add_argument("--agent-setting", action="append", default=[], metavar="LINE", help="a line of [agent]")
    added.add_argument("--store-setting", action="append", default=[], metavar="LINE", help="a line of [store]")
    added.add_argument("--no-packages", action="store_true", help="the machines have scripts/packages.txt")
    added = add_step("install", steps.install_node, "start this machine's daemons")
    added.add_argument("--disk", type=Path, help="has the home of a store, agent or worker, so that faults of that disk"
                                                 " spare the results in --state")
    added = add_step("status", steps.print_status, "print this machine's state, and fail unless it is ready")
    added.add_argument("--timeout", type=float, default=0, help="seconds to wait")
    added.add_argument("--wait-for-end", action="store_true", help="also wait until its part of the run has ended")
    added = add_step("run", steps.start_run, "start this machine's part of a run in the background")
    added.add_argument("--start-time", type=float, required=True, help="in Unix seconds, the same on all machines")
    added.add_argument("--run", default="mixed", help="the run's name")
    added.add_argument("--failures", type=int, nargs="+", default=[3600], metavar="SECONDS", help="their offsets")
    added.add_argument("--tail", type=int, default=420, help="seconds for which the scripts outlast the last failure")
    added.add_argument("--sites", type=int, help="each has 20 scripts, and the whole fleet has 150;"
                                                 " without it, 20 or the host count")
    added.add_argument("--hosts", type=int, metavar="COUNT", help="only the first COUNT hosts run its scripts")
    added.add_argument("--rate", type=float, default=45, help="requests per second of the busiest scripts")
    added.add_argument("--speedup", type=int, default=1, help="multiplies the rates of requests and of new processes")
    mixed.add_burst_options(added)
    added.add_argument("--crash-follower", type=int, metavar="SECONDS", help="kill the follower's store at this offset")
    added.add_argument("--downtime", type=int, default=60, help="seconds until that store starts again")
    add_measure_options(added, len(READERS))
    added.add_argument("--readers-delay", type=int, default=240, help="seconds from the last failure until they start")
    added = add_step("restart", steps.restart_node, "kill this machine's store, agent or worker, and start it again")
    added.add_argument("--if-follower", action="store_true", help="only if it is the store that follows the run")
    added.add_argument("--downtime", type=int, default=0, help="in seconds")
    added.add_argument("--reprise", type=Path, help="a binary to use from now on")
    added = add_step("recover", steps.recover_node, "start this machine's store, agent or worker after a power loss")
    added.add_argument("--empty-disk", action="store_true", help="erase its data and its cache first")
    added.add_argument("--max-loss", type=float, default=3, metavar="SECONDS",
                       help="of a host's starts before the power loss that may have been neither saved nor spooled")
    added = add_step("measure", steps.repeat_measurements, "time the engineer's commands again")
    add_measure_options(added, 1)
    added.add_argument("--failure", type=int, metavar="NUMBER", help="counted from 1; without it, the last")
    added.add_argument("--start-time", type=float, default=0, help="in Unix seconds, for several machines at once")
    added.add_argument("--reprise", type=Path, help="a binary to use from now on")
    added = add_step("check", steps.observe_recording, "read the ended run for the checks, which report completes")
    added.add_argument("--checks", nargs="+", default=mixed_checks.CHECKS, choices=mixed_checks.CHECKS, help="in order")
    added.add_argument("--whole", action="store_true", help="check the counters and traces of the whole run")
    added = add_step("collect", steps.collect_results, "write this machine's results so far")
    added.add_argument("results", type=Path, help="the directory to write")
    added = add_step("stop", steps.stop_node, "kill the processes that the other steps have started")
    added.add_argument("--run-only", action="store_true", help="only those of the run, so that another can start")
    added = add_step("report", table.print_report, "print where the time goes, and the checks' verdicts", False)
    added.add_argument("results", type=Path, help="has a subdirectory with the results of each machine")
    added.add_argument("--only-checks", action="store_true", help="leave out the tables")
    return parser


def main() -> None:
    options = create_parser().parse_args()
    try:
        if "address" in options:
            options.function(Node(options.state.resolve(), options.fleet / LIST_NAME, options.address), options)
        else:
            options.function(options)
    except (ValueError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"{options.step}: {error}")


main()
