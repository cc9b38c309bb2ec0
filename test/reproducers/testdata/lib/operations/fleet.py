"""Runs a fleet of unmodified reprise processes on loopback ports in a temporary directory."""
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from typing import Any, Callable, Sequence

BINARY = os.environ.get("REPRISE", "")
IS_CONTROL = os.environ.get("CONTROL") == "1"
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
allocated_ports = set()


class SetupError(Exception):
    """The scenario could not be prepared. The exit status is then 2."""


def allocate_port() -> int:
    """Returns a free loopback port below the ephemeral range."""
    while True:
        port = random.randrange(10000, 19999)
        if port in allocated_ports:
            continue
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        allocated_ports.add(port)
        return port


def poll_until(predicate: Callable, timeout: float, interval: float = 0.1) -> Any:
    """Returns the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = predicate()
        if result or time.monotonic() > deadline:
            return result
        time.sleep(interval)


def wait_until(predicate: Callable, timeout: float, description: str, interval: float = 0.1) -> Any:
    """Is poll_until, but raises SetupError after timeout seconds."""
    result = poll_until(predicate, timeout, interval)
    if not result:
        raise SetupError(f"timeout of {timeout} s exceeded: {description}")
    return result


class Fleet:
    """Has an admin home, one home for each store and one for each agent."""

    def __init__(self) -> None:
        self.root = tempfile.mkdtemp(prefix="rp-")
        self.ring_root = tempfile.mkdtemp(prefix="rp-", dir="/dev/shm")
        os.chmod(self.root, 0o755)
        os.chmod(self.ring_root, 0o755)
        self.address = "127.%d.%d.%d" % tuple(random.randrange(1, 255) for _ in range(3))
        self.processes, self.ports, self.metrics_ports = {}, {}, {}
        self.groups, self.agent_names = [], []
        self.settings = {"store": "", "agent": 'admission_timeout = "1m"\nscan_timeout = "1m"\n', "recording": ""}
        self.binary = BINARY

    def get_home(self, name: str) -> str:
        return os.path.join(self.root, name)

    def get_data_directory(self, name: str) -> str:
        return os.path.join(self.get_home(name), "data", name)

    def list_stores(self) -> list[str]:
        return [name for group in self.groups for name in group]

    def build_environment(self, home: str) -> dict[str, str]:
        return {"PATH": "/usr/bin:/bin:/usr/sbin", "HOME": self.root, "REPRISE_HOME": self.get_home(home)}

    def run_command(self, *arguments: str, home: str = "admin", binary: str | None = None, check: bool = True,
                    timeout: float = 100, prefix: Sequence[str] = (), environment: dict[str, str] | None = None) -> subprocess.CompletedProcess:
        result = subprocess.run([*prefix, binary or self.binary, *arguments], env={**self.build_environment(home), **(environment or {})},
                                cwd=self.root, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace",
                                timeout=timeout, start_new_session=True)
        if check and result.returncode != 0:
            raise SetupError(f"reprise {' '.join(arguments)} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def read_json_lines(self, *arguments: str, **options: Any) -> list[dict]:
        return [json.loads(line) for line in self.run_command(*arguments, "--json", **options).stdout.splitlines()]

    def list_runs(self, **options: Any) -> dict:
        return {row["run"]: row for row in self.read_json_lines("ls", **options)}

    def record_script(self, run: str, *command: str, home: str = "host1", name: str = "script", **options: Any) -> subprocess.CompletedProcess:
        return self.run_command("record", "--required", "--run", run, "--name", name, "--", *command, home=home, **options)

    def wait_until_saved(self, run: str, process_count: int = 1) -> None:
        """Waits until run has ended without a gap, with at least process_count processes."""
        def is_saved() -> Any:
            row = self.list_runs().get(run)
            return row and row["state"] in ("failed", "succeeded") and row["gap_count"] == 0 and row["process_count"] >= process_count
        wait_until(is_saved, 120, f"the end of run {run}", interval=0.3)

    def format_configuration(self, name: str) -> str:
        text = "version = 1\n"
        for index, group in enumerate(self.groups):
            text += f'[[groups]]\nname = "group{index + 1}"\nstores = [\n'
            for store in group:
                text += (f'  {{name = "{store}", address = "{self.address}:{self.ports[store]}", '
                         f'metrics_address = "{self.address}:{self.metrics_ports[store]}"}},\n')
            text += "]\n"
        text += f"[store]\n{self.settings['store']}\n[agent]\n{self.settings['agent']}\n"
        text += f'ring_directory = "{self.ring_root}/{name}"\n'
        if name in self.agent_names:
            text += f'host = "{name}"\nmetrics_address = "{self.address}:{self.metrics_ports[name]}"\n'
        return text + f"[recording]\n{self.settings['recording']}\n"

    def write_configuration(self, *names: str) -> None:
        for name in names or ["admin", *self.list_stores(), *self.agent_names]:
            with open(os.path.join(self.get_home(name), "reprise.toml"), "w") as file:
                file.write(self.format_configuration(name))

    def create_homes(self, group_count: int = 1, agent_count: int = 1) -> None:
        self.groups = [[f"store{3 * group + index}" for index in (1, 2, 3)] for group in range(group_count)]
        self.agent_names = [f"host{index + 1}" for index in range(agent_count)]
        for name in self.list_stores() + self.agent_names:
            self.ports[name], self.metrics_ports[name] = allocate_port(), allocate_port()
        self.run_command("cluster", "init", *[f"{name}={self.address}:{self.ports[name]}" for name in self.list_stores()])
        for name in self.list_stores() + self.agent_names:
            self.run_command("cluster", "issue", "agent" if name in self.agent_names else "store", name, "-o", self.get_home(name))
        self.write_configuration()

    def start_process(self, name: str, arguments: list[str], home: str) -> subprocess.Popen:
        with open(os.path.join(self.root, name + ".log"), "ab") as log:
            self.processes[name] = subprocess.Popen(arguments, env=self.build_environment(home), cwd=self.root,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        return self.processes[name]

    def start_node(self, name: str, binary: str | None = None) -> None:
        arguments = ["agent"] if name in self.agent_names else ["store", "--name", name]
        self.start_process(name, [binary or self.binary, *arguments], name)

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(120)

    def restart_node(self, name: str, binary: str | None = None) -> None:
        self.stop_node(name)
        self.start_node(name, binary)
        self.wait_until_ready(name)

    def get_health(self, name: str) -> tuple[int, str]:
        """Returns the HTTP status and body of /health. The status is 0 if the connection fails."""
        try:
            with HTTP_CLIENT.open(f"http://{self.address}:{self.metrics_ports[name]}/health", timeout=3) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def wait_until_ready(self, *names: str, timeout: float = 120) -> None:
        for name in names:
            if not poll_until(lambda: self.get_health(name)[0] == 200, timeout):
                raise SetupError(f"{name} is not ready after {timeout} s: {self.get_health(name)}\n{self.read_log(name)[-1500:]}")

    def start_all(self, binary: str | None = None) -> None:
        for names in (self.list_stores(), self.agent_names):
            for name in names:
                self.start_node(name, binary)
            self.wait_until_ready(*names)

    def replace_data_directory(self, name: str, source_directory: str | None = None) -> None:
        """Replaces the data directory of the stopped store name by a copy of source_directory, or by an empty one."""
        shutil.rmtree(self.get_data_directory(name))
        if source_directory:
            subprocess.run(["cp", "-a", os.path.join(self.root, source_directory), self.get_data_directory(name)], check=True)

    def read_log(self, name: str) -> str:
        with open(os.path.join(self.root, name + ".log"), errors="replace") as log:
            return log.read()

    def write_file(self, name: str, content: str) -> str:
        path = os.path.join(self.root, name)
        with open(path, "w") as file:
            file.write(content)
        return path

    def remove_all(self) -> None:
        for process in self.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        shutil.rmtree(self.root, ignore_errors=True)
        shutil.rmtree(self.ring_root, ignore_errors=True)


def run_scenario(scenario: Callable) -> None:
    """Calls scenario(fleet), which returns (is_correct, expected, actual), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = Fleet()
    try:
        if not os.access(BINARY, os.X_OK):
            raise SetupError("REPRISE must be the path of the reprise binary")
        is_correct, expected, actual = scenario(fleet)
        print(f"expected: {expected}; actual: {actual}")
        status = 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; actual: {str(error).splitlines()[:1]}")
        status = 2
    finally:
        fleet.remove_all()
    sys.exit(status)
