"""The fifth set: timeouts that another client causes."""
import contextlib
import fcntl
import os
import pathlib
import socket
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]

import daemons
from fleet import FleetScenario, get_json, open_orm_session, poll_until
from scenario import (Device, call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)


class SqliteWriterHoldsDuringPoll(FleetScenario):
    """scanner keeps a write transaction open while it polls slow devices, so main's peewee insert times out."""
    kinds, error, delays = "lock_wait", "could not store the result", {"walk": [1, 1, 1]}
    setup = "sqlite3 nms.db 'PRAGMA journal_mode = WAL; CREATE TABLE macs(port); CREATE TABLE events(text)'"

    def run_scanner(self) -> None:
        device = Device()
        wait_slot(0)
        with sqlite3.connect("nms.db") as database:
            database.execute("DELETE FROM macs")
            for index in range(3):
                database.execute("INSERT INTO macs VALUES (?)", (device.send_command(f"walk fdb {index}"),))

    def run_main(self) -> None:
        import peewee
        events = peewee.Table("events", ("text",)).bind(peewee.SqliteDatabase("nms.db", timeout=0.8))
        wait_slot(4)
        try:
            events.insert(text="link down").execute()
        except peewee.OperationalError:
            raise SystemExit("could not store the result")


class RedisStatusOverwritten(FleetScenario):
    """dispatcher writes `queued` after the worker already wrote `done`, so main polls for `done` until its deadline."""
    kinds, error = "overwritten_write lost_update", "task is still not finished"
    control_slots = {"dispatcher": 0, "worker": 7, "main": 4}
    shell = {"worker": """wait_slot 1; task=$(call_redis blpop tasks 10 | tail -1); open_device
send_command clear counters; call_redis hset "task:$task" state done"""}

    def run_dispatcher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.rpush("tasks", 55)
        call_api("PUT", "/audit/55", {"user": "noc"})
        wait_slot(4)
        client.hset("task:55", mapping={"state": "queued", "user": "noc"})

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(6)
        poll_until(lambda: client.hget("task:55", "state") == "done", 1.2, "task is still not finished")


