"""Waits of the fifth batch, written after the fixes for the fourth."""
import asyncio
import fcntl
import multiprocessing
import os
import socket
import subprocess
import threading
import time
from typing import Any

import psycopg2
import pymysql  # type: ignore[import]

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from waits_first import hold_transaction


class DeleteBehindSharedRowLock(Scenario):
    """verifier's SELECT LOCK IN SHARE MODE blocks main's DELETE. counter holds another row."""
    kinds, error = "lock_wait", "not retired"
    mysql = "CREATE TABLE certs(id int PRIMARY KEY, n int); INSERT INTO certs VALUES (1, 0), (2, 0)"

    def run_verifier(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT n FROM certs WHERE id = 1 LOCK IN SHARE MODE", 0, 11)

    def run_counter(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE certs SET n = 1 WHERE id = 2", 1, 11)

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        try:
            run_sql(database, "DELETE FROM certs WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("not retired")


class MySQLSelectQueuedBehindAlter(Scenario):
    """main's SELECT queues behind upgrade's ALTER, which waits for the open transaction of shell."""
    kinds, error, mysql = "lock_wait", "map is empty", "CREATE TABLE nodes(id int PRIMARY KEY)"
    shell = {"upgrade": 'wait_slot 1; mariadb "$PGDATABASE" -e "ALTER TABLE nodes ADD x int"'}

    def run_shell(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT * FROM nodes", 0, 10)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(4)
        try:
            run_sql(database, "SELECT id FROM nodes")
        except pymysql.Error:
            raise SystemExit("map is empty")


class ThirdInLineForOneRow(Scenario):
    """owner holds the row. second waits for it too, ahead of main."""
    kinds, error = "lock_wait", "counter stuck"
    postgres = "CREATE TABLE counters(name text PRIMARY KEY, n int); INSERT INTO counters VALUES ('asn', 0)"
    shell = {"second": """wait_slot 1; psql -c "UPDATE counters SET n = n + 1 WHERE name = 'asn'" """,
             "main": """wait_slot 4; PGOPTIONS='-c lock_timeout=700' psql -c "UPDATE counters """
                     """SET n = n + 2 WHERE name = 'asn'" """
                     "|| exit_with_error 'counter stuck'"}

    def run_owner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE counters SET n = 5 WHERE name = 'asn'", 0, 10)


class TransactionAdvisoryLockInThread(Scenario):
    """A thread of scheduler holds pg_advisory_xact_lock(7) while it waits for the API."""
    kinds, error, postgres = "lock_wait", "slot is taken", "SELECT 1"
    documents, delays = {"/plan": 1}, {"GET /plan": [2.3]}

    def plan_window(self) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
            call_api("GET", "/plan")

    def run_scheduler(self) -> None:
        wait_slot(0)
        threading.Thread(target=self.plan_window).start()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 700")
        wait_slot(3)
        try:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
        except psycopg2.Error:
            raise SystemExit("slot is taken")


class PostgresConnectToSilentPort(Scenario):
    """The pooler accepts and never answers, so psql's connect_timeout expires."""
    kinds, error, has_race = "timeout", "no database", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; PGCONNECT_TIMEOUT=2 psql -p "$SERVER_PORT" -c "SELECT 1" || '
                     'exit_with_error "no database"'}


class RedisWaitForAbsentReplica(Scenario):
    """No replica exists, so main's WAIT returns 0 after its timeout."""
    kinds, error, has_race = "timeout unexpected_value", "not replicated", False

    def run_main(self) -> None:
        client = connect_redis()
        client.set("policy", "v2")
        require_condition(client.wait(1, 700), "not replicated")


class SlowScriptOfOtherRunBlocksPipeline(Scenario):
    """sweeper, in another run, blocks Redis, so main's pipeline times out."""
    kinds, error, other_run = "timeout", "Timeout reading", ("sweeper",)
    shell = {"sweeper": "wait_slot 1; call_redis debug sleep 2"}

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(3)
        client.pipeline().hset("port:1", "up", 1).expire("port:1", 60).execute()


class FlockHeldInOtherRun(Scenario):
    """backup, in another run, holds the flock."""
    kinds, error, other_run = "lock_wait", "skipped", ("backup",)
    shell = {"backup": "wait_slot 0; flock tftp.lock sleep 2.3",
             "main": "wait_slot 3; flock -w 0.7 tftp.lock true || exit_with_error skipped"}


class PerlHoldsPosixLock(Scenario):
    """mrtg's Perl script holds the flock, and main's FileLock-style polling gives up."""
    kinds, error = "lock_wait", "rrd is locked"
    shell = {"mrtg": """wait_slot 0; perl -e 'open F, ">mrtg.lock"; flock F, 2; sleep 3'"""}

    def run_main(self) -> None:
        wait_slot(3)
        for _ in range(15):
            with open("mrtg.lock", "a") as lock_file:
                try:
                    return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except OSError:
                    time.sleep(0.05)
        raise SystemExit("rrd is locked")


class HardLinkLockNeverRemoved(Scenario):
    """mailer linked spool.lock and exited, so main's attempts fail."""
    kinds, error = "lock_wait", "spool is locked"
    shell = {"mailer": "wait_slot 0; touch a; ln a spool.lock",
             "main": "touch b; for slot in 2 3 4 5; do wait_slot $slot; ln b spool.lock 2>/dev/null && exit; done\n"
                     "exit_with_error 'spool is locked'"}


def hold_semaphore(semaphore: Any) -> None:
    with semaphore:
        Device().send_command("show tech")


class SemaphoreHeldByChild(Scenario):
    """main's child holds the multiprocessing lock while it waits for the device."""
    kinds, error, has_race, delays = "lock_wait timeout", "no turn", False, {"show tech": [2]}

    def run_main(self) -> None:
        semaphore = multiprocessing.Lock()
        multiprocessing.Process(target=hold_semaphore, args=(semaphore,)).start()
        time.sleep(0.4)
        require_condition(semaphore.acquire(timeout=0.7), "no turn")


class JoinBeforeDrainingQueue(Scenario):
    """main joins its child, which cannot finish writing its large result to the queue that main has not read."""
    kinds, error, has_race = "deadlock", "worker hung", False

    def run_main(self) -> None:
        results: Any = multiprocessing.Queue()
        worker = multiprocessing.Process(target=results.put, args=("x" * 300000,), daemon=True)
        worker.start()
        worker.join(1)
        require_condition(not worker.is_alive(), "worker hung")


class SSHCommandNeverEnds(Scenario):
    """The remote command prints a line and hangs, so timeout(1) ends main's ssh."""
    kinds, error, has_race = "timeout", "upgrade hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"wait_slot 0; timeout 1.5 {daemons.SSH_COMMAND} 'echo Verifying image; sleep 3' "
                     "|| exit_with_error 'upgrade hung'"}


class GitFetchFromSilentRemote(Scenario):
    """The git server accepts and never answers, so timeout(1) ends main's fetch."""
    kinds, error, has_race, setup = "timeout", "configs are stale", False, daemons.GIT_SETUP
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'cd configs; wait_slot 0; timeout 1 git fetch "git://127.0.0.1:$SERVER_PORT/c.git" '
                     '|| exit_with_error "configs are stale"'}


class RsyncDaemonConnectionLimit(Scenario):
    """mirror's slow transfer uses rsyncd's only connection, so main is rejected."""
    kinds, error = "lock_wait", "images not fetched"
    setup = ('mkdir images; head -c 300000 /dev/urandom >images/a; printf "uid=0\\nuse chroot=no\\nmax connections=1\\n'
             'lock file=$PWD/l\\n[images]\\npath=$PWD/images\\n" >rsyncd.conf')
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" '
              '"EXEC:rsync --daemon --config=rsyncd.conf,nofork"')
    shell = {"mirror": 'wait_slot 0; rsync --bwlimit=100 "rsync://127.0.0.1:$SERVER_PORT/images/a" a1',
             "main": 'wait_slot 3; rsync "rsync://127.0.0.1:$SERVER_PORT/images/a" a2 2>/dev/null '
                     '|| exit_with_error "images not fetched"'}


