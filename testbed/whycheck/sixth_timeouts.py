"""The sixth set: timeouts in which another client takes part."""
import asyncio
import contextlib
import fcntl
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]

import daemons
from fleet import poll_until
from operations import NetworkScenario, apply_commands, connect_sqlite, get_port
from scenario import (Device, call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)


class BackgroundChildInheritsFlock(NetworkScenario):
    """launcher's background child inherits the locked descriptor and keeps the lock after launcher closes it."""
    kinds, error = "lock_wait timeout", "another deployment appears to be active"
    shell = {"launcher": "wait_slot 1; exec 9>deploy.lock; flock 9; sleep 3.2 & exec 9>&-; wait"}

    def run_main(self) -> None:
        wait_slot(5)
        with open("deploy.lock", "w") as lock_file:
            for _ in range(5):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return
                time.sleep(0.2)
        sys.exit("another deployment appears to be active")


class PrefixAdvisoryLockPolled(NetworkScenario):
    """renumber holds the advisory lock across a slow device command, so all attempts of main to acquire it fail."""
    kinds, error = "lock_wait timeout", "allocator did not become available"
    postgres, delays = "CREATE TABLE prefixes(cidr text)", {"renumber": [3]}

    def run_renumber(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "SELECT pg_advisory_lock(100100)")
        apply_commands("renumber vlan20")
        run_sql(database, "SELECT pg_advisory_unlock(100100)")

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        poll_until(lambda: run_sql(database, "SELECT pg_try_advisory_lock(100100)")[0][0], 1.2,
                   "allocator did not become available")
        run_sql(database, "INSERT INTO prefixes VALUES ('10.8.0.0/24')")