class PgAdvisoryLockPolled(FleetScenario):
    """nightly, in another run, holds the advisory lock during its slow sync, so main's tries all return false."""
    kinds, error, other_run = "lock_wait", "allocation timed out", ("nightly",)
    postgres, delays = "CREATE TABLE pools(id int, next_host int); INSERT INTO pools VALUES (1, 9)", {"GET /dhcp": [3]}

    def run_nightly(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        run_sql(database, "SELECT pg_advisory_lock(%s)", 100200)
        call_api("GET", "/dhcp/leases")
        run_sql(database, "SELECT pg_advisory_unlock(%s)", 100200)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        poll_until(lambda: run_sql(database, "SELECT pg_try_advisory_lock(%s)", 100200)[0][0], 1,
                   "allocation timed out")
        run_sql(database, "UPDATE pools SET next_host = next_host + 1")


class PgLockChain(FleetScenario):
    """main waits for a row that mover locked, and mover itself waits for a row in billing's long transaction."""
    kinds, error = "lock_wait", "step exceeded its time limit"
    postgres = ("CREATE TABLE ports(id int PRIMARY KEY, tenant int, mtu int); INSERT INTO ports VALUES (4, 1, 1500);"
                "CREATE TABLE tenants(id int PRIMARY KEY, port_count int, due int); INSERT INTO tenants VALUES (2, 0)")
    shell = {"mover": "wait_slot 2; query_postgres 'UPDATE ports SET tenant = 2 WHERE id = 4; "
                      "UPDATE tenants SET port_count = port_count + 1 WHERE id = 2'"}

    def run_billing(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(0)
            run_sql(database, "UPDATE tenants SET due = 30 WHERE id = 2")
            wait_slot(14)

    def run_main(self) -> None:
        wait_slot(5)
        try:
            subprocess.run(["psql", "-c", "UPDATE ports SET mtu = 9000 WHERE id = 4"], timeout=1.2, check=True)
        except subprocess.TimeoutExpired:
            raise SystemExit("step exceeded its time limit")


class MariaBackupReadLock(FleetScenario):
    """backup's mariadb-dump holds READ locks while its output pipe is full, so main's INSERT times out."""
    kinds, error = "lock_wait", "Lost connection"
    mysql = ("CREATE TABLE leases(id int, mac text); INSERT INTO leases SELECT seq, md5(seq) FROM seq_1_to_9000;"
             "CREATE TABLE reservations(mac text)")
    shell = {"backup": 'wait_slot 0; mariadb-dump -h 127.0.0.1 -P "$MYSQL_TCP_PORT" "$PGDATABASE" |\n'
                       '{ wait_slot 14; gzip >backup.sql.gz; }'}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(5)
        if not run_sql(database, "SELECT 1 FROM reservations WHERE mac = %s", "02:00:00:00:00:07"):
            run_sql(database, "INSERT INTO reservations VALUES (%s)", "02:00:00:00:00:07")


class SqliteShellImport(FleetScenario):
    """loader's sqlite3 holds an exclusive transaction while its input arrives, so main's query times out."""
    kinds, error = "lock_wait", "vendor lookup failed"
    setup = "sqlite3 oui.db \"CREATE TABLE oui(prefix, vendor); INSERT INTO oui VALUES ('02', 'local')\""
    shell = {"loader": """wait_slot 0; { echo 'BEGIN EXCLUSIVE;'; for n in 4 8 12; do wait_slot $n
echo "INSERT INTO oui VALUES ('$n', 'vendor');"; done; echo 'COMMIT;'; } | sqlite3 oui.db""",
             "main": """wait_slot 3; vendor=$(sqlite3 -cmd '.timeout 900' oui.db 'SELECT vendor FROM oui' 2>&1) ||
exit_with_error 'vendor lookup failed'; call_redis set vendor "$vendor" """}


class EtcdLockHeldByRollout(FleetScenario):
    """rollout holds the lock of `etcdctl lock` while its command runs, so timeout(1) ends main's wait for it."""
    kinds, error, etcd_values = "lock_wait", "hotfix was not applied", {"fabric/version": "7"}
    files = {"rollout.sh.inc": 'for n in 1 2 3; do echo "upgrade leaf$n" | nc -N 127.0.0.1 "$DEVICE_PORT"; done'}
    delays = {"upgrade": [1.1] * 3}
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/mutex" sh rollout.sh.inc',
             "main": """wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/mutex" etcdctl put "$PREFIX/fabric/version" 8 \\
2>/dev/null || exit_with_error 'hotfix was not applied'"""}


class MariaAlterBehindReport(FleetScenario):
    """report's idle transaction blocks upgrade's ALTER TABLE, and main's SELECT queues behind that ALTER."""
    kinds, error = "lock_wait", "no credentials profile"
    mysql = "CREATE TABLE nodes(id int PRIMARY KEY, profile text); INSERT INTO nodes VALUES (1, 'core')"
    shell = {"upgrade": "wait_slot 2; query_mysql 'ALTER TABLE nodes ADD COLUMN rack int'"}

    def run_report(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        pathlib.Path("nodes.txt").write_text(str(run_sql(database, "SELECT * FROM nodes")))
        wait_slot(14)
        database.close()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET lock_wait_timeout = 1")
        profile = None
        wait_slot(5)
        with contextlib.suppress(pymysql.Error):
            profile = run_sql(database, "SELECT profile FROM nodes WHERE id = 1")[0][0]
        Device().send_command("show system uptime")
        require_condition(profile, "no credentials profile")


class PgUniqueInsertWaits(FleetScenario):
    """lldp inserted the same serial number and has not committed, so main's INSERT ON CONFLICT waits for it."""
    kinds, error, postgres = "lock_wait", "onboarding stalled", "CREATE TABLE chassis(serial text UNIQUE, origin text)"

    def run_lldp(self) -> None:
        with connect_postgres(False) as database:
            for slot, serial in ((0, "FX10"), (1, "FX11"), (13, "FX12")):
                wait_slot(slot)
                run_sql(database, "INSERT INTO chassis VALUES (%s, 'lldp') ON CONFLICT DO NOTHING", serial)

    def run_main(self) -> None:
        import psycopg
        database = psycopg.connect(options="-c statement_timeout=900", autocommit=True)
        wait_slot(4)
        try:
            for serial in ("FX09", "FX11"):
                database.execute("INSERT INTO chassis VALUES (%s, 'ztp') ON CONFLICT DO NOTHING", (serial,))
        except psycopg.OperationalError:
            raise RuntimeError("onboarding stalled") from None


class MariaNamedLock(FleetScenario):
    """discovery holds a GET_LOCK lock during a slow walk of the device, so main's GET_LOCK returns 0 after 1 s."""
    kinds, error, delays = "lock_wait", "polling cycle was skipped", {"walk": [3]}
    mysql = "CREATE TABLE sensors(id int, value int); INSERT INTO sensors VALUES (1, 40)"
    files = {"poll.pl": """use strict; use DBI;
my $database = DBI->connect("dbi:MariaDB:$ENV{PGDATABASE};host=127.0.0.1;port=$ENV{MYSQL_TCP_PORT}", 'root', '');
my ($is_acquired) = $database->selectrow_array('SELECT GET_LOCK(?, 1)', undef, "$ENV{PGDATABASE}.device.6");
$is_acquired or die "polling cycle was skipped";
$database->do('UPDATE sensors SET value = 41');
"""}
    shell = {"main": "wait_slot 3; perl poll.pl"}

    def run_discovery(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "SELECT GET_LOCK(%s, 5)", os.environ["PGDATABASE"] + ".device.6")
        Device().send_command("walk entity")
        database.close()


class EtcdWatchStartedLate(FleetScenario):
    """agent puts the key between main's get and the start of main's watch, so the watch never reports it."""
    kinds, error, control_slots = "early_read timeout", "drain was not confirmed", {"agent": 5}
    etcd_values = {"drain/leaf3": "requested"}
    shell = {"agent": 'open_device; wait_slot 3; send_command drain; etcdctl put "$PREFIX/drain/leaf3" done',
             "main": """wait_slot 0; [[ $(etcdctl get --print-value-only "$PREFIX/drain/leaf3") == done ]] && exit
call_api PUT /status/leaf3 '"waiting"'; wait_slot 5
timeout 1.6 etcdctl watch "$PREFIX/drain/leaf3" >events.txt || true
grep -q done events.txt || exit_with_error 'drain was not confirmed'"""}


class PerlUpdateBlockedByCascade(FleetScenario):
    """decommission's uncommitted DELETE of a device cascades to the interface row that main's Perl script updates."""
    kinds, error = "lock_wait", "counters were not stored"
    postgres = ("CREATE TABLE devices(id int PRIMARY KEY); INSERT INTO devices VALUES (1), (2);"
                "CREATE TABLE interfaces(id int PRIMARY KEY, device_id int REFERENCES devices ON DELETE CASCADE, "
                "octets int); INSERT INTO interfaces VALUES (10, 1, 0), (20, 2, 0)")
    files = {"counters.pl": """use strict; use DBI;
my $database = DBI->connect('dbi:Pg:', '', '', {RaiseError => 1, PrintError => 0});
$database->do('SET lock_timeout = 900');
my $update = $database->prepare('UPDATE interfaces SET octets = ? WHERE id = ?');
eval { $update->execute(1500, $_) for 10, 20; 1 } or die "counters were not stored\\n";
"""}
    shell, delays = {"main": "wait_slot 4; perl counters.pl"}, {"DELETE /dns": [3]}

    def run_decommission(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "DELETE FROM devices WHERE id = 2")
            call_api("DELETE", "/dns/edge2")


class PgAlterWaitsForIdleReader(FleetScenario):
    """exporter's ORM session stays idle in a transaction after a SELECT, so main's ALTER TABLE times out."""
    kinds, error = "lock_wait", "migration 0042 failed"
    postgres = "CREATE TABLE sites(id int PRIMARY KEY, name text); INSERT INTO sites VALUES (1, 'ams')"
    files = {"0042.sql": "SET lock_timeout = '1s';\nCREATE TABLE regions(id int);\nALTER TABLE sites ADD region int;\n"}
    shell = {"main": "wait_slot 5; psql -v ON_ERROR_STOP=1 -f 0042.sql &>migrate.log ||\n"
                     "exit_with_error 'migration 0042 failed'"}

    def run_exporter(self) -> None:
        session, model = open_orm_session("sites")
        wait_slot(0)
        names = [site.name for site in session.query(model)]
        for slot in (4, 9, 14):
            call_api("PUT", "/metrics/sites", names)
            wait_slot(slot)


class RedisLockHeldBySlowJob(FleetScenario):
    """backup holds the device's Redis lock during a slow command, so main's blocking acquire times out."""
    kinds, error, delays = "lock_wait", "Unable to acquire lock", {"copy": [3]}

    def run_backup(self) -> None:
        client = connect_redis()
        wait_slot(0)
        with client.lock("device:core2", timeout=60):
            Device().send_command("copy running-config archive")

    def configure_device(self, name: str) -> None:
        with connect_redis().lock(f"device:{name}", timeout=60, blocking_timeout=1):
            Device().send_command(f"set banner {name} authorized")

    def run_main(self) -> None:
        wait_slot(3)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(self.configure_device, ["core1", "core2", "core3"]))


class PgRoleConnectionLimit(FleetScenario):
    """collector's pool holds all three connections that the role may have, so main's attempts to connect fail."""
    kinds, error = "lock_wait timeout", "database did not become available"
    postgres = "CREATE TABLE samples(value int); GRANT ALL ON samples TO PUBLIC"
    setup = 'psql -c "CREATE ROLE $PGDATABASE LOGIN CONNECTION LIMIT 3"'

    def run_collector(self) -> None:
        from psycopg2.pool import SimpleConnectionPool
        wait_slot(0)
        pool = SimpleConnectionPool(3, 3, user=os.environ["PGDATABASE"])
        with pool.getconn() as database:
            run_sql(database, "INSERT INTO samples VALUES (1)")
        wait_slot(13)
        pool.closeall()

    def run_main(self) -> None:
        wait_slot(4)
        for attempt in range(4):
            try:
                return psycopg2.connect(user=os.environ["PGDATABASE"]).close()
            except psycopg2.OperationalError:
                time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("database did not become available")


class SshStartupLimit(FleetScenario):
    """prober's two unauthenticated connections fill sshd's MaxStartups, so sshd drops each of main's attempts."""
    kinds, error = "lock_wait timeout", "unreachable after 3 attempts"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 2"'
    shell = {"main": f"""wait_slot 3; for attempt in 1 2 3; do
{daemons.SSH_COMMAND} 'echo version 4.2' 2>/dev/null && exit; sleep 0.3; done
exit_with_error 'unreachable after 3 attempts'"""}

    def run_prober(self) -> None:
        wait_slot(0)
        connections = [socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) for _ in range(2)]
        print([connection.recv(100) for connection in connections])
        wait_slot(13)


