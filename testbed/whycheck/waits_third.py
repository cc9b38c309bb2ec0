"""Waits of the third batch, written after the fixes for the second."""
import asyncio
import fcntl
import os
import pathlib
import select
import signal
import socket
import sqlite3
import subprocess
import threading
import time
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import requests  # type: ignore[import]

import daemons
from scenario import (Device, Scenario, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)
from waits_first import hold_transaction


class ThreeTransactionsInACycle(Scenario):
    """main, second and third each hold one row and wait for the next. main's lock_timeout expires first."""
    kinds, error = "deadlock", "rebalance failed"
    postgres = "CREATE TABLE trunks(id int PRIMARY KEY, load int); INSERT INTO trunks VALUES (0, 0), (1, 0), (2, 0)"

    def update_pair(self, row: int, slot: int, timeout: int = 0) -> None:
        database = connect_postgres(False)
        run_sql(database, f"SET deadlock_timeout = 9000; SET lock_timeout = {timeout}")
        run_sql(database, f"UPDATE trunks SET load = 1 WHERE id = {row}")
        wait_slot(slot)
        run_sql(database, f"UPDATE trunks SET load = 2 WHERE id = {(row + 1) % 3}")

    def run_second(self) -> None:
        self.update_pair(1, 1)

    def run_third(self) -> None:
        self.update_pair(2, 2)

    def run_main(self) -> None:
        try:
            self.update_pair(0, 3, 700)
        except psycopg2.Error:
            raise SystemExit("rebalance failed")