class GatewayTimeoutBehindExport(Scenario):
    """export occupies the single-threaded API, so nginx answers main with 504."""
    kinds, error, is_serial = "timeout lock_wait", "search failed", True
    documents, delays = {"/export": 1, "/search": 2}, {"GET /export": [2.5]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 700ms; } "
                                             "location /export { proxy_pass $API; }")
    shell = {"export": 'wait_slot 0; curl -s "http://127.0.0.1:$SERVER_PORT/export"',
             "main": 'wait_slot 3; curl -sf "http://127.0.0.1:$SERVER_PORT/search" || exit_with_error "search failed"'}


class OwnParallelRequestsSaturateDevice(Scenario):
    """The device runs one command at a time, and main's own slow command delays its second one past its timeout."""
    kinds, error, has_race, is_serial, delays = "timeout", "poll failed", False, True, {"show route": [2]}

    async def send_command(self, delay: float, command: bytes, timeout: float) -> None:
        await asyncio.sleep(delay)
        reader, writer = await asyncio.open_connection("127.0.0.1", int(os.environ["DEVICE_PORT"]))
        writer.write(command + b"\n")
        await asyncio.wait_for(reader.readline(), timeout)

    async def poll_device(self) -> None:
        await asyncio.gather(self.send_command(0, b"show route", 9), self.send_command(0.2, b"show clock", 0.7))

    def run_main(self) -> None:
        try:
            asyncio.run(self.poll_device())
        except asyncio.TimeoutError:
            raise SystemExit("poll failed")


