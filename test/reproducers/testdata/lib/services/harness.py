"""Starts real servers and recorded clients in a temporary directory, and queries the recording."""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from typing import Any, Callable

PYTHON = "/usr/bin/python3"
IS_CONTROL = os.environ.get("CONTROL") == "1"

# The recorded client evaluates one line of Python per input line and prints one result line.
CLIENT_SOURCE = '''import json, subprocess, sys
def run_shell(command):
    result = subprocess.run(command, shell=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return result.returncode, result.stdout.strip()
scope = {"run_shell": run_shell}
for line in sys.stdin:
    source = json.loads(line)
    try:
        try:
            code = compile(source, "step", "eval")
        except SyntaxError:
            code = compile(source, "step", "exec")
        result = repr(eval(code, scope))
    except Exception as error:
        result = "error " + type(error).__name__ + ": " + str(error)
    print(json.dumps(result), flush=True)
'''


class SetupError(Exception):
    pass


def check_setup(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def find_free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_until(predicate: Callable, description: str, timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        check_setup(time.monotonic() < deadline, f"timeout of {timeout} s: {description}")
        time.sleep(0.05)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Client:
    """A recorded Python process that executes the steps which the test sends to it."""

    def __init__(self, workspace: "Workspace", run_name: str, name: str, setup_source: str) -> None:
        self.process = workspace.start_process(
            [workspace.binary, "record", "--required", "--run", run_name, "--name", name, "--", PYTHON, "-B", workspace.client_path],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        result = self.run_step(setup_source)
        check_setup(not result.startswith("error"), f"set-up of {name}: {result}")

    def start_step(self, source: str) -> None:
        self.process.stdin.write(json.dumps(source) + "\n")
        self.process.stdin.flush()

    def finish_step(self) -> str:
        line = self.process.stdout.readline()
        check_setup(line, "the recorded client exited early")
        return json.loads(line)

    def run_step(self, source: str, expected: str | None = None) -> str:
        self.start_step(source)
        result = self.finish_step()
        check_setup(expected is None or expected in result, f"{source}: expected {expected}, got {result}")
        return result

    def stop_process(self) -> None:
        self.process.stdin.close()
        self.process.wait(120)


class Workspace:
    def __init__(self) -> None:
        self.binary = os.environ["REPRISE"]
        self.directory = tempfile.mkdtemp(prefix="reprise-reproducer-")
        os.chmod(self.directory, 0o755)
        os.environ["REPRISE_HOME"] = self.get_path("home")
        os.mkdir(self.get_path("home"))
        self.write_file("home/reprise.toml", 'version = 1\n[local]\nfirst_port = 7400\n[agent]\nadmission_timeout = "1m"\nscan_timeout = "1m"\n')
        self.processes = []
        self.client_path = self.write_file("client.py", CLIENT_SOURCE)

    def get_path(self, name: str) -> str:
        return os.path.join(self.directory, name)

    def write_file(self, name: str, content: str) -> str:
        with open(self.get_path(name), "w") as output:
            output.write(content)
        return self.get_path(name)

    def start_process(self, command: list[str], stop_signal: int = signal.SIGKILL, **options: Any) -> subprocess.Popen:
        options.setdefault("stdout", subprocess.DEVNULL)
        options.setdefault("stderr", subprocess.DEVNULL)
        process = subprocess.Popen(command, cwd=self.directory, **options)
        self.processes.append((process, stop_signal))
        return process

    def run_command(self, command: list[str], timeout: float = 100, **options: Any) -> subprocess.CompletedProcess:
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True, errors="replace", timeout=timeout, **options)

    def run_checked(self, command: list[str], **options: Any) -> str:
        result = self.run_command(command, **options)
        check_setup(result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr[-500:]}")
        return result.stdout

    def run_reprise(self, *arguments: str, **options: Any) -> subprocess.CompletedProcess:
        return self.run_command([self.binary, *arguments], **options)

    def record_command(self, run_name: str, name: str, command: list[str], **options: Any) -> str:
        return self.run_checked([self.binary, "record", "--required", "--run", run_name, "--name", name, "--", *command], **options)

    def read_json(self, *arguments: str) -> list[dict]:
        return [json.loads(line) for line in self.run_checked([self.binary, *arguments, "--json"]).splitlines()]

    def start_client(self, run_name: str, name: str, setup_source: str) -> Client:
        return Client(self, run_name, name, setup_source)

    def start_redis(self, *options: str) -> int:
        port = find_free_port()
        self.start_process(["redis-server", "--port", str(port), "--bind", "127.0.0.1", "--save", "", *options])
        wait_until(lambda: is_listening(port), "start of Redis")
        return port

    def start_etcd(self) -> int:
        port, peer_url = find_free_port(), f"http://127.0.0.1:{find_free_port()}"
        url = f"http://127.0.0.1:{port}"
        self.start_process(["etcd", "--data-dir", self.get_path(f"etcd-{port}"), "--listen-client-urls", url, "--advertise-client-urls", url,
                            "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url, "--initial-cluster", f"default={peer_url}"])
        wait_until(lambda: is_listening(port) and self.run_command(["etcdctl", "--endpoints", url, "get", "x"]).returncode == 0, "start of etcd")
        return port

    def clean_up(self) -> None:
        for process, stop_signal in self.processes:
            if process.poll() is None:
                process.send_signal(stop_signal)
                process.wait()
        self.run_reprise("cluster", "down")
        shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario: Callable) -> None:
    """scenario(workspace) returns (is_right, expected, actual). Exits with 0 if right, 1 if wrong, 2 if the set-up failed."""
    workspace = None
    try:
        workspace = Workspace()
        workspace.run_checked([workspace.binary, "cluster", "up"])
        is_right, expected, actual = scenario(workspace)
        status, message = (0 if is_right else 1), f"expected: {expected}; actual: {actual}"
    except Exception as error:
        traceback.print_exc()
        status, message = 2, f"expected: a complete set-up; actual: {error!r}"
    finally:
        if workspace:
            workspace.clean_up()
    print(message)
    sys.exit(status)
