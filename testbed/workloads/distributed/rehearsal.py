"""Runs every step of the mixed run on several machines, with a network namespace for each machine.

Arguments that it does not know go to the step run.
"""
import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

from ..fault_kinds import partition_nodes
from ..fleet import Fleet, get_address
from ..mixed_checks import CHECKS
from ..namespaces import DIRECTORY_VARIABLE, run_in_namespaces

NODES = ["store1", "store2", "store3", "host1", "host2", "host3", "services1", "services2", "worker1", "engineer1"]
# Seconds for which the step run may take to reach all machines.
START_DELAY = 5
STEP_COMMAND = [sys.executable, "-m", __package__]
STARTS_COMMAND = [sys.executable, "-m", f"{__package__}.starts"]


def run_step(fleet: Fleet, nodes: list[str], step: str, *arguments: str, command: list[str] = STEP_COMMAND) -> None:
    """Runs the step on the nodes at once. NODE in an argument stands for the node's name."""
    processes = [subprocess.Popen(
        [*fleet.get_namespace_prefix(node), "env", "-C", os.getcwd(), *command, step, f"{node}.test",
         f"--fleet={fleet.directory}/fleet", f"--state={fleet.directory}/{node}",
         *(argument.replace("NODE", node) for argument in arguments)]) for node in nodes]
    if failed := [node for node, process in zip(nodes, processes) if process.wait()]:
        sys.exit(f"the step {step} failed on {failed}")


def rehearse_starts(fleet: Fleet) -> int:
    nodes = [node for node in NODES if node.startswith(("store", "host", "engineer"))]
    subprocess.run([*STARTS_COMMAND, "retention", "600", f"--fleet={fleet.directory}/fleet"], check=True)
    run_step(fleet, nodes, "install")
    run_step(fleet, nodes[:3], "status", "--timeout=120")
    run_step(fleet, nodes, "agents", "--count=2", "--warm-up=1", command=STARTS_COMMAND)
    for arguments in (["--name=steady", "--rate=3", "--duration=2"], ["--name=burst", "--failure-interval=2"]):
        run_step(fleet, nodes, "run", f"--start-time={time.time() + START_DELAY}", *arguments, command=STARTS_COMMAND)
        run_step(fleet, nodes, "wait", command=STARTS_COMMAND)
    run_step(fleet, nodes, "time", command=STARTS_COMMAND)
    run_step(fleet, nodes, "observe", "--sample=2", command=STARTS_COMMAND)
    run_step(fleet, nodes, "collect", f"{fleet.directory}/results/NODE")
    run_step(fleet, nodes, "stop")
    return subprocess.call([*STARTS_COMMAND, "report", str(fleet.directory / "results")])


def rehearse_faults(fleet: Fleet, checks: list[str], run_arguments: list[str]) -> int:
    """Runs both loads at once. The step stop stands for a power loss, although it drops no write."""
    run_step(fleet, NODES, "install", f"--disk={fleet.directory}/disks")
    run_step(fleet, NODES, "status", "--timeout=120")
    run_step(fleet, NODES, "agents", "--warm-up=1", command=STARTS_COMMAND)
    start_time = time.time() + 2 * START_DELAY
    load = [f"--start-time={start_time}", "--rate=1.5", "--duration=60", "--failure-interval=10"]
    run_step(fleet, NODES, "run", load[0], "--hosts=2", *run_arguments)
    run_step(fleet, NODES, "run", *load, command=STARTS_COMMAND)
    time.sleep(max(0, start_time + 15 - time.time()))
    run_step(fleet, ["store1", "worker1"], "recover", "--empty-disk")
    for flags in (["--max-loss=3"], ["--empty-disk", "--max-loss=20"]):
        with partition_nodes(fleet, ["host3"], NODES[:3]):
            time.sleep(12)
            run_step(fleet, ["host3"], "stop")
        run_step(fleet, ["host3"], "recover", *flags)
        run_step(fleet, ["host3"], "run", *load, "--resume", command=STARTS_COMMAND)
        time.sleep(8)
    run_step(fleet, NODES[:3], "recover")
    run_step(fleet, NODES, "status", "--timeout=7200", "--wait-for-end")
    run_step(fleet, NODES, "wait", command=STARTS_COMMAND)
    run_step(fleet, ["engineer1"], "check", "--checks", *checks)
    run_step(fleet, NODES, "observe", "--sample=4", command=STARTS_COMMAND)
    run_step(fleet, NODES, "collect", f"{fleet.directory}/results/NODE")
    run_step(fleet, NODES, "stop")
    return max(subprocess.call([*STEP_COMMAND, "report", "--only-checks", str(fleet.directory / "results")]),
               subprocess.call([*STARTS_COMMAND, "report", str(fleet.directory / "results")]))


def rehearse_steps(directory: Path, options: argparse.Namespace, run_arguments: list[str]) -> int:
    fleet = Fleet(directory, 0, 0)
    fleet.create_router()
    (directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{get_address(node)} {node}.test\n"
                                                                       for node in NODES))
    (directory / "list").write_text("".join(f"{node.rstrip('0123456789')} {node}.test\n" for node in NODES))
    fleet.run_shell("mount --bind hosts /etc/hosts")
    for node in NODES:
        fleet.create_namespace(node)
    subprocess.run([*STEP_COMMAND, "prepare", str(directory / "list"), f"--fleet={directory}/fleet", "--no-packages",
                    f"--reprise={options.reprise}", f"--tools={options.tools}",
                    '--agent-setting=admission_timeout = "1m"'], check=True)
    if options.starts:
        return rehearse_starts(fleet)
    if options.power_loss:
        return rehearse_faults(fleet, options.checks, run_arguments)
    run_step(fleet, NODES, "install")
    run_step(fleet, NODES, "status", "--timeout=120")
    run_step(fleet, NODES, "run", f"--start-time={time.time() + START_DELAY}", *run_arguments)
    run_step(fleet, ["store2"], "restart", f"--reprise={options.reprise}")
    run_step(fleet, NODES, "status", "--timeout=7200", "--wait-for-end")
    run_step(fleet, ["engineer1"], "measure", f"--reprise={options.reprise}", "--failure=1", "--measure=replay2_cold")
    run_step(fleet, ["engineer1"], "check", "--checks", *options.checks)
    run_step(fleet, NODES, "collect", f"{directory}/results/NODE")
    run_step(fleet, NODES, "stop")
    return subprocess.call([*STEP_COMMAND, "report", str(directory / "results")])


def main() -> int:
    parser = argparse.ArgumentParser(prog=f"{__package__}.rehearsal", description=__doc__, allow_abbrev=False)
    parser.add_argument("--reprise", default="bin/reprise", help="the binary under test")
    parser.add_argument("--tools", default="build/testbed", help="written by make workload-tools")
    parser.add_argument("--directory", type=Path, help="keep the machines' files in this directory")
    parser.add_argument("--checks", nargs="+", default=CHECKS, choices=CHECKS, help="of the step check")
    parser.add_argument("--starts", action="store_true", help="run the steps of the module starts instead")
    parser.add_argument("--power-loss", action="store_true", help="run both loads, and recover each kind of node")
    options, run_arguments = parser.parse_known_args()
    if DIRECTORY_VARIABLE not in os.environ:
        return run_in_namespaces(f"{__package__}.rehearsal", options.directory)
    return rehearse_steps(Path(os.environ[DIRECTORY_VARIABLE]), options, run_arguments)


sys.exit(main())
