"""The steps before, during and after a run. Each takes the options of its command line."""
import concurrent.futures
import dataclasses
import datetime
import json
import lzma
import os
import shutil
import socket
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from .. import measure, mixed, mixed_checks, services
from ..machine import READERS, STORE_PORT, Machine
from ..processes import wait_until
from . import packages, sampler
from .inventory import read_inventory
from .node import CHECK_READER, DAEMON_ROLES, LIST_NAME, Node

# Seconds between two of a host's short scripts, whose starts are timed.
PROBE_INTERVAL = 30
MAX_LOG_SIZE = 1 << 20
# PostgreSQL allows the connections of so many sites for each host.
MAX_SITES_PER_HOST = 3
RESULTS_NAME = "results.json.xz"


def prepare_fleet(options: Namespace) -> None:
    inventory = read_inventory(options.list)
    if any(options.fleet.glob("*")):
        raise ValueError(f"--fleet {options.fleet} is not empty")
    fleet = Machine(options.fleet.resolve())
    fleet.install_binaries(options.reprise, options.tools)
    shutil.copy(options.list, fleet.directory / LIST_NAME)
    shutil.copytree(mixed.SCRIPT_DIRECTORY, fleet.directory / "scripts")
    stores = {name: f"{address}:{STORE_PORT}" for name, address in inventory.addresses["store"].items()}
    fleet.issue_homes(stores, {"agent": inventory.list_nodes("host"), "worker": inventory.list_nodes("worker"),
                               "reader": [*READERS, CHECK_READER]}, options.agent_setting, options.store_setting)
    services.create_api_certificate(fleet, inventory.get_api_host())
    (fleet.directory / "debs").mkdir()
    if not options.no_packages:
        packages.download_packages(fleet.directory / "debs")


def install_node(node: Node, options: Namespace) -> None:
    if node.list_daemons():
        raise ValueError(f"--state {node.directory} is already installed; run the step stop and delete it")
    homes = [*READERS, CHECK_READER] if node.role == "engineer" else [node.name] if node.role in DAEMON_ROLES else []
    if options.disk and node.role in DAEMON_ROLES:
        (options.disk / node.name).mkdir(parents=True)
        (node.directory / node.name).symlink_to((options.disk / node.name).resolve())
    for name in ["bin", "scripts", *homes]:
        shutil.copytree(options.fleet / name, node.directory / name, dirs_exist_ok=True)
    for name in ("api.crt", "api.key"):
        shutil.copy(options.fleet / name, node.directory)
    if node.role in ("host", "services"):
        packages.unpack_missing_packages(options.fleet / "debs")
    if options.disk and node.role in DAEMON_ROLES:
        node.run_shell(f"sync --file-system {node.name}/")
    node.fork_daemon("sampler", lambda: sampler.sample_forever(node))
    if node.role in DAEMON_ROLES:
        node.start_reprise()
    if node.name == node.inventory.list_nodes("services")[-1]:
        services.start_redis(node, node.inventory.resolve_layout())
    if node.name == "services1":
        services.start_other_services(node, node.inventory.resolve_layout(), len(node.inventory.list_nodes("host")))


def list_problems(node: Node) -> list[str]:
    problems = [f"{name} is not running" for name in node.list_daemons()
                if name not in ("schedule", "starts", "unrecorded") and not node.find_pid(name)]
    if not node.list_daemons():
        problems.append("not installed")
    if node.role in DAEMON_ROLES and node.fetch_page("/health") is None:
        problems.append("reprise is not ready")
    if node.role == "host":
        for address in node.inventory.resolve_layout().list_addresses():
            try:
                socket.create_connection(address, 5).close()
            except OSError as error:
                problems.append(f"{address}: {error}")
                break
    return problems


def print_status(node: Node, options: Namespace) -> None:
    if options.wait_for_end and not wait_until(lambda: not node.find_pid("schedule"), options.timeout):
        raise ValueError(f"the run has not ended on {node.name} after --timeout {options.timeout} s")
    wait_until(lambda: not list_problems(node), options.timeout)
    problems, results = list_problems(node), node.directory / "results"
    notes = [node.name, *(problems or ["ready"]), f"{shutil.disk_usage(node.directory).free / 1e9:.1f} GB free",
             "running" if node.find_pid("schedule") else "idle"]
    if (results / "schedule.json").exists() and node.has_follower(node.read_schedule().run):
        notes.append("has the follower")
    if (results / "outcomes.json").exists():
        outcomes = json.loads((results / "outcomes.json").read_text())
        notes.append(f"failed scripts {[name for name, outcome in outcomes.items() if outcome.get('exit_status')]}")
    print("; ".join(notes))
    for row in read_rows(results / "measurements.jsonl"):
        print(f"failure {row['failure_index'] + 1}, {row['reader']}, {measure.format_measurement(row)}")
    problems += [row["text"] for row in read_rows(results / "events.jsonl") if row["kind"] == "error"]
    if problems:
        raise ValueError("\n".join(problems))


