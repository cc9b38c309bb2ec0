"""Waits of the fourth batch, written after the fixes for the third."""
import concurrent.futures
import fcntl
import os
import socket
import subprocess
import telnetlib
import time
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import requests  # type: ignore[import]
import tenacity

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from waits_first import hold_transaction


class UpsertWaitsForUncommittedInsert(Scenario):
    """importer's uncommitted row has the key of main's INSERT ON CONFLICT. tagger inserts another key."""
    kinds, error, postgres = "lock_wait", "sync failed", "CREATE TABLE leases(ip text PRIMARY KEY, mac text)"

    def run_importer(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.4', 'aa')", 0, 9)

    def run_tagger(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.5', 'bb')", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        run_sql(database, "SET statement_timeout = 700")
        try:
            run_sql(database, "INSERT INTO leases VALUES ('10.0.0.4', 'cc') ON CONFLICT (ip) DO UPDATE SET mac = 'cc'")
        except psycopg2.Error:
            raise SystemExit("sync failed")


class VacuumFullBehindCursor(Scenario):
    """exporter's open cursor holds the table, so main's VACUUM FULL times out."""
    kinds, error, postgres = "lock_wait", "not compacted", "CREATE TABLE syslog AS SELECT generate_series(1, 9) AS n"
    shell = {"main": "wait_slot 3; timeout 1 psql -c 'VACUUM FULL syslog' || exit_with_error 'not compacted'"}

    def run_exporter(self) -> None:
        cursor = connect_postgres(False).cursor("export")
        cursor.execute("SELECT n FROM syslog")
        cursor.fetchone()
        wait_slot(10)


class MySQLChildInsertBehindParentUpdate(Scenario):
    """mover's open UPDATE of site 3 blocks the foreign key check of main's INSERT."""
    kinds, error = "lock_wait", "rack not added"
    mysql = ("CREATE TABLE sites(id int PRIMARY KEY, name text); INSERT INTO sites VALUES (3, 'a');"
             "CREATE TABLE racks(site int, name text, FOREIGN KEY (site) REFERENCES sites(id))")
    shell = {"main": """wait_slot 2; timeout 1 mariadb "$PGDATABASE" -e "INSERT INTO racks VALUES (3, 'r1')" """
                     "|| exit_with_error 'rack not added'"}

    def run_mover(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE sites SET name = 'b' WHERE id = 3", 0, 10)


class MySQLReadBehindWriteLock(Scenario):
    """restore has LOCK TABLES WRITE while it waits for a slow download, so main's SELECT times out."""
    kinds, error, mysql = "lock_wait", "no users", "CREATE TABLE radcheck(name text)"
    documents, delays = {"/dump": 1}, {"GET /dump": [2.3]}

    def run_restore(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "LOCK TABLES radcheck WRITE")
        call_api("GET", "/dump")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(2)
        try:
            run_sql(database, "SELECT name FROM radcheck")
        except pymysql.Error:
            raise SystemExit("no users")


class RedisPausedForAllClients(Scenario):
    """switchover's CLIENT PAUSE ALL delays main's GET. poller is delayed too."""
    kinds, error = "lock_wait timeout", "no primary"
    shell = {"switchover": "wait_slot 0; call_redis client pause 2200 all", "poller": "wait_slot 1; call_redis dbsize",
             "main": 'wait_slot 3; timeout 0.8 redis-cli -p "$REDIS_PORT" get primary || exit_with_error "no primary"'}


class StreamEntryAddedLate(Scenario):
    """parser adds to the stream after main's XREAD BLOCK has expired."""
    kinds, error = "early_read timeout", "no traps"
    shell = {"parser": "wait_slot 8; call_redis xadd traps '*' oid 1"}

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().xread({"traps": "$"}, block=900), "no traps")


class EtcdWatchEndsBeforePut(Scenario):
    """controller writes the key after timeout(1) has ended main's watch."""
    kinds, error = "early_read timeout", "no assignment"
    shell = {"controller": 'wait_slot 10; etcdctl put "$PREFIX/role" spine',
             "main": 'wait_slot 1; [[ $(timeout 1.2 etcdctl watch "$PREFIX/role") ]] || '
                     'exit_with_error "no assignment"'}


class SingleWorkerProxyQueue(Scenario):
    """Both workers of the API are busy with the requests of east and west, so main's request waits."""
    kinds, error = "timeout lock_wait", "netbox is slow"
    documents, delays = {"/east": 1, "/west": 1, "/prefixes": 1}, {"GET /east": [3], "GET /west": [3]}
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork,max-children=2" "TCP:${API#http://}"')
    shell = {"east": 'wait_slot 0; curl -s "127.0.0.1:$SERVER_PORT/east"',
             "west": 'wait_slot 1; curl -s "127.0.0.1:$SERVER_PORT/west"'}

    def run_main(self) -> None:
        wait_slot(3)
        try:
            requests.get(daemons.get_server_url("/prefixes"), timeout=1)
        except requests.Timeout:
            raise SystemExit("netbox is slow")


class AllVtyLinesTaken(Scenario):
    """The device has two lines, which the sessions of noc and rancid hold, so it closes main's at once."""
    kinds, error = "lock_wait", "cannot open a session"
    files = {"vty.sh": "for n in 1 2; do exec 9>vty$n; flock -n 9 && { echo 'Username:'; exec cat; }; done\n"}
    server = 'exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" "EXEC:bash vty.sh"'

    def open_session(self) -> Any:
        session = telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"]))
        session.read_until(b"Username:", 2)
        return session

    def run_noc(self) -> None:
        wait_slot(0)
        with self.open_session():
            wait_slot(8)

    run_rancid = run_noc

    def run_main(self) -> None:
        wait_slot(3)
        try:
            self.open_session()
        except EOFError:
            raise SystemExit("cannot open a session")


class CommitBlockedByOtherCommit(Scenario):
    """ansible's commit is running, so the device rejects each of main's commits."""
    kinds, error = "lock_wait", "RetryError"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if state.get("committing"):
            return "error: another commit is in progress"
        state["committing"] = True
        time.sleep(2.4)
        return "commit complete"

    def run_ansible(self) -> None:
        wait_slot(0)
        Device().send_command("commit comment nightly")

    def run_main(self) -> None:
        device = Device()
        wait_slot(2)
        tenacity.Retrying(stop=tenacity.stop_after_attempt(4), wait=tenacity.wait_fixed(0.2),
                          retry=tenacity.retry_if_result(lambda reply: "error" in reply))(device.send_command, "commit")


class NoclobberLockHeldDuringRsync(Scenario):
    """mirror created sync.lck with noclobber and waits for the API, so main's attempts fail."""
    kinds, error, documents, delays = "lock_wait", "mirror is locked", {"/list": 1}, {"GET /list": [2.3]}
    shell = {"mirror": 'wait_slot 0; (set -C; : >sync.lck); curl -s "$API/list"; rm sync.lck',
             "main": "for slot in 2 3 4 5; do wait_slot $slot; (set -C; : >sync.lck) 2>/dev/null && exit; done\n"
                     "exit_with_error 'mirror is locked'"}


class RubyTimeoutOnFlock(Scenario):
    """oxidized holds the flock, and Timeout.timeout ends the wait of main's Ruby script."""
    kinds, error = "lock_wait", "execution expired"
    files = {"take.rb": 'require "timeout"; Timeout.timeout(0.8) { File.open("repo.lock", "w").flock(File::LOCK_EX) }'}
    shell = {"oxidized": "wait_slot 0; flock repo.lock sleep 3", "main": "wait_slot 2; ruby take.rb"}


class UnixSocketServerIsStuck(Scenario):
    """The recorded agent has accepted main's connection, and waits for holder's flock instead of answering."""
    kinds, error = "lock_wait timeout", "agent is silent"
    shell = {"holder": "wait_slot 0; flock state.lock sleep 2.2"}

    def run_agent(self) -> None:
        with socket.create_server("agent.sock", family=socket.AF_UNIX) as listener, listener.accept()[0] as connection:
            connection.recv(99)
            fcntl.flock(open("state.lock", "w"), fcntl.LOCK_EX)

    def run_main(self) -> None:
        wait_slot(2)
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(0.8)
        connection.connect("agent.sock")
        connection.sendall(b"status\n")
        try:
            connection.recv(99)
        except OSError:
            raise SystemExit("agent is silent")


class BashReadTimesOutOnDevice(Scenario):
    """The device never answers `test cable`, and bash's read -t expires."""
    kinds, error, has_race, delays = "timeout", "no result", False, {"test": [3]}
    shell = {"main": 'wait_slot 0; exec 7<>"/dev/tcp/127.0.0.1/$DEVICE_PORT"; echo "test cable ge1" >&7\n'
                     'read -rt 1 reply <&7 || exit_with_error "no result"',
             "other": 'wait_slot 2; echo "set a 1" | nc -N 127.0.0.1 "$DEVICE_PORT"'}


class DigGetsNoAnswer(Scenario):
    """The resolver drops main's queries."""
    kinds, error, has_race = "timeout", "name not resolved", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; dig +time=1 +tries=1 -p "$SERVER_PORT" @127.0.0.1 core.lab.test '
                     '|| exit_with_error "name not resolved"'}


class ChildComputesTooLong(Scenario):
    """main's child computes for longer than main's timeout."""
    kinds, error, has_race = "timeout killed", "TimeoutExpired", False

    def run_main(self) -> None:
        subprocess.run(["awk", "BEGIN { while (1) n++ }"], timeout=0.8)


class ExecutorTaskWaitsForItsOwnPool(Scenario):
    """The only worker of main's executor waits for a task that it has queued behind itself."""
    kinds, error, has_race = "deadlock timeout", "render stuck", False

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(1)
        if concurrent.futures.wait([executor.submit(lambda: executor.submit(int).result())], 0.8).not_done:
            os.write(2, b"render stuck\n")
            os._exit(1)


class TokenExpiresWhilePollingLock(Scenario):
    """main's token expires while it polls the Redis lock that batch holds."""
    kinds, error = "lock_wait", "change not authorized"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["expiry"] = time.monotonic() + 1
            return 200, {"token": "t1"}
        return (401, {"error": "token expired"}) if path == "/acl" and time.monotonic() > state["expiry"] else None

    def run_batch(self) -> None:
        with connect_redis().lock("acl", timeout=20):
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(1)
        call_api("POST", "/login", {})
        with connect_redis().lock("acl", timeout=20):
            require_condition(call_api("PUT", "/acl", [1]).ok, "change not authorized")


class ReleasedLockIsNoCause(Scenario):
    """early released the row before main's statement, which is slow by itself."""
    kinds, error, has_race = "timeout", "rollup failed", False
    mysql = "CREATE TABLE rollups(id int PRIMARY KEY, n int); INSERT INTO rollups VALUES (1, 0)"

    def run_early(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE rollups SET n = 1 WHERE id = 1", 0, 1)
        wait_slot(8)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(3)
        try:
            run_sql(database, "UPDATE rollups SET n = SLEEP(2) WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("rollup failed")


class RefusedWhileServerIsGone(Scenario):
    """The recorded relay has exited, so main's connection attempts are refused."""
    kinds, error = "error timeout", "relay unreachable"
    shell = {"relay": 'wait_slot 0; timeout 0.3 nc -l 127.0.0.1 "$SERVER_PORT" || true',
             "main": 'for slot in 3 4 5; do wait_slot $slot; curl -s "127.0.0.1:$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'relay unreachable'"}
