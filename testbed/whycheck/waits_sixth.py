"""Waits of the sixth batch: variants of common failures, each beside a poller that uses every service."""
import asyncio
import fcntl
import os
import socket
import subprocess
import threading
import time
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import requests  # type: ignore[import]

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from waits_first import hold_transaction


def poll_services(scenario: Scenario) -> None:
    """Keep a session with each service, and use it every half second."""
    device, client, session = Device(), connect_redis(), requests.Session()
    databases = [connect_postgres()] if scenario.postgres else [connect_mysql()] if scenario.mysql else []
    for slot in range(-1, 12, 2):
        wait_slot(slot)
        device.send_command("set heartbeat 1")
        client.incr("polls")
        session.get(os.environ["API"] + "/health")
        for database in databases:
            run_sql(database, "SELECT 1")


class InListUpdateMeetsOneLockedRow(Scenario):
    """repair holds row 3, which is in the list of main's UPDATE."""
    kinds, error, run_poller = "lock_wait", "bulk edit failed", poll_services
    postgres = "CREATE TABLE aps(id int PRIMARY KEY, ch int); INSERT INTO aps SELECT generate_series(1, 9), 1"

    def run_repair(self) -> None:
        hold_transaction(connect_postgres(False), "DELETE FROM aps WHERE id = 3", 0, 10)

    def run_tuner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE aps SET ch = 6 WHERE id = 8", 1, 10)

    shell = {"main": "wait_slot 3; timeout 1 psql -c 'UPDATE aps SET ch = 11 WHERE id IN (2, 3, 4)' ||\n"
                     "exit_with_error 'bulk edit failed'"}


class TruncateBehindUncommittedInsert(Scenario):
    """sampler's open INSERT blocks main's TRUNCATE."""
    kinds, error, run_poller, mysql = "lock_wait", "purge failed", poll_services, "CREATE TABLE samples(v int)"

    def run_sampler(self) -> None:
        hold_transaction(connect_mysql(False), "INSERT INTO samples VALUES (1)", 0, 11)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.9)
        wait_slot(3)
        try:
            run_sql(database, "TRUNCATE samples")
        except pymysql.Error:
            raise SystemExit("purge failed")


class ServerDetectsDeadlock(Scenario):
    """main and swap update two rows in opposite orders, and PostgreSQL aborts main."""
    kinds, error, run_poller = "deadlock", "move failed", poll_services
    postgres = "CREATE TABLE vips(id int PRIMARY KEY, lb int); INSERT INTO vips VALUES (1, 0), (2, 0)"

    def move_pair(self, first: int, second: int, slot: int) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "UPDATE vips SET lb = 1 WHERE id = %s", first)
            wait_slot(slot)
            run_sql(database, "UPDATE vips SET lb = 2 WHERE id = %s", second)

    def run_swap(self) -> None:
        self.move_pair(2, 1, 3)

    def run_main(self) -> None:
        try:
            self.move_pair(1, 2, 1)
        except psycopg2.Error:
            raise SystemExit("move failed")


class AsyncpgBehindAddConstraint(Scenario):
    """hardener's open ALTER TABLE blocks main's asyncpg SELECT."""
    kinds, error, run_poller, postgres = "lock_wait", "TimeoutError", poll_services, "CREATE TABLE acls(n int)"

    def run_hardener(self) -> None:
        hold_transaction(connect_postgres(False), "ALTER TABLE acls ADD CHECK (n > 0)", 0, 11)

    async def read_table(self) -> None:
        import asyncpg  # type: ignore[import]
        database = await asyncpg.connect()
        wait_slot(3)
        await asyncio.wait_for(database.fetch("SELECT n FROM acls WHERE n > $1", 1), 0.8)

    def run_main(self) -> None:
        asyncio.run(self.read_table())


