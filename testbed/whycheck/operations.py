"""NetworkScenario, with its device model and its client helpers."""
import copy
import linecache
import os
import sqlite3
import sys
import traceback
from typing import Any, Optional

from fleet import FleetScenario
from scenario import Device, call_api

SHELL_FUNCTIONS = r"""run_cli() { local reply; reply=$(send_command "$@") && [[ $reply != %* ]] && echo "$reply"; }
"""


class NetworkScenario(FleetScenario):
    """A scenario whose device has a configuration lock, a shared candidate configuration and checkpoints."""

    def get_shell_prelude(self) -> str:
        return super().get_shell_prelude() + SHELL_FUNCTIONS

    def execute_script(self, script: str) -> None:
        hide_string_literals(str(sys.modules[self.__module__].__file__))
        super().execute_script(script)

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["configure", "exclusive"]:
            if state.get("is_locked"):
                return "% configuration database is in use"
            state["is_locked"] = True
        elif words == ["exit"]:
            state["is_locked"] = False
        elif words[0] == "load":
            state.setdefault("candidate", {})[" ".join(words[1:-1])] = words[-1]
        elif words[0] == "commit":
            state.update(state.pop("candidate", {}))
        elif words[0] == "discard":
            state.pop("candidate", None)
        elif words[0] == "checkpoint":
            state["checkpoint"] = copy.deepcopy(state)
        elif words[0] == "rollback":
            state.update(state["checkpoint"])
        return None


def hide_string_literals(path: str) -> None:
    """Omit from tracebacks the source lines of `path` that contain a string literal, which could name the key."""
    lines = ["\n" if '"' in line else line for line in linecache.getlines(path)]
    linecache.cache[path] = (0, None, lines, path)  # linecache does not reload an entry whose mtime is None.
    sys.excepthook = traceback.print_exception


def apply_commands(*commands: str, timeout: float = 10) -> str:
    """Send `commands` in one device session, and return the last reply. An error reply raises RuntimeError."""
    device, reply = Device(timeout), ""
    with device.connection:
        for command in commands:
            reply = device.send_command(command)
            if reply.startswith("%"):
                raise RuntimeError("device rejected the change")
    return reply


def request_json(method: str, path: str, body: Any = None, **options: Any) -> Any:
    """Return the decoded reply. An error status raises RuntimeError with a message that omits `path`."""
    response = call_api(method, path, body, **options)
    if not response.ok:
        raise RuntimeError(f"inventory returned status {response.status_code}")
    return response.json()


def connect_sqlite(timeout: float = 5) -> sqlite3.Connection:
    return sqlite3.connect("state.db", timeout=timeout, isolation_level=None)


def get_port(variable: str) -> int:
    return int(os.environ[variable])


def list_urls() -> list[str]:
    return os.environ["APIS"].split()


def select_device(number: int) -> None:
    """Direct the later requests of this process to the device with the index `number`."""
    os.environ["API"] = list_urls()[number]
    os.environ["DEVICE_PORT"] = os.environ["DEVICE_PORTS"].split()[number]