def time_starts(node: Node, schedule: mixed.Schedule) -> None:
    """Each start is a run of its own. Its delay lasts until the script has read the clock."""
    hosts = node.inventory.list_nodes("host")
    probe_time = schedule.get_load_time() + PROBE_INTERVAL * hosts.index(node.name) / len(hosts)
    while probe_time < schedule.get_end_time():
        mixed.sleep_until(probe_time)
        start_time = time.time()
        output = node.run_reprise("record", "--required", "--label", "role=probe", "--", "date", "+%s.%N").stdout
        node.append_row("starts.jsonl", time=start_time, delay=float(output) - start_time if output else None)
        probe_time += PROBE_INTERVAL


def run_host(node: Node, schedule: mixed.Schedule, options: Namespace) -> None:
    with concurrent.futures.ThreadPoolExecutor() as executor:
        probes = executor.submit(time_starts, node, schedule)
        mixed.record_scripts(node, schedule, node.inventory.list_nodes("host")[:options.hosts], [node.name])
        probes.result()

    def is_saved() -> bool:
        metrics = sampler.read_metrics(node)
        return bool(metrics) and "ring_bytes" not in metrics
    if wait_until(is_saved, 600):
        node.append_row("events.jsonl", kind="saved", time=time.time())


def run_store(node: Node, schedule: mixed.Schedule, options: Namespace) -> None:
    if options.crash_follower is not None:
        mixed.sleep_until(schedule.get_load_time() + options.crash_follower)
        node.append_row("events.jsonl", kind="planned_crash", time=time.time())
        if node.has_follower(schedule.run):
            node.restart_reprise(options.downtime)


def run_services(node: Node, schedule: mixed.Schedule, options: Namespace) -> None:
    if node.name == "services1":
        node.run_shell("psql -q -h $POSTGRES_HOST -U postgres -c \"UPDATE trunks SET vlans = '100'\"")
        mixed.sleep_until(schedule.get_load_time())
        mixed.start_unrecorded_script(node, schedule)


def list_local_readers(node: Node, reader_count: int) -> list[str]:
    engineers = node.inventory.list_nodes("engineer")
    return READERS[:reader_count][engineers.index(node.name)::len(engineers)]


def measure_failure(node: Node, failure_index: int, reader_count: int, start_time: float, options: Namespace) -> None:
    """The readers are spread over the engineers' machines."""
    if readers := list_local_readers(node, reader_count):
        mixed.sleep_until(start_time)
        measure.measure_commands(node, node.read_schedule().run, failure_index, options.measure, readers,
                                 options.timeout, reader_count=reader_count)
    for reader in set(readers) - {READERS[0]}:  # five caches can fill the disk
        shutil.rmtree(node.directory / reader / "cache", ignore_errors=True)


def run_engineer(node: Node, schedule: mixed.Schedule, options: Namespace) -> None:
    for index in range(len(schedule.failure_offsets)):
        measure_failure(node, index, 1, schedule.get_failure_time(index) + measure.REACTION_DELAY, options)
    if options.readers > 1:
        last_index = len(schedule.failure_offsets) - 1
        start_time = schedule.get_failure_time(last_index) + options.readers_delay
        measure_failure(node, last_index, options.readers, start_time, options)


def start_run(node: Node, options: Namespace) -> None:
    hosts = list(node.inventory.addresses["host"].values())[:options.hosts]
    site_count = options.sites or min(len(hosts), node.inventory.get_default_site_count())
    schedule = mixed.Schedule(options.run, site_count, options.start_time, options.failures, options.tail, options.rate,
                              options.speedup, min(site_count, len(hosts)), options.burst, options.burst_keys)
    results = node.directory / "results"
    if not 2 <= schedule.site_count <= MAX_SITES_PER_HOST * len(hosts):
        raise ValueError(f"--sites {schedule.site_count} must be from 2 to {MAX_SITES_PER_HOST * len(hosts)}")
    if schedule.start_time < time.time():
        raise ValueError(f"--start-time {schedule.start_time} was {time.time() - schedule.start_time:.0f} s ago")
    if not node.find_pid("sampler") or node.find_pid("schedule"):
        raise ValueError(f"{node.name} is not installed, or its previous run has not ended")
    if (results / "schedule.json").exists() and node.read_schedule().run == schedule.run:
        raise ValueError(f"--run {schedule.run} is the name of the previous run")
    node.run_shell("rm -rf original/* results/*")
    mixed.write_json(results / "schedule.json", dataclasses.asdict(schedule))
    if node.role in ("host", "services"):
        relay_hosts = list(map(socket.gethostbyname, hosts[:schedule.site_count]))
        node.variables = node.inventory.resolve_layout().get_variables(relay_hosts)
        shards = [(socket.gethostbyname(host), services.SHARD_PORT) for host in hosts]
        node.variables.update(services.format_shard_variable(shards))
    if node.role == "host" and options.burst and not node.find_pid(f"shard{services.SHARD_PORT}"):
        services.start_shard(node, (socket.gethostbyname(options.address), services.SHARD_PORT))
    functions = {"host": run_host, "store": run_store, "services": run_services, "engineer": run_engineer}
    if node.role in functions:
        node.fork_daemon("schedule", lambda: functions[node.role](node, schedule, options))
    if node.name == "engineer1":
        failure_times = list(map(schedule.get_failure_time, range(len(options.failures))))
        print(f"The failures are at {failure_times}, and the scripts end at {schedule.get_end_time()}.")