class RateLimitSpentByCrawler(NetworkScenario):
    """crawler spends the shared request quota, so main receives 429 until its retry deadline passes."""
    kinds, error = "timeout observed_write", "deadline exceeded"
    shell = {"crawler": 'wait_slot 0; for page in 1 2 3 4 5; do call_api GET "/v1/clients?page=$page"; done'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if not path.startswith("/v1/"):
            return None
        state["request_count"] = state.get("request_count", 0) + 1
        return (429, {"error": "too many requests"}) if state["request_count"] > 5 else (200, [])

    def run_main(self) -> None:
        wait_slot(6)
        poll_until(lambda: call_api("PUT", "/v1/ssids/2", {"enabled": True}).ok, 1, "deadline exceeded", 0.3)


class ExclusiveSessionOutlastsRetries(NetworkScenario):
    """compliance holds the device's exclusive configuration session while main's retries reach their deadline."""
    kinds, error = "lock_wait timeout", "could not start the change"
    shell = {"compliance": """open_device; wait_slot 1; run_cli configure exclusive; run_cli set banner motd v2
wait_slot 13; run_cli commit; run_cli exit"""}

    def run_main(self) -> None:
        device = Device()
        wait_slot(4)
        poll_until(lambda: device.send_command("configure exclusive") == "ok", 1.2, "could not start the change")
        apply_commands("load ntp server 10.0.0.5", "commit", "exit")


class TerminalLinesOccupied(NetworkScenario):
    """collector keeps both terminal lines of the device, so main's login retries until its deadline."""
    kinds, error = "lock_wait timeout", "login timed out"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        line_count = state.get("line_count", 0)
        if words[0] == "login" and line_count == 2:
            return "% all lines are busy"
        state["line_count"] = line_count + {"login": 1, "logout": -1}.get(words[0], 0)
        return None

    def run_collector(self) -> None:
        sessions = [Device(), Device()]
        for slot, command in ((1, "login collector"), (13, "logout")):
            wait_slot(slot)
            for session in sessions:
                session.send_command(command)

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(lambda: Device().send_command("login deploy") == "ok", 1, "login timed out")


class SupportBundleStallsAgent(NetworkScenario):
    """bundle's `request support` occupies the single-threaded device agent, so main's telnet read returns nothing."""
    kinds, error, is_serial, delays = "timeout lock_wait", "prompt not detected", True, {"request support": [3]}
    shell = {"bundle": "open_device; wait_slot 2; run_cli request support information"}

    def run_main(self) -> None:
        import telnetlib
        session = telnetlib.Telnet("127.0.0.1", get_port("DEVICE_PORT"))
        for slot, command in ((0, b"set vlan ge3 30\n"), (5, b"set voice ge3 31\n")):
            wait_slot(slot)
            session.write(command)
            require_condition(session.read_until(b"ok\n", 1), "prompt not detected")


class SnmpExtensionBlocksAgent(NetworkScenario):
    """optics reads a slow `extend` entry that occupies snmpd, so main's GET of the uptime gets no response."""
    kinds, error, server = "timeout lock_wait", "device marked down", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend o /bin/sleep 3\n"}
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.1.3.2.3.1.1.1.111",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 ||
exit_with_error 'device marked down'"""}


class CleanupRemovesAcknowledgement(NetworkScenario):
    """janitor deletes the acknowledgement prefix after agent wrote to it and before main begins to poll."""
    kinds, error = "observed_write overwritten_write timeout", "no acknowledgement in time"
    control_slots = {"agent": 0}
    shell = {"agent": 'wait_slot 1; etcdctl put "$PREFIX/acks/tor4" applied',
             "janitor": 'wait_slot 4; etcdctl del --prefix "$PREFIX/acks/"',
             "main": """wait_slot 7; for attempt in 1 2 3; do
[[ -n $(etcdctl get --print-value-only "$PREFIX/acks/tor4") ]] && exit; sleep 0.3; done
exit_with_error 'no acknowledgement in time'"""}


class SpoolDirectoryMutexHeld(NetworkScenario):
    """compress holds the mkdir lock of the spool for longer than the Ruby script of main retries."""
    kinds, error = "lock_wait timeout", "execution expired"
    files = {"store.rb": """require 'timeout'
begin
  Timeout.timeout(1) { begin; Dir.mkdir('spool.lck'); rescue Errno::EEXIST; sleep 0.2; retry; end }
rescue Timeout::Error => error
  abort error.message
end
File.write('core1.cfg', 'hostname core1'); Dir.rmdir('spool.lck')"""}
    shell = {"compress": "wait_slot 1; mkdir spool.lck; gzip -k store.rb; wait_slot 16; rmdir spool.lck",
             "main": "wait_slot 4; ruby store.rb"}


class IdleReaderBlocksSchemaChange(NetworkScenario):
    """dashboard ran a SELECT with autocommit off and stays idle, so main's ALTER TABLE cannot lock the metadata."""
    kinds, error = "lock_wait timeout", "schema upgrade failed"
    mysql = "CREATE TABLE sensors(id int); CREATE TABLE versions(number int)"
    shell = {"main": """wait_slot 4; query_mysql 'INSERT INTO versions VALUES (44)'
query_mysql 'SET lock_wait_timeout = 1; ALTER TABLE sensors ADD unit text' 2>>upgrade.log ||
exit_with_error 'schema upgrade failed'"""}

    def run_dashboard(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        call_api("PUT", "/widgets/sensors", run_sql(database, "SELECT count(*) FROM sensors"))
        wait_slot(14)


class DumpLocksRadiusTable(NetworkScenario):
    """dump holds LOCK TABLES READ while it uploads, so main's INSERT exceeds the client's read timeout."""
    kinds, error = "lock_wait timeout", "Lost connection"
    mysql = "CREATE TABLE nas(name text)"
    shell = {"dump": """wait_slot 1; { echo 'LOCK TABLES nas READ; SELECT * FROM nas;'; wait_slot 13
echo 'UNLOCK TABLES;'; } | mariadb "$PGDATABASE" >nas.tsv"""}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        apply_commands("set radius server 10.0.0.9")
        run_sql(database, "INSERT INTO nas VALUES ('sw9')")


class RangeLockBlocksVlanInsert(NetworkScenario):
    """planner's locking read of an empty VLAN range takes a gap lock, so main's INSERT into the range times out."""
    kinds, error = "lock_wait timeout", "reservation failed with code 1205"
    mysql = "CREATE TABLE vlans(id int PRIMARY KEY); INSERT INTO vlans VALUES (100), (300)"

    def run_planner(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "SELECT id FROM vlans WHERE id BETWEEN 200 AND 220 FOR UPDATE")
        wait_slot(13)
        database.rollback()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(4)
        try:
            for vlan_id in (400, 210):
                run_sql(database, "INSERT INTO vlans VALUES (%s)", vlan_id)
        except pymysql.OperationalError as error:
            sys.exit(f"reservation failed with code {error.args[0]}")


class IndexBuildBlocksEvents(NetworkScenario):
    """An unrecorded administrator creates an index in an open transaction, which blocks main's three INSERTs."""
    kinds, error, unrecorded = "lock_wait timeout external_write", "RetryError", ("administrator",)
    postgres = "CREATE TABLE events(message text)"
    shell = {"administrator": "wait_slot 1; { echo 'BEGIN; CREATE INDEX ON events(message);'; wait_slot 14; } | psql"}

    def run_main(self) -> None:
        import tenacity
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 400")
        wait_slot(4)
        apply_commands("set mtu ge1 9000")
        retrying = tenacity.Retrying(stop=tenacity.stop_after_attempt(3))
        try:
            retrying(run_sql, database, "INSERT INTO events VALUES ('mtu')")
        except tenacity.RetryError as error:
            sys.exit(str(error))


class ChildInsertWaitsForSite(NetworkScenario):
    """siteaudit locks the site row FOR UPDATE, so the foreign key check of main's INSERT into racks times out."""
    kinds, error = "lock_wait timeout", "onboarding exceeded its budget"
    postgres = ("CREATE TABLE sites(id int PRIMARY KEY); INSERT INTO sites VALUES (3); "
                "CREATE TABLE racks(name text, site_id int REFERENCES sites)")

    def run_siteaudit(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "SELECT * FROM sites WHERE id = 3 FOR UPDATE")
            wait_slot(13)

    def run_main(self) -> None:
        import asyncpg

        async def add_rack() -> None:
            connection = await asyncpg.connect()
            wait_slot(4)
            await connection.execute("INSERT INTO racks VALUES ($1, $2)", "A1", 3, timeout=1)
        try:
            asyncio.run(add_rack())
        except TimeoutError:
            sys.exit("onboarding exceeded its budget")


class NightlyReloadBlocksPerl(NetworkScenario):
    """reload, which is in another run, truncates and refills the table in one transaction that blocks main's query."""
    kinds, error, other_run = "lock_wait timeout", "no target list", ("reload",)
    postgres = "CREATE TABLE targets(host text); INSERT INTO targets VALUES ('pe1')"
    files = {"targets.pl": """use DBI; my $database = DBI->connect('dbi:Pg:', '', '', {PrintError => 0});
$database->do('SET statement_timeout = 900');
my $hosts = $database->selectcol_arrayref('SELECT host FROM targets') or die "no target list\\n"; print @$hosts;"""}
    shell = {"reload": """wait_slot 1; { echo 'BEGIN; TRUNCATE targets;'; wait_slot 14
echo "INSERT INTO targets VALUES ('pe1'); COMMIT;"; } | psql""", "main": "wait_slot 4; perl targets.pl"}


class LinkEndsLockedInReverse(NetworkScenario):
    """main and cabling update the two ends of a link in opposite orders, and PostgreSQL aborts main's transaction."""
    kinds, error = "deadlock", "link update failed: 40P01"
    postgres = "CREATE TABLE ports(id int PRIMARY KEY, speed int); INSERT INTO ports VALUES (1, 10), (2, 10)"

    def run_cabling(self) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "SET deadlock_timeout = '20s'")
            for slot, port_id in ((1, 2), (4, 1)):
                wait_slot(slot)
                run_sql(database, "UPDATE ports SET speed = 25 WHERE id = %s", port_id)

    def run_main(self) -> None:
        try:
            with connect_postgres(False) as database:
                for slot, port_id in ((1, 1), (6, 2)):
                    wait_slot(slot)
                    run_sql(database, "UPDATE ports SET speed = 100 WHERE id = %s", port_id)
        except psycopg2.Error as error:
            sys.exit(f"link update failed: {error.pgcode}")


class RoleConnectionsExhausted(NetworkScenario):
    """poller's threads occupy all connections of the shared role, so main's connection attempts reach the deadline."""
    kinds, error = "timeout lock_wait", "database did not come up"
    postgres = "CREATE TABLE samples(value int)"
    setup = 'psql -c "CREATE ROLE $PGDATABASE LOGIN CONNECTION LIMIT 3"'
    shell = {"main": """wait_slot 4; for attempt in 1 2 3 4; do
psql -U "$PGDATABASE" -c 'SELECT 1' 2>/dev/null && exit; sleep 0.2; done; exit_with_error 'database did not come up'"""}

    def poll_device(self, index: int) -> None:
        with contextlib.closing(psycopg2.connect(user=os.environ["PGDATABASE"])) as database:
            run_sql(database, "SELECT %s", index)
            wait_slot(14)

    def run_poller(self) -> None:
        wait_slot(1)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(self.poll_device, range(3)))


