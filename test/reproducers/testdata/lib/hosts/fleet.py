"""Starts a Reprise fleet as separate processes on loopback, and injects faults into it."""
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from typing import Any, Callable, Sequence

REPRISE = os.environ["REPRISE"]
REDIS_ADDRESS = os.environ.get("FLEET_REDIS_ADDRESS", "127.0.0.1")
allocated_ports = set()


class SetupError(Exception):
    """The fleet or a precondition of a scenario could not be established."""


def allocate_port() -> int:
    """Returns a free loopback port below the ephemeral range."""
    while True:
        port = random.SystemRandom().randrange(12000, 32000)
        if port in allocated_ports:
            continue
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        allocated_ports.add(port)
        return port


def wait_until(predicate: Callable, timeout: float, interval: float = 0.2) -> Any:
    """Returns the first true value of predicate(), or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        value = predicate()
        if value:
            return value
        time.sleep(interval)
    return None


class Fleet:
    """A fleet in a temporary directory. With use_proxies, each store is reached through its own TCP proxy.

    With use_namespaces, which needs root, each host has its own boot ID and monotonic clock offset.
    """

    def __init__(self, group_count: int = 1, agent_count: int = 1, worker_count: int = 0, store_settings: str = "",
                 agent_settings: str = "", use_proxies: bool = False, use_namespaces: bool = False) -> None:
        self.directory = tempfile.mkdtemp(prefix="reprise-fleet-")
        self.ring_directory = tempfile.mkdtemp(prefix="reprise-fleet-", dir="/dev/shm")
        self.store_settings, self.agent_settings, self.use_proxies = store_settings, agent_settings, use_proxies
        self.stores = [f"store{index + 1}" for index in range(3 * group_count)]
        self.agents = [f"host{index + 1}" for index in range(agent_count)]
        self.workers = [f"worker{index + 1}" for index in range(worker_count)]
        self.processes, self.children, self.use_namespaces = {}, [], use_namespaces
        self.top_level_settings = ""
        self.group_ids = {}  # Unix group ID by node name, for packet filters.
        names = self.stores + self.agents + self.workers
        self.ports = {name: allocate_port() for name in names}
        self.listen_ports = {name: allocate_port() if use_proxies else self.ports[name] for name in self.stores}
        self.metrics_ports = {name: allocate_port() for name in names}

    def __enter__(self) -> "Fleet":
        try:
            self.create_homes()
            for name in self.stores:
                if self.use_proxies:
                    self.start_proxy(name)
                self.start_node(name)
            for name in self.agents + self.workers:
                self.start_node(name)
            for name in self.stores + self.agents + self.workers:
                self.wait_ready(name)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        for process in list(self.processes.values()) + self.children:
            self.kill_process_group(process)
        shutil.rmtree(self.ring_directory, ignore_errors=True)
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.directory, file=sys.stderr)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def kill_process_group(self, process: subprocess.Popen) -> None:
        if process.returncode is None:
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
            process.wait()

    def get_home(self, name: str) -> str:
        return os.path.join(self.directory, name)

    def get_environment(self, home: str) -> dict[str, str]:
        return {"REPRISE_HOME": self.get_home(home), "PATH": "/usr/bin:/bin:/usr/sbin", "HOME": self.directory, "PYTHONDONTWRITEBYTECODE": "1",
                "REDIS_ADDRESS": REDIS_ADDRESS}

    def write_configuration(self, name: str, extra_store_settings: str = "") -> None:
        text = f"version = 1\n{self.top_level_settings}\n"
        for index in range(0, len(self.stores), 3):
            text += f'[[groups]]\nname = "group{index // 3 + 1}"\nstores = [\n'
            for store in self.stores[index:index + 3]:
                text += (f'{{name = "{store}", address = "127.0.0.1:{self.ports[store]}", listen_address = "127.0.0.1:{self.listen_ports[store]}", '
                         f'metrics_address = "127.0.0.1:{self.metrics_ports[store]}"}},\n')
            text += "]\n"
        text += f"[store]\n{self.store_settings}\n{extra_store_settings}\n"
        if name in self.agents:
            text += (f'[agent]\nhost = "{name}"\nring_directory = "{self.ring_directory}/{name}"\nadmission_timeout = "1m"\nscan_timeout = "1m"\n'
                     f'metrics_address = "127.0.0.1:{self.metrics_ports[name]}"\n{self.agent_settings}\n')
        with open(os.path.join(self.get_home(name), "reprise.toml"), "w") as file:
            file.write(text)

    def issue_home(self, role: str, name: str) -> None:
        self.run_checked("cluster", "issue", role, name, "-o", self.get_home(name))
        self.write_configuration(name)

    def create_homes(self) -> None:
        self.run_checked("cluster", "init", *[f"{store}=127.0.0.1:{self.ports[store]}" for store in self.stores])
        self.write_configuration("admin")
        for role, names in (("store", self.stores), ("agent", self.agents), ("worker", self.workers)):
            for name in names:
                self.issue_home(role, name)

    def run_command(self, *arguments: str, home: str = "admin", timeout: float = 120) -> subprocess.CompletedProcess:
        """Runs reprise. A timeout gives returncode 124."""
        try:
            return subprocess.run([REPRISE, *arguments], env=self.get_environment(home), cwd=self.directory, stdin=subprocess.DEVNULL,
                                  capture_output=True, text=True, errors="replace", timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"timeout after {timeout} s")

    def run_checked(self, *arguments: str, **options: Any) -> subprocess.CompletedProcess:
        result = self.run_command(*arguments, **options)
        if result.returncode != 0:
            raise SetupError(f"reprise {' '.join(arguments)} exited with {result.returncode}: {result.stderr}")
        return result

    def get_namespace_prefix(self, name: str) -> list[str]:
        """Returns the command prefix that enters the namespaces of the host name."""
        if not self.use_namespaces or name not in self.agents:
            return []
        boot_id_path = os.path.join(self.get_home(name), "boot_id")
        if not os.path.exists(boot_id_path):
            with open(boot_id_path, "w") as file:
                file.write(f"{uuid.uuid4()}\n")
        return ["unshare", "--time", f"--monotonic={1000 * self.agents.index(name)}"]

    def start_script(self, host: str, run: str, name: str, command: list[str], flags: Sequence[str] = (), **options: Any) -> subprocess.Popen:
        options.setdefault("stdin", subprocess.DEVNULL)
        options.setdefault("stdout", subprocess.DEVNULL)
        process = subprocess.Popen([*self.get_namespace_prefix(host), REPRISE, "record", "--run", run, "--name", name, *flags, "--", *command],
                                   env=self.get_environment(host), cwd=self.directory, start_new_session=True, **options)
        self.children.append(process)
        return process

    def start_node(self, name: str) -> None:
        if name in self.stores:
            arguments = ["store", "--name", name]
        elif name in self.agents:
            arguments = ["agent"]
        else:
            arguments = ["worker", "--listen", f"127.0.0.1:{self.ports[name]}", "--metrics", f"127.0.0.1:{self.metrics_ports[name]}"]
        if prefix := self.get_namespace_prefix(name):
            prefix += ["--mount", "sh", "-c", 'mount --bind "$REPRISE_HOME/boot_id" /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
        with open(self.get_log_path(name), "ab") as log:
            self.processes[name] = subprocess.Popen([*prefix, REPRISE, *arguments], env=self.get_environment(name), cwd=self.directory,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                                                    group=self.group_ids.get(name))

    def start_proxy(self, store: str) -> None:
        self.processes["proxy-" + store] = subprocess.Popen(
            ["socat", "-b", "262144", f"TCP-LISTEN:{self.ports[store]},bind=127.0.0.1,reuseaddr,fork,nodelay,backlog=512",
             f"TCP:127.0.0.1:{self.listen_ports[store]},nodelay"], stderr=subprocess.DEVNULL, start_new_session=True)

    def get_log_path(self, name: str) -> str:
        return os.path.join(self.directory, name + ".log")

    def read_log(self, name: str) -> str:
        with open(self.get_log_path(name), errors="replace") as file:
            return file.read()

    def is_ready(self, name: str) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://127.0.0.1:{self.metrics_ports[name]}/health", timeout=2).status == 200
        except OSError:
            return False

    def wait_ready(self, name: str, timeout: float = 120) -> None:
        if not wait_until(lambda: self.is_ready(name), timeout):
            raise SetupError(f"{name} is not ready after {timeout} s: {self.read_log(name)[-1000:]}")


def run_scenario(scenario: Callable) -> None:
    """Calls scenario(is_control), which returns (is_correct, expected, actual), and exits with 0, 1, or 2 for a set-up failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, expected, actual = scenario(os.environ.get("CONTROL") == "1")
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)