class LongUpdateHoldsRows(Scenario):
    """backfill's single slow UPDATE holds the row that main needs. There is no explicit transaction."""
    kinds, error = "lock_wait", "edit lost"
    mysql = "CREATE TABLE circuits(id int PRIMARY KEY, n int); INSERT INTO circuits VALUES (1, 0), (2, 0)"

    def run_backfill(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "UPDATE circuits SET n = SLEEP(1.3)")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(2)
        try:
            run_sql(database, "UPDATE circuits SET n = 7 WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("edit lost")


class SlowSelectBlocksAlter(Scenario):
    """report's running SELECT holds the table, so main's ALTER exceeds lock_timeout."""
    kinds, error = "lock_wait", "migration failed"
    postgres = "CREATE TABLE peers(asn int); INSERT INTO peers VALUES (1)"
    shell = {"report": "wait_slot 0; psql -c 'SELECT pg_sleep(2.5) FROM peers'",
             "main": "wait_slot 3; psql -v ON_ERROR_STOP=1 -c 'SET lock_timeout = 600' -c "
                     "'ALTER TABLE peers ADD note text' "
                     "2>/dev/null || exit_with_error 'migration failed'"}


class NowaitFindsRowLocked(Scenario):
    """assigner holds the row, so main's three SELECT FOR UPDATE NOWAIT fail."""
    kinds, error = "lock_wait", "no address"
    postgres = "CREATE TABLE subnets(cidr text PRIMARY KEY, next int); INSERT INTO subnets VALUES ('a', 1), ('b', 1)"

    def run_assigner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'a'", 0, 9)

    def run_neighbor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'b'", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in (2, 3, 4):
            wait_slot(slot)
            try:
                run_sql(database, "SELECT next FROM subnets WHERE cidr = 'a' FOR UPDATE NOWAIT")
                return
            except psycopg2.Error:
                continue
        raise SystemExit("no address")


class TryAdvisoryLockPolled(Scenario):
    """leader keeps its session's advisory lock, so main's pg_try_advisory_lock stays false."""
    kinds, error, postgres = "lock_wait", "not elected", "SELECT 1"

    def run_leader(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT pg_advisory_lock(hashtext('sync'))")
        wait_slot(9)

    shell = {"main": """for slot in 1 3 5; do wait_slot $slot
[[ $(psql -Atc "SELECT pg_try_advisory_lock(hashtext('sync'))") == t ]] && exit; done; exit_with_error 'not elected'"""}


class RedisLockOfCrashedWorker(Scenario):
    """The child of crasher took the lock with no expiry and was killed, so main's SETNX never succeeds."""
    kinds, error = "lock_wait", "still busy"

    def run_crasher(self) -> None:
        if not os.fork():
            connect_redis().setnx("busy:core1", 1)
            os.kill(os.getpid(), signal.SIGKILL)
        os.wait()

    shell = {"main": 'for slot in 1 2 3 4; do wait_slot $slot; [[ $(call_redis setnx '
                     'busy:core1 1) == 1 ]] && exit; done\n'
                     "exit_with_error 'still busy'"}


class TokenListEmptied(Scenario):
    """first and second hold both tokens of a semaphore that is a Redis list, so main's BLPOP expires."""
    kinds, error = "lock_wait missed_message early_read", "no session slot"
    setup = 'redis-cli -p "$REDIS_PORT" rpush slots a b'

    def run_first(self) -> None:
        client = connect_redis()
        token = client.blpop("slots")[1]
        wait_slot(9)
        client.rpush("slots", token)

    run_second = run_first

    def run_main(self) -> None:
        wait_slot(2)
        require_condition(connect_redis().blpop("slots", 1), "no session slot")


class RedisBusyError(Scenario):
    """scanner's Lua script exceeds the busy threshold, so Redis rejects main's GET with BUSY."""
    kinds, error = "lock_wait timeout", "BUSY"
    setup = 'redis-cli -p "$REDIS_PORT" config set lua-time-limit 100'

    def run_scanner(self) -> None:
        wait_slot(0)
        connect_redis().eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end", 0)

    def run_main(self) -> None:
        wait_slot(3)
        connect_redis().get("mode")


class ConsoleSaysLineBusy(Scenario):
    """The terminal server greets main with "line is busy" because operator has the line."""
    kinds, error = "lock_wait", "no console"
    files = {"line.sh": "exec 9>line; flock -n 9 || { echo '% Line is busy'; exit; }; echo 'login:'; cat\n"}
    server = 'exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" "EXEC:bash line.sh"'
    shell = {"operator": 'wait_slot 0; sleep 2 | nc -N 127.0.0.1 "$SERVER_PORT"'}

    def run_main(self) -> None:
        wait_slot(3)
        with socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as connection:
            require_condition(b"login" in connection.recv(99), "no console")


class ApiRejectsWhileJobRuns(Scenario):
    """auditor's POST /scans is in progress, so main's POST /deploys gets 409."""
    kinds, error = "lock_wait", "deploy refused"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method != "POST":
            return None
        if state.get("running"):
            return 409, {"error": "another operation is in progress"}
        state["running"] = True
        time.sleep(2)
        return 200, {}

    shell = {"auditor": 'wait_slot 0; curl -s -d 1 "$API/scans"',
             "main": 'wait_slot 3; curl -sf -d 2 "$API/deploys" || exit_with_error "deploy refused"'}


class ServiceInMaintenanceAlone(Scenario):
    """The API answers 503 to everyone. checker's earlier request is irrelevant."""
    kinds, error, has_race = "error", "api is down", False
    shell = {"checker": 'wait_slot 1; curl -s "$API/up"',
             "main": 'wait_slot 2; curl -sf --retry 1 "$API/hosts" || exit_with_error "api is down"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return 503, {"error": "maintenance"}


class NetmikoStylePollingForPrompt(Scenario):
    """The remote command stops at a question, and main polls its paramiko channel for the prompt until its deadline."""
    kinds, error, has_race = "timeout", "pattern not detected", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        channel = client.get_transport().open_session()
        channel.exec_command("printf 'Erase startup-config? [y/n] '; sleep 3")
        output = b""
        for _ in range(20):
            time.sleep(0.05)
            output += channel.recv(99) if channel.recv_ready() else b""
        require_condition(b"#" in output, "pattern not detected")


class PexpectMeetsHostKeyQuestion(Scenario):
    """ssh asks whether to trust the host key, and main's pexpect waits for a password prompt."""
    kinds, error, has_race = "timeout deadlock", "login hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        import pexpect  # type: ignore[import]
        wait_slot(0)
        options = f"-F /dev/null -o UserKnownHostsFile=/dev/null -p {os.environ['SERVER_PORT']}"
        child = pexpect.spawn(f"ssh {options} 127.0.0.1")
        require_condition(child.expect([pexpect.TIMEOUT, "password:"], 1.5), "login hung")


class StoppedHolderKeepsFlock(Scenario):
    """The child of paused holds the flock while it is stopped by SIGSTOP, so main's wait expires."""
    kinds, error = "lock_wait", "rotation skipped"
    shell = {"paused": "wait_slot 0; (flock 9; kill -STOP $BASHPID) 9>logs.lock & wait_slot 9; kill -CONT $!; wait",
             "main": "wait_slot 3; flock -w 0.7 logs.lock true || exit_with_error 'rotation skipped'"}


class TwoReadersBlockExclusiveFlock(Scenario):
    """left and right hold shared flocks, so main's polling for the exclusive one gives up."""
    kinds, error = "lock_wait", "compaction skipped"
    shell = {"left": "wait_slot 0; flock -s rrd.lock sleep 2.2", "right": "wait_slot 1; flock -s rrd.lock sleep 2"}

    def run_main(self) -> None:
        lock_file = open("rrd.lock", "w")
        for slot in range(3, 7):
            wait_slot(slot)
            try:
                return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
        raise SystemExit("compaction skipped")


class SqliteWALWriterCallsDevice(Scenario):
    """collector keeps a write transaction of a WAL database open while it waits for the device."""
    kinds, error, delays = "lock_wait", "database is locked", {"show optics": [2.3]}
    setup = "sqlite3 o.db 'PRAGMA journal_mode=WAL; CREATE TABLE optics(v)'"

    def run_collector(self) -> None:
        database = sqlite3.connect("o.db")
        wait_slot(0)
        database.execute("INSERT INTO optics VALUES (1)")
        Device().send_command("show optics")
        database.commit()

    def run_main(self) -> None:
        wait_slot(2)
        sqlite3.connect("o.db", timeout=0.7).execute("INSERT INTO optics VALUES (2)")


class NestedFlockOfOwnParent(Scenario):
    """main's helper script takes the flock that main already holds."""
    kinds, error, has_race = "deadlock", "helper failed", False
    shell = {"main": "exec 9>own.lock; flock 9; wait_slot 0; flock -w 1 own.lock true || "
                     "exit_with_error 'helper failed'"}


class PipelineStalledBySlowConsumer(Scenario):
    """timeout(1) ends main's pipeline, whose last stage waits for loader's table lock."""
    kinds, error, postgres = "lock_wait", "import timed out", "CREATE TABLE macs(n int)"
    shell = {"main": """wait_slot 2; timeout 1 bash -c 'seq 90000 | psql -c "COPY macs FROM STDIN"' """
                     "|| exit_with_error 'import timed out'"}

    def run_loader(self) -> None:
        hold_transaction(connect_postgres(False), "TRUNCATE macs", 0, 10)


class SyslogAcknowledgementNeverComes(Scenario):
    """The UDP peer reads main's three datagrams and never replies."""
    kinds, error, has_race = "timeout", "no acknowledgement", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'

    def run_main(self) -> None:
        wait_slot(0)
        sender = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(3):
            sender.sendto(b"\x04\x01\x00\x14acct-start\xff", ("127.0.0.1", int(os.environ["SERVER_PORT"])))
            if select.select([sender], [], [], 0.3)[0]:
                return
        raise SystemExit("no acknowledgement")


class TLSHandshakeUnanswered(Scenario):
    """The server accepts and never answers the ClientHello."""
    kinds, error, has_race = "timeout", "controller unreachable", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'

    def run_main(self) -> None:
        wait_slot(0)
        try:
            requests.get(f"https://127.0.0.1:{os.environ['SERVER_PORT']}/", timeout=0.7)
        except requests.RequestException:
            raise SystemExit("controller unreachable")


class CallbackArrivesTooLate(Scenario):
    """installer connects to main's listener only after main's accept has timed out, because of a slow download."""
    kinds, error, documents, delays = "early_read timeout", "never phoned home", {"/image": 1}, {"GET /image": [2]}
    shell = {"installer": 'wait_slot 0; curl -s "$API/image"; nc -z 127.0.0.1 "$SERVER_PORT" || true'}

    def run_main(self) -> None:
        listener = socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"])))
        wait_slot(1)
        listener.settimeout(1)
        try:
            listener.accept()
        except OSError:
            raise SystemExit("never phoned home")


class BlockingCallStallsEventLoop(Scenario):
    """A blocking wait for editor's row lock stalls main's event loop, so its asyncio deadline passes."""
    kinds, error = "lock_wait", "TimeoutError"
    postgres = "CREATE TABLE seen(id int PRIMARY KEY, n int); INSERT INTO seen VALUES (1, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE seen SET n = 5 WHERE id = 1", 0, 8)

    async def store_sample(self) -> None:
        run_sql(connect_postgres(), "UPDATE seen SET n = 1 WHERE id = 1")
        await asyncio.sleep(0.1)

    def run_main(self) -> None:
        wait_slot(2)
        asyncio.run(asyncio.wait_for(self.store_sample(), 0.8))


class ThreadLockHeldAcrossSlowCall(Scenario):
    """A thread of main holds a threading.Lock while it waits for the device, which backup occupies."""
    kinds, error, is_serial, delays = "lock_wait timeout", "session is taken", True, {"copy": [2.5]}

    def run_backup(self) -> None:
        wait_slot(0)
        Device().send_command("copy running-config tftp")

    def run_main(self) -> None:
        lock = threading.Lock()
        wait_slot(1)
        lock.acquire()

        def read_table() -> None:
            Device().send_command("show arp")
            lock.release()

        threading.Thread(target=read_table).start()
        require_condition(lock.acquire(timeout=0.8), "session is taken")


class HandledTimeoutThenBadInput(Scenario):
    """main handles a lock timeout behind keeper, and later fails on its own input."""
    kinds, error, has_race = "unexpected_value script_error", "ValueError", False
    files = {"mtu.txt": "jumbo"}
    shell = {"keeper": "wait_slot 0; flock cache.lock sleep 2"}

    def run_main(self) -> None:
        wait_slot(1)
        subprocess.run(["flock", "-w", "0.5", "cache.lock", "true"])
        int(pathlib.Path("mtu.txt").read_text())