class SlowReportBesideWriters(Scenario):
    """main's SELECT is slow by itself. writer's open UPDATE of the same table does not block a reader."""
    kinds, error, has_race, run_poller = "timeout", "report failed", False, poll_services
    postgres = "CREATE TABLE flows(id int PRIMARY KEY, n int); INSERT INTO flows VALUES (1, 1)"
    shell = {"main": "wait_slot 3; PGOPTIONS='-c statement_timeout=800' psql -c 'SELECT n, pg_sleep(3) FROM flows' ||\n"
                     "exit_with_error 'report failed'"}

    def run_writer(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE flows SET n = 2", 0, 10)


class KeysCommandStallsRedis(Scenario):
    """janitor's slow script stalls Redis. poller and main wait behind it."""
    kinds, error, run_poller = "timeout", "Timeout reading", poll_services

    def run_janitor(self) -> None:
        client = connect_redis()
        wait_slot(2)
        client.eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end", 1, "sessions")

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(4)
        client.zadd("due", {"edge1": 5})


class SerialDeviceBusyWithPing(Scenario):
    """tester's ping occupies the device. poller and main wait behind it."""
    kinds, error, run_poller, is_serial, delays = "timeout", "timed out", poll_services, True, {"ping": [2]}
    shell = {"tester": 'wait_slot 2; echo "ping 192.0.2.9 count 9" | nc -N 127.0.0.1 "$DEVICE_PORT"'}

    def run_main(self) -> None:
        device = Device(0.8)
        device.send_command("set terminal 0")
        wait_slot(4)
        device.send_command("set vlan 7 users")


class FirstDeviceCommandIsSlow(Scenario):
    """`show optics` is slow by itself, on a new connection."""
    kinds, error, has_race, run_poller, delays = "timeout", "timed out", False, poll_services, {"show optics": [3]}

    def run_main(self) -> None:
        wait_slot(2)
        Device(1).send_command("show optics")


class ShortTimeoutBetweenPolls(Scenario):
    """`show arp` is slow by itself, and main's wait falls between two requests of poller."""
    kinds, error, has_race, run_poller, delays = "timeout", "timed out", False, poll_services, {"show arp": [3]}

    def run_main(self) -> None:
        wait_slot(3.4)
        Device(0.3).send_command("show arp")


class SerialAPIBusyWithUpload(Scenario):
    """uploader's PUT occupies the single-threaded API, and each of main's retries times out."""
    kinds, error, run_poller, is_serial = "timeout", "no token", poll_services, True
    delays = {"PUT /images": [2.5]}
    shell = {"uploader": 'wait_slot 2; curl -s -X PUT -d 1 "$API/images/9"'}

    def run_main(self) -> None:
        wait_slot(4)
        for _ in range(3):
            try:
                call_api("GET", "/token", timeout=0.3)
                return
            except requests.Timeout:
                continue
        raise SystemExit("no token")


class DeviceLockWithOwnerName(Scenario):
    """nightly has locked the running configuration, and main's edits are refused."""
    kinds, error, run_poller = "lock_wait", "edit refused", poll_services

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] in ("lock", "unlock"):
            state["is_locked"] = words[0] == "lock"
        return "% Datastore is in use by session 12" if words[0] == "edit" and state.get("is_locked") else None

    def run_nightly(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("lock running")
        wait_slot(9)
        device.send_command("unlock running")

    def run_main(self) -> None:
        device = Device()
        for slot in (3, 4, 5):
            wait_slot(slot)
            if device.send_command("edit interfaces") == "ok":
                return
        raise SystemExit("edit refused")


class RestLeaseHeld(Scenario):
    """canary holds the lease of pod 4, so main's POSTs get 409."""
    kinds, error, run_poller = "lock_wait", "pod is leased", poll_services
    shell = {"canary": """wait_slot 0; curl -s -d '"canary"' "$API/pods/4/lease"; wait_slot 10""",
             "main": """for slot in 2 3 4 5; do wait_slot $slot; curl -sf -d '"ci"' "$API/pods/4/lease" && exit\n"""
                     "done; exit_with_error 'pod is leased'"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method != "POST":
            return None
        return (200, {}) if state.setdefault(path, body) == body else (409, {"error": "conflict"})


class RedisLockPolledWithBackoff(Scenario):
    """discovery holds the lock and waits for the API. main's attempts use a new token each."""
    kinds, error, run_poller = "lock_wait", "site is locked", poll_services
    documents, delays = {"/walk": 1}, {"GET /walk": [2.5]}

    def run_discovery(self) -> None:
        wait_slot(0)
        with connect_redis().lock("site:ams", timeout=9):
            call_api("GET", "/walk")

    def run_main(self) -> None:
        wait_slot(2)
        for attempt in range(4):
            if connect_redis().set("site:ams", os.urandom(4).hex(), nx=True, ex=9):
                return
            time.sleep(0.05 * 2 ** attempt)
        raise SystemExit("site is locked")


class RedisLockOfUnrecordedHolder(Scenario):
    """The lock key existed before the run."""
    kinds, error, has_race, run_poller = "timeout lock_wait", "Unable to acquire", False, poll_services
    redis_values = {"site:fra": "x"}

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("site:fra", blocking_timeout=0.8):
            pass


class FlockOfUnrecordedHolder(Scenario):
    """An unrecorded process holds the flock."""
    kinds, error, has_race, unrecorded = "timeout lock_wait", "locked out", False, ("admin",)
    shell = {"admin": "wait_slot 0; flock dhcp.lock sleep 2.3",
             "main": "wait_slot 3; flock -w 0.7 dhcp.lock true || exit_with_error 'locked out'"}


class HolderThreadWaitsForDevice(Scenario):
    """A thread of pusher holds the lockf while it waits for the device."""
    kinds, error, run_poller, delays = "lock_wait", "TimeoutExpired", poll_services, {"commit": [2.5]}

    def push_change(self) -> None:
        with open("edge1.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            Device().send_command("commit")

    def run_pusher(self) -> None:
        wait_slot(0)
        threading.Thread(target=self.push_change).start()

    def run_main(self) -> None:
        wait_slot(2)
        subprocess.run(["flock", "edge1.lock", "true"], timeout=1)


class TaskFinishesAfterPollingEnds(Scenario):
    """runner marks the task done only after a slow device command."""
    kinds, error, run_poller = "early_read", "task overdue", poll_services
    documents, delays = {"/tasks/3": {"state": "new"}}, {"install": [2.6]}

    def run_runner(self) -> None:
        wait_slot(0)
        call_api("PATCH", "/tasks/3", {"state": "running"})
        Device().send_command("install 9.1")
        call_api("PATCH", "/tasks/3", {"state": "done"})

    shell = {"main": """for slot in 2 3 4 5 6; do wait_slot $slot; curl -s "$API/tasks/3" | grep -q done && exit\n"""
                     "done; exit_with_error 'task overdue'"}


class NginxConnectionLimitOfTwo(Scenario):
    """left and right download through both permitted connections, so main gets 429."""
    kinds, error, run_poller = "lock_wait", "429", poll_services
    setup = "head -c 40000 /dev/zero >big.bin; echo 1 >small.bin"
    server = daemons.format_nginx_server(r"limit_conn_zone \$server_port zone=z:1m;",
                                         "limit_conn z 2; limit_conn_status 429; limit_rate 10k;")
    shell = {name: 'wait_slot 0; curl -s "127.0.0.1:$SERVER_PORT/big.bin"' for name in ("left", "right")}

    def run_main(self) -> None:
        wait_slot(3)
        requests.get(daemons.get_server_url("/small.bin")).raise_for_status()


class PromptNeverComesOverTelnet(Scenario):
    """The device asks for an enable password, and main waits for the privileged prompt."""
    kinds, error, has_race, run_poller = "timeout", "not privileged", False, poll_services

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Password:" if words == ["enable"] else None

    def run_main(self) -> None:
        wait_slot(2)
        connection, output = socket.create_connection(("127.0.0.1", int(os.environ["DEVICE_PORT"])), 0.8), b""
        connection.sendall(b"enable\n")
        try:
            while b"#" not in output:
                output += connection.recv(99)
        except OSError:
            raise SystemExit("not privileged")


class NotifyNeverSent(Scenario):
    """Nobody notifies the channel that main listens on."""
    kinds, error, has_race, run_poller, postgres = "timeout", "no change seen", False, poll_services, "SELECT 1"

    def run_main(self) -> None:
        import select
        database = connect_postgres()
        run_sql(database, "LISTEN config_changed")
        require_condition(select.select([database], [], [], 1)[0], "no change seen")
