"""The cron fleet: short jobs that know nothing of each other. Each start is a run of its own."""
import concurrent.futures
import dataclasses
import os
import random
import shlex
import shutil
import time
from pathlib import Path

from .faults import Injector
from .fleet import Fleet, get_address
from .services import require_listener

SCRIPT_DIRECTORY = Path(__file__).parent / "cron_scripts"
WRAPPERS = ("direct", "sh", "flock", "timeout", "nested", "ssh")
# A share of the starts waits for the next multiple of HERD_INTERVAL seconds, as cron's do for the minute.
HERD_SHARE, HERD_INTERVAL = 0.2, 10
MAX_RUNNING_COUNT = 2000
# Its events exceed the size up to which the stores decode a run for their index.
FILLER = "dd if=/dev/urandom of=/dev/null bs=8000 count=700 status=none"


@dataclasses.dataclass
class Start:
    job: str
    script: str
    key: int
    host: str
    # The host that the script runs on. It differs from host for the wrapper ssh.
    target_host: str
    wrapper: str
    offset: float
    start_time: float = 0
    end_time: float = 0
    exit_status: int = 0
    run: str | None = None
    has_filler: bool = False

    def read_output(self, fleet: Fleet, stream: str) -> str:
        return (fleet.directory / "original" / f"{self.job}.{stream}").read_text()


def list_jobs() -> list[Path]:
    return [path for path in SCRIPT_DIRECTORY.glob("*.*") if os.access(path, os.X_OK)]


def plan_starts(hosts: list[str], duration: int, rate: float, key_count: int, seed: int,
                job_names: list[str]) -> list[Start]:
    generator = random.Random(seed)
    scripts = sorted(path.name for path in list_jobs() if path.stem in job_names)
    starts = []
    for index in range(round(duration * rate)):
        offset = generator.uniform(0, duration)
        if generator.random() < HERD_SHARE:
            offset -= offset % HERD_INTERVAL
        wrapper, (host, other_host) = generator.choice(WRAPPERS), generator.sample(hosts, 2)
        key = int(key_count ** generator.random())  # Zipf distribution with exponent 1
        starts.append(Start(f"job{index}", scripts[index % len(scripts)], key, host,
                            other_host if wrapper == "ssh" else host, wrapper, offset))
    return sorted(starts, key=lambda start: start.offset)


def add_steps_and_fillers(starts: list[Start], has_steps: bool, large_share: float) -> None:
    for index, start in enumerate(starts):
        if has_steps and start.wrapper == "sh":
            start.wrapper = "sudo"
        start.has_filler = int((index + 1) * large_share) > int(index * large_share)


def get_command(fleet: Fleet, start: Start, audit_delay: float) -> list[str]:
    """The label only lets the checks find the run of a start. A job runner's ssh is recorded too."""
    script = [str(fleet.directory / "scripts" / start.script), str(start.key)]
    if start.has_filler:
        script = ["sh", "-c", f"{FILLER}; exec {shlex.join(script)}"]
    flock = ["flock", f"/run/lock/{start.script}.{start.key}"]
    wrapped = {"sh": ["sh", "-c", f"cd / && {shlex.join(script)}"], "flock": [*flock, *script],
               "sudo": ["sh", "-c", f'sudo -E env PATH="$PATH" {shlex.join(script)} || exit'],
               "timeout": ["timeout", "300", *script],
               "nested": ["sh", "-c", shlex.join([*flock, "timeout", "300", "nice", "-n", "1", *script])]}
    command = ["env", f"JOB_ID={start.job}", f"AUDIT_DELAY={audit_delay} seconds",
               "reprise", "record", "--label", f"job={start.job}", "--", *wrapped.get(start.wrapper, script)]
    if start.wrapper != "ssh":
        return command
    return ["reprise", "record", "--label", f"runner={start.job}", "--",
            "ssh", "-F", "ssh_config", get_address(start.target_host), shlex.join(command)]


def start_ssh_servers(fleet: Fleet) -> None:
    fleet.run_shell("ssh-keygen -q -t ed25519 -N '' -f ssh_key")
    key_path = fleet.directory / "ssh_key"
    (fleet.directory / "ssh_config").write_text(
        f"IdentityFile {key_path}\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel ERROR\n")
    for host in fleet.hosts:
        variables = " ".join(map("=".join, fleet.get_environment(host).items()))
        settings = [f"HostKey {key_path}", f"AuthorizedKeysFile {key_path}.pub", "StrictModes no", "PidFile none",
                    f"MaxStartups {MAX_RUNNING_COUNT}", "KexAlgorithms curve25519-sha256", f"SetEnv {variables}"]
        command = ["/usr/sbin/sshd", "-De", "-f", "/dev/null", *[f"-o{setting}" for setting in settings]]
        fleet.start_daemon(f"{host}.sshd", fleet.get_namespace_prefix(host) + command)
    for host in fleet.hosts:
        require_listener((get_address(host), 22))


def record_starts(fleet: Fleet, injector: Injector, duration: int, starts: list[Start]) -> None:
    """The audit checks a change once a third of duration has passed since."""
    shutil.copytree(SCRIPT_DIRECTORY, fleet.directory / "scripts")
    start_ssh_servers(fleet)

    def run_start(start: Start) -> None:
        start.start_time = time.time()
        start.exit_status = fleet.start_command(start.host, start.job, get_command(fleet, start, duration / 3)).wait()
        start.end_time = time.time()

    with injector.run_schedule(), concurrent.futures.ThreadPoolExecutor(MAX_RUNNING_COUNT) as executor:
        futures = []
        for start in starts:
            injector.sleep_until(start.offset / duration)
            futures.append(executor.submit(run_start, start))
        for future in futures:
            future.result()
