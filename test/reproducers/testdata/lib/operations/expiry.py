"""Decides whether the stores keep a passing run with a failure."""
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from fleet import Fleet, poll_until, wait_until


def record_bystanders(fleet: Fleet, count: int, *command: str) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda index: fleet.record_script(f"bystander{index}", *command), range(count)))


def start_fleet(fleet: Fleet) -> None:
    fleet.settings["store"] = 'retention = "20s"'
    fleet.create_homes()
    fleet.start_all()


def check_neighbor_kept(fleet: Fleet, name: str) -> tuple[bool, str, object]:
    """Waits until a later, unrelated run has expired. Returns the result for run_scenario."""
    fleet.record_script("sentinel", "true", prefix=("env", "-C", "/usr/bin"))
    fleet.wait_until_saved("sentinel")
    wait_until(lambda: "sentinel" not in fleet.list_runs(), 120, "the expiry of sentinel", interval=1)
    poll_until(lambda: name not in fleet.list_runs(), 10, interval=1)
    runs = fleet.list_runs()
    return name in runs, f"{name} is kept with the failure", f"{name} is {'kept' if name in runs else 'expired'}; failure is {runs['failure']['state']}; {len(runs)} runs remain"


@contextmanager
def run_failure(fleet: Fleet, script: str, *prefix: str) -> Iterator[None]:
    """Starts the run failure before the block, and executes script after it. The runs must overlap, since a short retention shortens the margin of one minute."""
    command = [fleet.binary, "record", "--required", "--run", "failure", "--", *prefix, "bash", "-c", f"echo started; read line; {script}"]
    with subprocess.Popen(command, env=fleet.build_environment("host1"), cwd=fleet.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        process.stdout.readline()
        yield
        process.communicate(b"\n")
