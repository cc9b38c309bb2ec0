"""Waits of the second batch, written after the fixes for the first."""
import fcntl
import multiprocessing
import os
import socket
import sqlite3
import subprocess
import threading
import time

import psycopg2
import pymysql  # type: ignore[import]
import redis  # type: ignore[import]
import requests  # type: ignore[import]
import sqlalchemy

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from waits_first import hold_transaction


class RowMatchedByOtherColumn(Scenario):
    """renamer locks host web1 by name, and main waits for it by id. other has a different table open."""
    kinds, error = "lock_wait", "not drained"
    postgres = ("CREATE TABLE hosts(id int PRIMARY KEY, name text, state text); CREATE TABLE audit(line text);"
                "INSERT INTO hosts VALUES (1, 'web1', 'up'), (2, 'web2', 'up')")
    shell = {"main": """wait_slot 3; timeout 1 psql -c "UPDATE hosts SET state = 'drained' WHERE id = 1" """
                     "|| exit_with_error 'not drained'"}

    def run_renamer(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE hosts SET state = 'x' WHERE name = 'web1'", 0, 10)

    def run_other(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO audit VALUES ('1')", 1, 12)


class TriggerUpdatesLockedCounter(Scenario):
    """The trigger of main's INSERT updates the row of `totals` that reporter has locked."""
    kinds, error = "lock_wait", "event dropped"
    mysql = ("CREATE TABLE events(kind char(9)); CREATE TABLE totals(id int PRIMARY KEY, n "
             "int); INSERT INTO totals VALUES (1, 0);"
             "CREATE TRIGGER count_event AFTER INSERT ON events FOR EACH ROW UPDATE totals SET n = n + 1")

    def run_reporter(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT n FROM totals WHERE id = 1 FOR UPDATE", 0, 11)

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SET innodb_lock_wait_timeout = 1")
        wait_slot(2)
        try:
            run_sql(database, "INSERT INTO events VALUES ('flap')")
        except pymysql.Error:
            raise SystemExit("event dropped")


class ViewOverLockedTable(Scenario):
    """loader has LOCK TABLE on `routes`, and main's SELECT from a view over it times out."""
    kinds, error = "lock_wait", "lookup failed"
    postgres = "CREATE TABLE routes(p text); CREATE VIEW active AS SELECT * FROM routes"

    def run_loader(self) -> None:
        hold_transaction(connect_postgres(False), "LOCK TABLE routes", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 600")
        wait_slot(2)
        try:
            run_sql(database, "SELECT * FROM active")
        except psycopg2.Error:
            raise SystemExit("lookup failed")


class DropDatabaseWithOpenSession(Scenario):
    """viewer's idle session in the database makes main's DROP DATABASE wait until its timeout."""
    kinds, error, postgres = "lock_wait", "teardown failed", "SELECT 1"
    shell = {"main": """wait_slot 2; PGOPTIONS='-c statement_timeout=800' psql -d postgres -c """
                     """"DROP DATABASE $PGDATABASE" """
                     "|| exit_with_error 'teardown failed'"}

    def run_viewer(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT 1")
        wait_slot(9)


class SecondConnectionOfSameScript(Scenario):
    """main's second connection waits for the row that its first has updated and not committed."""
    kinds, error, has_race = "deadlock lock_wait", "audit failed", False
    postgres = "CREATE TABLE vlans(id int PRIMARY KEY, name text); INSERT INTO vlans VALUES (5, 'a')"

    def run_main(self) -> None:
        first, second = connect_postgres(False), connect_postgres()
        run_sql(second, "SET lock_timeout = 700")
        run_sql(first, "UPDATE vlans SET name = 'b' WHERE id = 5")
        try:
            run_sql(second, "UPDATE vlans SET name = 'c' WHERE id = 5")
        except psycopg2.Error:
            raise SystemExit("audit failed")


class PoolLeakedByOwnLoop(Scenario):
    """main never returns its pooled connections, so its third checkout times out."""
    kinds, error, has_race, postgres = "lock_wait timeout deadlock", "QueuePool limit", False, "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=2, max_overflow=0, pool_timeout=0.6)
        connections = []
        for _ in range(3):
            connections.append(engine.connect())
            connections[-1].execute("SELECT now()")


class BlockingPopHoldsRedisPool(Scenario):
    """A thread's BLPOP occupies the only connection of main's BlockingConnectionPool."""
    kinds, error, has_race = "lock_wait timeout", "No connection available", False

    def run_main(self) -> None:
        client = redis.Redis(connection_pool=redis.BlockingConnectionPool(
            max_connections=1, timeout=0.6, host="127.0.0.1", port=int(os.environ["REDIS_PORT"])))
        wait_slot(0)
        threading.Thread(target=client.blpop, args=("commands", 2)).start()
        time.sleep(0.2)
        client.get("mode")


class SqliteReaderBlocksCommit(Scenario):
    """browser's open cursor keeps a shared lock, so main's commit fails."""
    kinds, error = "lock_wait", "could not store"
    setup = "sqlite3 macs.db 'CREATE TABLE macs(a); INSERT INTO macs VALUES (1), (2), (3)'"
    shell = {"main": "wait_slot 2; sqlite3 -cmd '.timeout 600' macs.db 'INSERT INTO macs VALUES (4)' 2>/dev/null "
                     "|| exit_with_error 'could not store'"}

    def run_browser(self) -> None:
        cursor = sqlite3.connect("macs.db").execute("SELECT * FROM macs")
        cursor.fetchone()
        wait_slot(8)


class CronOverlapSkipsRun(Scenario):
    """previous still holds the flock because its curl is slow, so main's flock -n fails."""
    kinds, error, documents, delays = "lock_wait", "already running", {"/sync": 1}, {"GET /sync": [2]}
    shell = {"previous": 'wait_slot 0; flock -n cron.lock curl -s "$API/sync"',
             "main": "wait_slot 3; flock -n cron.lock true || exit_with_error 'already running'"}


class SymlinkLockHeld(Scenario):
    """deployer holds a lock that is a symbolic link, so main's attempts fail."""
    kinds, error = "lock_wait", "cannot deploy"
    shell = {"deployer": "wait_slot 0; ln -s $$ deploying; wait_slot 9; rm deploying",
             "main": "for slot in 2 3 4 5; do wait_slot $slot; ln -s $$ deploying 2>/dev/null && exit; done\n"
                     "exit_with_error 'cannot deploy'"}


class StatusStaysUpgrading(Scenario):
    """upgrader sets the status to upgrading and waits for the device, so main's polling for idle gives up."""
    kinds, error, documents, delays = "lock_wait early_read", "never idle", {"/status": ["idle"]}, {"install": [3]}

    def run_upgrader(self) -> None:
        wait_slot(0)
        call_api("PUT", "/status", ["upgrading"])
        Device().send_command("install image 9.4")
        call_api("PUT", "/status", ["idle"])

    def run_main(self) -> None:
        for slot in range(2, 8):
            wait_slot(slot)
            if call_api("GET", "/status").json() == ["idle"]:
                return
        raise SystemExit("never idle")


class SubscriberWaitsForSlowPublisher(Scenario):
    """checker publishes only after its slow query, and main's get_message has expired by then."""
    kinds, error, postgres = "early_read timeout", "no verdict", "SELECT 1"

    def run_checker(self) -> None:
        wait_slot(0)
        run_sql(connect_postgres(), "SELECT pg_sleep(2.2)")
        connect_redis().publish("verdicts", "ok")

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        subscription.subscribe("verdicts")
        subscription.get_message(timeout=1)
        wait_slot(1)
        require_condition(subscription.get_message(timeout=1), "no verdict")


class WorkerTookJobAndHung(Scenario):
    """worker pops main's job, hangs on the device, and never pushes the result."""
    kinds, error, delays = "timeout early_read", "job lost", {"clear": [4]}

    def run_worker(self) -> None:
        connect_redis().blpop("jobs", 9)
        try:
            Device(2).send_command("clear counters")
        except OSError:
            print("skipped")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.rpush("jobs", "clear-77")
        require_condition(client.blpop("results:77", 1), "job lost")


class ProxyHasOneBackendSlot(Scenario):
    """nginx permits one upstream connection, which export uses, so main gets 502."""
    kinds, error = "lock_wait timeout", "gateway refused"
    documents, delays = {"/export": 1, "/hosts": 2}, {"GET /export": [2]}
    server = daemons.format_nginx_server("upstream api { server ${API#http://} max_conns=1; }",
                                         "location / { proxy_pass http://api; }")
    shell = {"export": 'wait_slot 0; curl -s "http://127.0.0.1:$SERVER_PORT/export"'}

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(requests.get(daemons.get_server_url("/hosts")).ok, "gateway refused")


class SSHDropsExcessStartups(Scenario):
    """scanner's unauthenticated connection uses sshd's MaxStartups, so sshd drops main's."""
    kinds, error = "lock_wait", "cannot log in"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 1"'
    shell = {"main": f"wait_slot 3; {daemons.SSH_COMMAND} true 2>/dev/null || exit_with_error 'cannot log in'"}

    def run_scanner(self) -> None:
        wait_slot(0)
        with socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as connection:
            connection.recv(99)
            wait_slot(8)


class SlowEndpointBesideIdleSession(Scenario):
    """GET /report is slow by itself. dashboard's idle keep-alive connection is irrelevant."""
    kinds, error, has_race = "timeout", "no report", False
    documents, delays = {"/report": 1, "/health": 1}, {"GET /report": [3]}

    def run_dashboard(self) -> None:
        session = requests.Session()
        session.get(os.environ["API"] + "/health")
        wait_slot(9)

    shell = {"main": 'wait_slot 2; wget -q -t 1 -T 1 -O- "$API/report" || exit_with_error "no report"'}


class TwoIndependentSlowRequests(Scenario):
    """The API is concurrent, and GET /audit is slow by itself. crawler's slow request and probe are irrelevant."""
    kinds, error, has_race = "timeout", "audit missing", False
    documents, delays = {"/audit": 1, "/crawl": 1, "/up": 1}, {"GET /audit": [3], "GET /crawl": [3]}
    shell = {"crawler": 'wait_slot 0; curl -s "$API/crawl"', "probe": 'wait_slot 1; curl -s "$API/up"',
             "main": 'wait_slot 3; curl -s -m 1 "$API/audit" || exit_with_error "audit missing"'}


class SlowUpdateBesideOpenReader(Scenario):
    """main's UPDATE is slow by itself. reader's open transaction only read the table."""
    kinds, error, has_race = "timeout", "too slow", False
    postgres = "CREATE TABLE links(id int PRIMARY KEY, cost int); INSERT INTO links VALUES (1, 1)"

    def run_reader(self) -> None:
        hold_transaction(connect_postgres(False), "SELECT * FROM links WHERE id = 1", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 700")
        wait_slot(2)
        try:
            run_sql(database, "UPDATE links SET cost = (SELECT 2 FROM pg_sleep(3)) WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("too slow")


class PeerStopsReading(Scenario):
    """The collector accepts and does not read, so main's sendall times out."""
    kinds, error, has_race = "timeout unknown_outcome", "upload stalled", False
    server = ('exec python3 -c "import socket, time; s = socket.create_server((\'127.0.0.1\', $SERVER_PORT))\n'
              's.setsockopt(1, socket.SO_RCVBUF, 4096); c = s.accept(); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        connection = socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.7)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        try:
            connection.sendall(b"flow record\n" * 40000)
        except OSError:
            raise SystemExit("upload stalled")


class ChildAsksOnStandardInput(Scenario):
    """main's child waits for an answer on a pipe that main keeps open, so main's wait times out."""
    kinds, error, has_race = "deadlock timeout", "cleanup hung", False
    files = {"old.cfg": ""}

    def run_main(self) -> None:
        child = subprocess.Popen(["rm", "-i", "old.cfg"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            child.wait(1)
        except subprocess.TimeoutExpired:
            child.kill()
            raise SystemExit("cleanup hung")


def read_inventory(_: int) -> str:
    return Device().send_command("show inventory")


class PoolWorkerWaitsForBusyDevice(Scenario):
    """tracer occupies the device, main's pool worker waits for it, and main's get() times out."""
    kinds, error, is_serial, delays = "timeout", "TimeoutError", True, {"traceroute": [3]}

    def run_tracer(self) -> None:
        wait_slot(0)
        Device().send_command("traceroute 192.0.2.1")

    def run_main(self) -> None:
        with multiprocessing.Pool(2) as pool:
            wait_slot(2)
            pool.apply_async(read_inventory, (1,)).get(1)


class PerlAlarmDuringRedisScript(Scenario):
    """sorter's slow command blocks Redis, and the alarm of main's Perl client fires."""
    kinds, error = "timeout", "cache stalled"
    files = {"get.pl": 'use IO::Socket::INET; $SIG{ALRM} = sub { die "cache stalled\\n" };\n'
                       'my $s = IO::Socket::INET->new("127.0.0.1:$ENV{REDIS_PORT}"); alarm 1; '
                       'print $s "GET mode\\r\\n"; <$s>;'}
    shell = {"sorter": "wait_slot 1; call_redis debug sleep 2.5", "main": "wait_slot 3; perl get.pl"}


class IdleTransactionKilledDuringFlock(Scenario):
    """main waits for packer's flock inside a transaction, and the server ends that idle session."""
    kinds, error, postgres = "lock_wait", "import aborted", "CREATE TABLE imports(name text)"
    shell = {"packer": "wait_slot 0; flock spool.lock sleep 2"}

    def run_main(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SET idle_in_transaction_session_timeout = 700")
        database.commit()
        wait_slot(2)
        run_sql(database, "INSERT INTO imports VALUES ('a')")
        with open("spool.lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            database.commit()
        except psycopg2.Error:
            raise SystemExit("import aborted")


class ServerStartsAfterItsMigration(Scenario):
    """api listens only after it has waited for dba's table lock, and main's connection attempts end before that."""
    kinds, error, postgres = "early_read", "api never came up", "CREATE TABLE schema_version(v int)"
    shell = {"main": 'for slot in 2 3 4 5; do wait_slot $slot; nc -z 127.0.0.1 "$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'api never came up'"}

    def run_dba(self) -> None:
        hold_transaction(connect_postgres(False), "LOCK TABLE schema_version", 0, 8)

    def run_api(self) -> None:
        wait_slot(1)
        run_sql(connect_postgres(), "SELECT v FROM schema_version")
        socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))).close()


class NodeFetchAbortedByBusyAPI(Scenario):
    """reindexer occupies the single-threaded API, and main's node client aborts its request."""
    kinds, error, is_serial = "timeout", "lookup aborted", True
    documents, delays = {"/reindex": [], "/sites": []}, {"POST /reindex": [3.5]}
    files = {"get.js": "require('http').get(process.env.API + '/sites', {timeout: 800}).on('timeout', () => {\n"
                       "console.error('lookup aborted'); process.exit(1)})"}
    shell = {"reindexer": 'wait_slot 0; curl -s -d 1 "$API/reindex"', "main": "wait_slot 2; node get.js"}
