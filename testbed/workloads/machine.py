"""A directory with binaries and homes, and the commands that run in it."""
import contextlib
import http.client
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any, Iterator

from .processes import read_network_bytes

STORE_PORT, METRICS_PORT, WORKER_PORT = 7400, 7401, 7410
READERS = [f"reader{number}" for number in range(1, 6)]


class Machine:
    def __init__(self, directory: Path, default_home: str = "admin") -> None:
        self.directory, self.default_home = directory, default_home
        self.binary_directory = directory / "bin"
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        # Added to the environment of every command.
        self.variables: dict[str, str] = {}
        for name in ("bin", "logs", "original", "results"):
            (directory / name).mkdir(parents=True, exist_ok=True)

    def install_binary(self, path: Path, name: str) -> None:
        """Copies it, so that a build during a long run changes nothing. A running process keeps the old file."""
        shutil.copy(path, self.binary_directory / f"{name}.partial")
        (self.binary_directory / f"{name}.partial").replace(self.binary_directory / name)

    def install_binaries(self, binary: Path, tool_directory: Path) -> None:
        self.install_binary(binary, "reprise")
        for name in ("checktrace", "delayproxy", "device", "router"):
            self.install_binary(tool_directory / name, name)

    def get_environment(self, home: str | None = None) -> dict[str, str]:
        return {"REPRISE_HOME": str(self.directory / (home or self.default_home)),
                "PATH": f"{self.binary_directory}:/usr/bin:/bin:/usr/sbin", "HOME": str(self.directory),
                "API_CERTIFICATE": str(self.directory / "api.crt"), **self.variables}

    def run_shell(self, command: str) -> None:
        subprocess.run(["bash", "-ec", command], check=True, cwd=self.directory, env=self.get_environment())

    def run_reprise(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["reprise", *arguments], env=self.get_environment(), cwd=self.directory,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")

    def read_rows(self, *arguments: str) -> Iterator[dict[str, Any]]:
        """Yields the lines of `reprise ARGUMENTS --json`, and raises an error if the command fails."""
        command = ["reprise", *arguments, "--json"]
        with subprocess.Popen(command, env=self.get_environment(), stdout=subprocess.PIPE) as process:
            yield from map(json.loads, process.stdout or [])
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)

    def start_daemon(self, name: str, command: list[str], home: str | None = None) -> None:
        with open(self.directory / "logs" / f"{name}.log", "ab") as log:
            self.daemons[name] = subprocess.Popen(command, env=self.get_environment(home), cwd=self.directory,
                                                  stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                  start_new_session=True)

    def erase_disk(self, home: str) -> None:
        for name in ("data", "cache"):
            shutil.rmtree(self.directory / home / name, ignore_errors=True)

    def get_namespace_prefix(self, node: str) -> list[str]:
        return []

    def read_received_bytes(self, reader: str) -> int:
        """Returns a counter of the bytes that reader has received, which here is that of the whole machine."""
        return read_network_bytes()[0]

    def start_command(self, host: str, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts command on host, with its output in original/NAME.stdout and original/NAME.stderr."""
        prefix = self.directory / "original" / name
        with open(f"{prefix}.stdout", "ab") as stdout, open(f"{prefix}.stderr", "ab") as stderr:
            return subprocess.Popen(self.get_namespace_prefix(host) + command, env=self.get_environment(host),
                                    cwd=self.directory, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr,
                                    start_new_session=True)

    def issue_homes(self, store_addresses: dict[str, str], names_by_role: dict[str, list[str]],
                    agent_settings: list[str], store_settings: list[str]) -> None:
        """Writes the home admin, and a home for each store and each name. Every three stores form a group."""
        self.run_shell("reprise cluster init " + " ".join(map("=".join, store_addresses.items())) + " > /dev/null")
        stores = [f'{{name = "{name}", address = "{address}", listen_address = ":{STORE_PORT}"}}'
                  for name, address in store_addresses.items()]
        text = "version = 1\n"
        for index in range(0, len(stores), 3):
            text += f'[[groups]]\nname = "group{index // 3 + 1}"\nstores = [{", ".join(stores[index:index + 3])}]\n'
        for table, settings in {"store": store_settings, "agent": agent_settings}.items():
            text += "".join(f"{line}\n" for line in [f"[{table}]", f'metrics_address = ":{METRICS_PORT}"', *settings])
        (self.directory / "admin" / "reprise.toml").write_text(text)
        for role, names in {"store": list(store_addresses), **names_by_role}.items():
            for name in names:
                self.run_shell(f"reprise cluster issue {role} {name} -o {name} > /dev/null")


def fetch_url(host: str, port: int, path: str, timeout: float = 2) -> str | None:
    """Returns the body of the response, or None unless its status is 200."""
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout)) as connection:
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
