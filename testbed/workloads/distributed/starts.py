"""Starts a Python job on many agents of several machines, each start as a run of its own. See docs/workloads.md."""
import argparse
import base64
import collections
import concurrent.futures
import datetime
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

from .. import mixed
from ..processes import wait_until
from . import starts_report
from .node import LIST_NAME, Node
from .steps import read_rows

JOB_PATH = Path(__file__).resolve().with_name("start_job.py")
SCRIPT_COUNT = 3000
REFUSED_STATUS = 125
TIMED_COMMANDS = ["ls", "ls --failed", "ls --since 62s --until 60s", "failures"]


def set_retention(options: argparse.Namespace) -> None:
    for path in options.fleet.glob("*/reprise.toml"):
        text = re.sub(r"(?m)^retention = .*\n", "", path.read_text())
        path.write_text(text.replace("[store]\n", f'[store]\nretention = "{options.retention}s"\n'))


def list_homes(node: Node) -> list[str]:
    return [node.name, *sorted(path.name for path in node.directory.glob(f"{node.name}-agent*"))]


def start_agents(node: Node, options: argparse.Namespace) -> None:
    """The added agents share the machine's certificate. Each has its own host name, lease, spool and connections."""
    if node.role != "host":
        return
    text = (node.directory / node.name / "reprise.toml").read_text()
    for index in range(len(list_homes(node)), options.count):
        home = f"{node.name}-agent{index}"
        shutil.copytree(node.directory / node.name / "certificates", node.directory / home / "certificates")
        own_text = re.sub(r"\[agent\]\nmetrics_address = .*\n", f'[agent]\nhost = "{home}"\n', text)
        (node.directory / home / "reprise.toml").write_text(own_text)
        node.start_daemon(home, "nice -n -10 reprise agent".split(), home)

    def warm_up(home: str) -> bool:
        """The agent searches the job's programs for instructions, and learns a template from the second start on."""
        command = get_command(f"warm-{home}", "pass")
        return all(wait_until(lambda: not subprocess.call(command, env=node.get_environment(home),
                                                          stdout=subprocess.DEVNULL), 60)
                   for _ in range(options.warm_up))
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        if not all(executor.map(warm_up, list_homes(node))):
            raise ValueError(f"an agent of {node.name} refuses the job; see {node.directory}/logs")
    print(f"{node.name}: {len(list_homes(node))} agents")


def get_command(run: str, outcome: str) -> list[str]:
    return ["reprise", "record", "--required", "--run", run, "--", "/usr/bin/python3", str(JOB_PATH), outcome]


def record_start(node: Node, home: str, due_time: float, options: argparse.Namespace) -> None:
    """The run's name has the form of a default one."""
    mixed.sleep_until(due_time)
    start_time, suffix = time.time(), base64.b32encode(random.randbytes(5)).decode().lower()[:6]
    date = time.strftime("%Y%m%d-%H%M%S", time.gmtime(start_time))
    run = f"{options.name}{random.randrange(SCRIPT_COUNT)}-{date}-{suffix}"
    outcome = "pass" if random.randrange(options.failure_interval) else "fail"
    result = subprocess.run(get_command(run, outcome), env=node.get_environment(home), cwd=node.directory,
                            stdin=subprocess.DEVNULL, capture_output=True, text=True)
    is_refused = result.returncode == REFUSED_STATUS
    node.append_row("jobs.jsonl", name=options.name, run=run, due_time=round(due_time, 3), time=round(start_time, 3),
                    end_time=round(time.time(), 3), exit_status=result.returncode, output=result.stdout,
                    host=socket.gethostname() if home == node.name else home,
                    refusal=result.stderr[-300:] if is_refused else None)


def record_starts(node: Node, options: argparse.Namespace) -> None:
    homes, hosts = list_homes(node), node.inventory.list_nodes("host")
    offsets = [0.0] * len(homes)
    if options.rate:
        numbers = range(hosts.index(node.name), int(options.rate * options.duration), len(hosts))
        offsets = [number / options.rate for number in numbers]
    if options.resume:
        offsets = [offset for offset in offsets if options.start_time + offset > time.time()]
    with concurrent.futures.ThreadPoolExecutor(max(len(homes), 4 * len(os.sched_getaffinity(0)))) as executor:
        list(executor.map(lambda index: record_start(node, homes[index % len(homes)],
                                                     options.start_time + offsets[index], options),
                          range(len(offsets))))


def start_load(node: Node, options: argparse.Namespace) -> None:
    if options.start_time < time.time() and not options.resume or node.find_pid("starts"):
        raise ValueError(f"--start-time {options.start_time} has passed, or the previous load has not ended")
    if node.role == "host":
        node.fork_daemon("starts", lambda: record_starts(node, options))


def count_unsaved_files(node: Node) -> int:
    """An agent deletes a script's ring once its events are saved or spooled, and a spool file once that is saved."""
    paths = [*Path("/dev/shm").glob("reprise-*/rings/*"), *node.directory.glob("*/data/agent/*")]
    return sum(path.suffix in (".ring", ".unsaved", ".segments") for path in paths) if node.role == "host" else 0