def restart_node(node: Node, options: Namespace) -> None:
    if node.role in DAEMON_ROLES and (not options.if_follower or node.has_follower(node.read_schedule().run)):
        if options.reprise:
            node.install_binary(options.reprise, "reprise")
        node.restart_reprise(options.downtime)
        print(f"{node.name} was killed, and started again after {options.downtime} s.")


def recover_node(node: Node, options: Namespace) -> None:
    """The rings of a host are lost with its power, so the last --max-loss seconds of its starts may be too."""
    if node.role not in DAEMON_ROLES:
        return
    for name in node.list_daemons():
        node.kill_daemon(name)
    node.append_row("events.jsonl", kind="power_loss", time=time.time(), max_loss=options.max_loss)
    if node.role == "host":
        node.erase_rings()
    if options.empty_disk:
        node.erase_disk(node.name)
    node.fork_daemon("sampler", lambda: sampler.sample_forever(node))
    node.start_reprise()


def repeat_measurements(node: Node, options: Namespace) -> None:
    if node.role == "engineer":
        failure_count = len(node.read_schedule().failure_offsets)
        if not 1 <= (failure_number := options.failure or failure_count) <= failure_count:
            raise ValueError(f"--failure {failure_number} must be from 1 to {failure_count}")
        if options.reprise:
            node.install_binary(options.reprise, "reprise")
        measure_failure(node, failure_number - 1, options.readers, options.start_time, options)


def observe_recording(node: Node, options: Namespace) -> None:
    if node.name == "engineer1":
        if time.time() < node.read_schedule().get_end_time():
            raise ValueError(f"the scripts run until {node.read_schedule().get_end_time()}")
        observer = mixed_checks.Observer(node, node.read_schedule(), is_sampled=not options.whole)
        for check in options.checks:
            start_time = time.time()
            node.append_row("observations.jsonl", **observer.observe_check(check))
            print(f"{check}: observed in {time.time() - start_time:.0f} s", flush=True)


def read_rows(path: Path) -> list[dict]:
    """Skips a line that a full disk or a concurrent writer has left incomplete."""
    rows = []
    for line in path.read_text(errors="replace").splitlines() if path.exists() else []:
        try:
            rows.append(json.loads(line))
        except ValueError:
            pass
    return [row for row in rows if isinstance(row, dict)]


def collect_results(node: Node, options: Namespace) -> None:
    """Writes all that the report needs, and the end of each log. It may be repeated while the run goes on."""
    directory = node.directory / "results"
    results: dict[str, object] = {path.stem: read_rows(path) for path in directory.glob("*.jsonl")}
    results.update({path.stem: json.loads(path.read_text()) for path in directory.glob("*.json")})
    results.update(
        role=node.role, name=node.name, core_count=len(os.sched_getaffinity(0)),
        node_counts={role: len(nodes) for role, nodes in node.inventory.addresses.items()},
        originals={path.name: path.read_bytes().decode("latin-1") for path in (node.directory / "original").iterdir()},
        expired_runs=[row["run"] for row in read_rows(node.directory / "logs" / "reprise.log")
                      if row.get("msg") == "run expired"],
        lags=[{"time": datetime.datetime.fromisoformat(row["time"]).timestamp(), "seconds": row["lag"] / 1e9}
              for row in read_rows(node.directory / "logs" / "reprise.log") if isinstance(row.get("lag"), int)])
    options.results.mkdir(parents=True, exist_ok=True)
    (options.results / RESULTS_NAME).write_bytes(lzma.compress(json.dumps(results).encode(), preset=3))
    for path in (node.directory / "logs").iterdir():
        if text := path.read_bytes()[-MAX_LOG_SIZE:]:
            (options.results / f"{path.name}.xz").write_bytes(lzma.compress(text, preset=3))
    print(f"{node.name}: {sum(path.stat().st_size for path in options.results.glob('*.xz')) // 1024} KiB")


def stop_node(node: Node, options: Namespace) -> None:
    for name in ["schedule", "starts"] if options.run_only else node.list_daemons():
        node.kill_daemon(name)
    node.kill_daemon("unrecorded")
    if node.name == "services1" and not options.run_only:
        subprocess.run(["rm", "-rf", "/dev/shm/postgres", "/dev/shm/api"], check=True)