class BgpNeverEstablished(FleetScenario):
    """hardening shuts down the port that main had just enabled, so the BGP session that main polls stays Active."""
    kinds, error = "overwritten_write timeout", "session did not establish"
    shell = {"hardening": "open_device; wait_slot 3; for port in xe6 xe7; do send_command set admin $port down; done"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe7") == "up" else "Active"
        return None

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set admin xe7 up")
        wait_slot(6)
        device.send_command("set neighbor 198.51.100.1 interface xe7")
        poll_until(lambda: device.send_command("show bgp 198.51.100.1") == "Established", 1.2,
                   "session did not establish")


class RestJobSuperseded(FleetScenario):
    """compliance submits a deployment that supersedes main's job, so that job never reaches `success`."""
    kinds, error = "write_conflict timeout", "deployment timed out"
    shell = {"compliance": """wait_slot 3; call_api POST /deployments '{"target": "fw1"}'"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        start_times = state.setdefault("start_times", [])
        if path == "/deployments":
            start_times.append(time.monotonic())
            return 202, {"url": f"/deployments/{len(start_times)}"}
        if path.startswith("/deployments/"):
            if int(path.split("/")[2]) < len(start_times):
                return 200, {"status": "superseded"}
            return 200, {"status": "success" if time.monotonic() > start_times[-1] + 1.4 else "running"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        url = call_api("POST", "/deployments", {"target": "fw1"}).json()["url"]
        poll_until(lambda: get_json(url)["status"] in ("success", "failed"), 2.2, "deployment timed out", 0.3)


class PidFileOverlappingCron(FleetScenario):
    """The previous cron run is slow and still owns the PID file, so main stops waiting for it."""
    kinds, error, other_run, delays = "lock_wait", "missed its schedule", ("previous",), {"GET /zones": [3.2]}
    job = """for attempt in 1 2 3 4; do
  if (set -o noclobber; echo $$ >sync.pid) 2>/dev/null; then
    call_api GET /zones >zones.json; rm sync.pid; exit
  fi; sleep 0.3
done; exit_with_error 'the job missed its schedule'"""
    shell = {"previous": "wait_slot 0\n" + job, "main": "wait_slot 3\n" + job}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (200, ["example.test"]) if path == "/zones" else None


class SnmpAgentBlockedByExtend(FleetScenario):
    """optics queries a slow `extend` script, which blocks the single-threaded snmpd, so main's GET times out."""
    kinds, error = "timeout lock_wait", "marked as down"
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend dom /bin/sleep 3\n"}
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} "
                       "1.3.6.1.4.1.8072.1.3.2.3.1.1.3.100.111.109",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 \\
2>/dev/null || {{ call_redis set state:edge1 down; exit_with_error 'device was marked as down'; }}"""}


class FlockHeldByBackup(FleetScenario):
    """backup holds the flock of the configuration directory during a throttled rsync, so main's attempts run out."""
    kinds, error = "lock_wait", "rendering was abandoned"
    setup = "mkdir configs; head -c 150000 /dev/zero >configs/all.cfg"
    shell = {"backup": "wait_slot 0; flock -s configs.lock rsync -a --bwlimit=45 configs/ mirror/"}

    def run_main(self) -> None:
        wait_slot(3)
        with open("configs.lock", "a") as lock_file:
            for _ in range(8):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    pathlib.Path("configs/edge1.cfg").write_text("hostname edge1")
                    return
                time.sleep(0.1)
        raise TimeoutError("rendering was abandoned")


class RubyHoldsLeaseFile(FleetScenario):
    """The Ruby script pruner holds the flock of the reservations file during a slow request; main's flock times out."""
    kinds, error, delays = "lock_wait", "reservation was not added", {"GET /active": [3]}
    files = {"reservations.conf": "02:00:00:00:00:01\n", "prune.rb": """require 'net/http'
File.open('reservations.conf', 'r+') do |file|
  file.flock(File::LOCK_EX)
  file.each_line { |mac| Net::HTTP.get(URI("#{ENV['API']}/active/#{mac.strip}")) }
end
"""}
    shell = {"pruner": "wait_slot 0; ruby prune.rb",
             "main": """wait_slot 5; { flock -w 1 9 || exit_with_error 'reservation was not added'
echo 02:00:00:00:00:02 >&9; } 9>>reservations.conf"""}


class DeviceVtyExhausted(FleetScenario):
    """crawler logs in once for each command and logs out only at its end, so no line is free for main's logins."""
    kinds, error = "lock_wait timeout", "login timed out"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "login" and state.get("line_count", 0) >= 4:
            raise ConnectionError
        state["line_count"] = state.get("line_count", 0) + {"login": 1, "logout": -1}.get(words[0], 0)
        return None

    def run_crawler(self) -> None:
        wait_slot(0)
        sessions = [Device() for _ in range(4)]
        for session, table in zip(sessions, ("arp", "mac", "lldp", "route")):
            session.send_command("login crawler")
            session.send_command(f"show {table}")
        wait_slot(13)
        for session in sessions:
            session.send_command("logout")

    def open_session(self) -> Optional[Device]:
        with contextlib.suppress(EOFError):
            device = Device()
            device.send_command("login deploy")
            return device
        return None

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(self.open_session, 1, "login timed out", 0.4).send_command("set ntp server 192.0.2.1")