class UpsertWaitsForDiscovery(NetworkScenario):
    """discovery inserted the same MAC address and has not committed, so main's upsert waits until it is killed."""
    kinds, error = "lock_wait timeout", "registration step exited with 124"
    postgres = "CREATE TABLE endpoints(mac text PRIMARY KEY, port text)"
    shell = {"main": """wait_slot 4; timeout 1.5 psql -c "INSERT INTO endpoints VALUES ('aa:01', 'ge4')
ON CONFLICT (mac) DO UPDATE SET port = excluded.port" || exit_with_error "registration step exited with $?" """}

    def run_discovery(self) -> None:
        import psycopg
        with psycopg.connect("") as database:
            wait_slot(1)
            database.execute("INSERT INTO endpoints VALUES (%s, %s)", ("aa:01", "ge2"))
            apply_commands("scan mac-table")
            wait_slot(15)


class SemaphoreTokensAllTaken(NetworkScenario):
    """Two image copies hold both tokens of the transfer semaphore, so main's BLPOP for a token times out."""
    kinds, error = "lock_wait timeout", "transfer was not started"
    setup = 'redis-cli -p "$REDIS_PORT" rpush transfer:tokens t1 t2'
    shell = {name: """wait_slot 1; token=$(call_redis lpop transfer:tokens); open_device; run_cli copy image
wait_slot 13; call_redis rpush transfer:tokens "$token" """ for name in ("copy_north", "copy_south")}

    def run_main(self) -> None:
        wait_slot(4)
        require_condition(connect_redis().blpop("transfer:tokens", 1), "transfer was not started")
        apply_commands("copy image")


