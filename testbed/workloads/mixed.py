"""The mixed run: 20 long scripts on each host, in one run that ends with a lost update and a lock timeout."""
import shutil
import time
from pathlib import Path

from .faults import Injector
from .fleet import Fleet

RUN = "mixed"
SCRIPT_COUNTS = {"relay": 1, "configure": 4, "inventory": 7, "console": 1, "poller": 3, "shell": 2, "perl": 2}
FAILING_SCRIPTS = {"race_loser", "lock_waiter"}
START_INTERVAL = 0.06


def list_scripts(hosts: list[str]) -> list[tuple[str, str, str]]:
    """Returns the host, the name and the role of each script."""
    final_roles = {(hosts[0], 0): "race_loser", (hosts[1], 0): "race_winner",
                   (hosts[-1], 1): "lock_holder", (hosts[-2], 1): "lock_waiter"}
    scripts = []
    for role, script_count in SCRIPT_COUNTS.items():
        for script_index in range(script_count):
            for host_index, host in enumerate(hosts):
                final_role = final_roles.get((host, script_index)) if role == "configure" else None
                scripts.append((host, final_role or f"{role}_{host_index + 1}_{script_index}", final_role or role))
    return scripts


def get_command(role: str, name: str, end_time: int, rate: float) -> list[str]:
    programs = {"shell": ["bash", "scripts/job.sh"], "perl": ["perl", "scripts/job.pl"]}
    return [*programs.get(role, ["python3", "scripts/job.py", role]), name, str(end_time), str(rate)]


def record_run(fleet: Fleet, injector: Injector, duration: int, rate: float) -> dict[str, int]:
    """Returns the exit status of each script. The duration and the faults begin once all have started."""
    shutil.copytree(Path(__file__).parent / "mixed_scripts", fleet.directory / "scripts")
    scripts, processes = list_scripts(fleet.hosts), {}
    end_time = int(time.time() + len(scripts) * START_INTERVAL + duration)
    fleet.start_daemon("unrecorded", get_command("configure", "unrecorded", end_time, rate))
    for host, name, role in scripts:
        record_command = ["reprise", "record", "--run", RUN, "--name", name, "--"]
        processes[name] = fleet.start_command(host, name, record_command + get_command(role, name, end_time, rate))
        time.sleep(START_INTERVAL)
    with injector.run_schedule():
        return {name: process.wait() for name, process in processes.items()}