class BarrierMissesOneMember(Scenario):
    """main polls a counter for three members. laggard arrives late, because it waits for holder's flock."""
    kinds, error = "early_read", "quorum not reached"
    shell = {"holder": "wait_slot 0; flock prep.lock sleep 2.4", "prompt": "wait_slot 1; call_redis incr ready",
             "laggard": "wait_slot 1; flock prep.lock true; call_redis incr ready",
             "main": 'call_redis incr ready; for slot in 2 3 4 5 6; do wait_slot $slot\n'
                     '[[ $(call_redis get ready) == 3 ]] && exit; done; exit_with_error "quorum not reached"'}


class RowNeverApproved(Scenario):
    """approver's UPDATE stays uncommitted while main polls the row."""
    kinds, error = "early_read", "not approved in time"
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text); INSERT INTO changes VALUES (8, 'new')"

    def run_approver(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE changes SET state = 'ok' WHERE id = 8", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in range(2, 7):
            wait_slot(slot)
            if run_sql(database, "SELECT state FROM changes WHERE id = 8")[0][0] == "ok":
                return
        raise SystemExit("not approved in time")


class TailWaitsForLogLine(Scenario):
    """daemon logs "ready" after timeout(1) has ended main's tail."""
    kinds, error, files = "early_read timeout", "daemon not ready", {"d.log": "starting\n"}
    shell = {"daemon": "wait_slot 8; echo ready >>d.log",
             "main": "wait_slot 1; timeout 1 tail -f d.log | grep -q ready || exit_with_error 'daemon not ready'"}


class SessionKilledByReaper(Scenario):
    """reaper terminates the backend of main's long query."""
    kinds, error, postgres = "error timeout", "report aborted", "SELECT 1"
    shell = {"reaper": """wait_slot 3; psql -c "SELECT pg_terminate_backend(pid) FROM """
                       """pg_stat_activity WHERE datname = """
                       """current_database() AND pid <> pg_backend_pid()" """}

    def run_main(self) -> None:
        wait_slot(0)
        try:
            run_sql(connect_postgres(), "SELECT pg_sleep(3)")
        except psycopg2.Error:
            raise SystemExit("report aborted")


class SlowLoginBesideOtherSessions(Scenario):
    """The device is slow to answer main's first command. It serves left and right at the same time without trouble."""
    kinds, error, has_race, delays = "timeout", "no inventory", False, {"show inventory": [3]}

    def run_left(self) -> None:
        device = Device()
        for slot in (0, 4, 8):
            wait_slot(slot)
            device.send_command("set poll 1")

    run_right = run_left

    def run_main(self) -> None:
        wait_slot(2)
        try:
            Device(1).send_command("show inventory")
        except OSError:
            raise SystemExit("no inventory")


class LockOnOtherKeyIsIrrelevant(Scenario):
    """main's POST /render is slow by itself. editor's Redis lock and flock are on other things."""
    kinds, error = "timeout", "Read timed out"
    has_race, documents, delays = False, {"/render": []}, {"POST /render": [3]}

    def run_editor(self) -> None:
        with connect_redis().lock("render"), open("render.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(2)
        call_api("POST", "/render", {"site": 1}, timeout=0.8)


class UnixSocketPathStillBound(Scenario):
    """old still has the Unix socket, so main's bind fails."""
    kinds, error = "write_conflict lock_wait", "control socket"

    def run_old(self) -> None:
        with socket.create_server("control.sock", family=socket.AF_UNIX):
            wait_slot(6)

    def run_main(self) -> None:
        wait_slot(2)
        try:
            socket.create_server("control.sock", family=socket.AF_UNIX)
        except OSError:
            raise SystemExit("control socket")


class XargsWorkerStuckOnLock(Scenario):
    """One of the parallel jobs of main's xargs waits for keeper's flock until subprocess.run times out."""
    kinds, error = "lock_wait", "TimeoutExpired"
    shell = {"keeper": "wait_slot 0; flock b.lock sleep 2.5"}

    def run_main(self) -> None:
        wait_slot(2)
        subprocess.run("printf 'a\\nb\\nc\\n' | xargs -P3 -I@ flock @.lock true", shell=True, timeout=1)