class DeviceMutexHeldByBackup(NetworkScenario):
    """backup holds the redis-py lock of the device during a slow command, beyond main's blocking timeout."""
    kinds, error, delays = "lock_wait timeout", "Unable to acquire lock", {"archive": [3]}

    def run_backup(self) -> None:
        wait_slot(1)
        with connect_redis().lock("device:agg2", timeout=30):
            apply_commands("archive running-config")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        with client.lock("device:agg1", timeout=30, blocking_timeout=1):
            apply_commands("set lag agg1 ae1")
            with client.lock("device:agg2", timeout=30, blocking_timeout=1):
                apply_commands("set lag agg2 ae1")


class EarlyExitLeaksMutex(NetworkScenario):
    """precheck exits early without deleting the lock key that it set, so main's attempts to set it all fail."""
    kinds, error = "lock_wait timeout", "gave up after 5 attempts"
    shell = {"precheck": """wait_slot 1; call_redis set deploy:mutex precheck NX EX 3600
call_api GET /pending-changes 2>/dev/null || exit 0; call_redis del deploy:mutex""",
             "main": """wait_slot 5; for attempt in {1..5}; do
[[ $(call_redis set deploy:mutex main NX EX 3600) == OK ]] && exit; sleep 0.2; done
exit_with_error 'gave up after 5 attempts'"""}


class OpenCursorBlocksSqliteCommit(NetworkScenario):
    """pinger iterates over a SQLite cursor slowly and keeps its shared lock, so main cannot commit."""
    kinds, error = "lock_wait timeout", "could not store the result"
    setup = "sqlite3 state.db 'CREATE TABLE hosts(id); INSERT INTO hosts VALUES (1), (2), (3), (4), (5)'"
    shell = {"main": """wait_slot 4
sqlite3 -cmd '.timeout 900' state.db 'DELETE FROM hosts WHERE id = 5' 2>>cron.log ||
exit_with_error 'could not store the result'"""}

    def run_pinger(self) -> None:
        wait_slot(1)
        for host_id, in connect_sqlite().execute("SELECT id FROM hosts"):
            apply_commands(f"ping host{host_id}")
            time.sleep(0.9)