def wait_for_load(node: Node, options: argparse.Namespace) -> None:
    """Returns once the load has ended, and each agent has saved all of it."""
    start_time = time.time()
    if not wait_until(lambda: not node.find_pid("starts") and count_unsaved_files(node) == 0, options.timeout):
        raise ValueError(f"{node.name} has {count_unsaved_files(node)} rings and spool files, or still starts jobs")
    if node.role == "host":
        print(f"{node.name}: all saved after {time.time() - start_time:.1f} s")


def time_commands(node: Node, options: argparse.Namespace) -> None:
    """Takes the time until the first line of ls, and until the end of the others."""
    for label in TIMED_COMMANDS if node.name == "engineer1" else []:
        start_time, command = time.time(), ["reprise", *label.split(), "--json"]
        with subprocess.Popen(["timeout", str(options.timeout), *command], env=node.get_environment(),
                              stdout=subprocess.PIPE) as process:
            assert process.stdout
            lines = [process.stdout.readline()] if label == "ls" else process.stdout.readlines()
            seconds = round(time.time() - start_time, 2)
            if label == "ls":
                process.terminate()
        row = {"label": label, "time": start_time, "seconds": seconds, "row_count": sum(map(bool, lines)),
               "exit_status": 0 if label == "ls" and lines[0] else process.returncode}
        node.append_row("listing_times.jsonl", **row)
        print(row)


def replay_run(node: Node, run: str) -> None:
    directory = node.directory / "replays" / run
    result = node.run_reprise("replay", run, "--strict", "--json", "--output-directory", str(directory))
    output = "".join(path.read_text() for path in directory.glob("*.stdout"))
    node.append_row("replays.jsonl", run=run, time=time.time(), output=output,
                    error=(result.stdout + result.stderr)[-500:] if result.returncode else None)


def observe_runs(node: Node, options: argparse.Namespace) -> None:
    """The first engineer lists all runs and replays a sample of the newest. Each store counts its expiries."""
    results = node.directory / "results"
    if node.role == "store":
        times = [datetime.datetime.fromisoformat(row["time"]).timestamp()
                 for row in read_rows(node.directory / "logs" / "reprise.log") if row.get("msg") == "run expired"]
        (results / "expiries.json").write_text(json.dumps(collections.Counter(map(int, times))))
    if node.name != "engineer1":
        return
    start_time, states = time.time(), {}
    for row in node.read_rows("ls"):
        states[row["run"]] = row["state"] + (" with a gap" if row["gap_count"] else "")
    match = re.search(r'(?m)^retention = "(\d+)s"', (node.directory / node.default_home / "reprise.toml").read_text())
    node.append_row("listings.jsonl", time=start_time, end_time=time.time(), states=states,
                    windows=starts_report.parse_windows(node.run_reprise("ls", "--runs", "none", "--host", "*").stderr),
                    retention=int(match[1]) if match else 72 * 3600)
    ended = [run for run, state in states.items() if not run.startswith("warm-") and state != "running"]
    newest = ended[:max(len(ended) // 2, options.sample)]
    sample = {*random.sample(newest, min(options.sample, len(newest))),
              *[run for run in ended if states[run] == "failed"][:options.sample]}
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(lambda run: replay_run(node, run), sample))
    print(f"{dict(collections.Counter(states.values()))}; {len(sample)} replays")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"{__package__}.starts", description=__doc__)
    subparsers = parser.add_subparsers(dest="step", required=True)

    def add_step(name: str, function: object, description: str, is_on_node: bool = True) -> argparse.ArgumentParser:
        added = subparsers.add_parser(name, help=description, description=description,
                                      formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.set_defaults(function=function)
        added.add_argument("--fleet", type=Path, default="build/fleet", help="what prepare has written")
        if is_on_node:
            added.add_argument("address", help="this machine, as the list names it")
            added.add_argument("--state", type=Path, default="/srv/fleet", help="this machine's data")
        return added

    added = add_step("retention", set_retention, "set store.retention, between prepare and install", False)
    added.add_argument("retention", type=int, help="in seconds")
    added = add_step("agents", start_agents, "start further agents on each host, and warm all up")
    added.add_argument("--count", type=int, default=1, help="agents on this machine, with the installed one")
    added.add_argument("--warm-up", type=int, default=3, help="starts of the job on each agent")
    added = add_step("run", start_load, "start the load in the background")
    added.add_argument("--start-time", type=float, required=True, help="in Unix seconds, the same on all machines")
    added.add_argument("--rate", type=float, help="starts per second in the fleet; without it, all agents start once")
    added.add_argument("--duration", type=float, default=60, help="seconds for which --rate applies")
    added.add_argument("--name", default="job", help="of this load, and the start of its runs' names")
    added.add_argument("--resume", action="store_true", help="leave out the starts whose time has passed")
    added.add_argument("--failure-interval", type=int, default=2000, help="one of so many starts fails")
    added = add_step("wait", wait_for_load, "wait until the load has ended and is saved")
    added.add_argument("--timeout", type=float, default=500, help="in seconds")
    added = add_step("time", time_commands, "time ls and failures")
    added.add_argument("--timeout", type=float, default=60, help="seconds after which a command is ended")
    added = add_step("observe", observe_runs, "list all runs, replay a sample, and count the expiries")
    added.add_argument("--sample", type=int, default=16, help="passing runs to replay, and at most as many failed ones")
    added = add_step("report", starts_report.print_report, "print the tables and the checks' verdicts", False)
    added.add_argument("results", type=Path, help="has a subdirectory with the results of each machine")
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


if __name__ == "__main__":
    main()
