"""The base class of a planted failure, and the clients that its scripts use.

Scripts are ordered by the wall clock alone: wait_slot(n) sleeps until START + n * SLOT_SECONDS. They exchange no
message for that, so a recording shows no more order than one of scripts that collide by chance.

Run as `scenario.py MODULE CLASS SCRIPT`, this file executes one Python script of a scenario.
"""
import importlib
import os
import socket
import sys
import time
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import redis  # type: ignore[import]
import requests  # type: ignore[import]

SLOT_SECONDS = 0.25

# Shell scripts start with the same clock, and with a harmless lost update of a progress counter.
SHELL_PRELUDE = """set -euo pipefail
wait_slot() {
  local remaining=$((START_MICROSECONDS + $1 * 250000 - ${EPOCHREALTIME/./}))
  ((remaining < 0)) || sleep "$((remaining / 1000000)).$(printf %06d $((remaining % 1000000)))"
}
call_redis() { redis-cli -p "$REDIS_PORT" "$@"; }
exit_with_error() { echo "$1" >&2; exit 1; }
progress=$(call_redis get stats:progress)
wait_slot -1
call_redis set stats:progress $((progress + 1)) >/dev/null
"""


class Scenario:
    """A failure. The docstring of a subclass states its true cause, and is written before `why` runs.

    Each method run_NAME is a Python script, and each entry of `shell` is a bash script.
    """

    kinds = ""  # The values of cause.kind that describe the true cause, separated by spaces.
    error = ""  # A regular expression that the standard error of the script `main` must match.
    has_race = True  # False if no second client takes part in the failure.
    shell: dict[str, str] = {}
    other_run: tuple[str, ...] = ()  # The scripts that are recorded in a second run.
    unrecorded: tuple[str, ...] = ()
    # The control is an unrecorded run of `main` without its competitors. It passes if and only if has_race is True.
    bystanders: tuple[str, ...] = ()  # The scripts that only add noise. They run in the control too.
    control_slots: dict[str, int] = {}  # The other scripts that the control needs, with the delay of each in slots.
    postgres = ""  # The statements that create the initial state.
    mysql = ""
    redis_values: dict[str, str] = {}
    etcd_values: dict[str, str] = {}
    files: dict[str, str] = {}
    setup = ""  # A bash script that runs unrecorded, after `files` are written.
    server = ""  # A bash script that executes an unrecorded server on SERVER_PORT, after `setup`.
    documents: dict[str, Any] = {}  # The initial state of the HTTP service and of the device.
    delays: dict[str, list[float]] = {}  # Seconds between effect and reply, for successive requests with a prefix.
    device_count = 1  # With several, APIS and DEVICE_PORTS list them, and state["number"] is the index of each.
    is_serial = False  # Whether the HTTP service and the device handle one request at a time.

    def get_shell_prelude(self) -> str:
        return SHELL_PRELUDE

    def execute_script(self, script: str) -> None:
        make_noise()
        getattr(self, "run_" + script)()

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        """Return the status and body of the reply, or None for the default behavior."""
        return None

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        """Return the reply of the device, or None for the default behavior."""
        return None


class Device:
    """A connection to the line-based device."""

    def __init__(self, timeout: float = 10) -> None:
        self.connection = socket.create_connection(("127.0.0.1", int(os.environ["DEVICE_PORT"])), timeout)

    def send_command(self, command: str) -> str:
        self.connection.sendall(command.encode() + b"\n")
        reply = b""
        while not reply.endswith(b"\n"):
            byte = self.connection.recv(1)
            if not byte:
                raise EOFError("session closed")
            reply += byte
        return reply.decode().strip()


def connect_redis(timeout: Optional[float] = None, **options: Any) -> Any:
    return redis.Redis(port=int(os.environ["REDIS_PORT"]), host="127.0.0.1", socket_timeout=timeout,
                       decode_responses=True, **options)


def connect_postgres(autocommit: bool = True) -> Any:
    connection = psycopg2.connect("")
    connection.autocommit = autocommit
    return connection


def connect_mysql(autocommit: bool = True, **options: Any) -> Any:
    return pymysql.connect(host="127.0.0.1", port=int(os.environ["MYSQL_TCP_PORT"]), user="root",
                           database=os.environ["PGDATABASE"], autocommit=autocommit, **options)


def run_sql(connection: Any, statement: str, *parameters: Any) -> list[Any]:
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters or None)
        return list(cursor.fetchall()) if cursor.description else []


def call_api(method: str, path: str, body: Any = None, timeout: float = 10, **options: Any) -> Any:
    return requests.request(method, os.environ["API"] + path, json=body, timeout=timeout, **options)


def require_condition(condition: object, message: str) -> None:
    if not condition:
        sys.exit(message)


def sleep_until_slot(slot: float) -> None:
    time.sleep(max(0, int(os.environ["START_MICROSECONDS"]) / 1e6 + slot * SLOT_SECONDS - time.time()))


def wait_slot(slot: float) -> None:
    """Sleep until `slot`. With HEARTBEAT=1, a harmless unlocked update of a shared counter spans the sleep."""
    if os.environ["HEARTBEAT"] == "1":
        update_progress(slot)
    else:
        sleep_until_slot(slot)


def update_progress(slot: float) -> None:
    client = redis.Redis("127.0.0.1", int(os.environ["STATS_PORT"]))
    progress = int(client.get("stats:progress") or 0)
    sleep_until_slot(slot)
    client.set("stats:progress", progress + 1)


def make_noise() -> None:
    """Cause two handled errors and a harmless lost update."""
    call_api("GET", "/feature-flags")
    try:
        socket.create_connection(("127.0.0.1", int(os.environ["METRICS_PORT"]))).close()
    except ConnectionRefusedError:
        pass
    client = connect_redis()
    progress = int(client.get("stats:progress") or 0)
    sleep_until_slot(-1)
    client.set("stats:progress", progress + 1)


if __name__ == "__main__":
    getattr(importlib.import_module(sys.argv[1]), sys.argv[2])().execute_script(sys.argv[3])
