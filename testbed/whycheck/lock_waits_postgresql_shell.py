"""Waits for a lock or a resource: PostgreSQL, with shell scripts."""
import fcntl
import subprocess

import psycopg2

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands
from scenario import Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot
from shared_steps import hold_transaction, poll_services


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


class PgUnrecordedOperatorLock(FleetScenario):
    """An unrecorded psql session updated the row of circuit 7 and stays uncommitted, so main's UPDATE times out."""
    kinds, error, unrecorded = "lock_wait timeout", "turn-up did not complete", ("operator",)
    postgres = "CREATE TABLE circuits(id int PRIMARY KEY, state text, note text); INSERT INTO circuits VALUES (7), (8)"
    shell = {"operator": """wait_slot 0; { echo "BEGIN; UPDATE circuits SET note = 'x' WHERE id = 7;"; wait_slot 13
echo 'ROLLBACK;'; } | psql""",
             "main": """export PGOPTIONS='-c statement_timeout=1000'; wait_slot 3
for id in 8 7; do query_postgres "UPDATE circuits SET state = 'active' WHERE id = $id" 2>>errors.log ||
  exit_with_error 'turn-up did not complete'; done"""}


class UncommittedUniqueValue(Scenario):
    """discovery's uncommitted INSERT has the same unique MAC address, so main's INSERT exceeds lock_timeout."""
    kinds, error = "lock_wait", "lock timeout"
    postgres = "CREATE TABLE nics(id serial PRIMARY KEY, mac text UNIQUE)"
    shell = {"main": """wait_slot 2; PGOPTIONS='-c lock_timeout=600' psql -c "INSERT INTO nics(mac) VALUES ('0a')" """}

    def run_discovery(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "INSERT INTO nics(mac) VALUES ('0a')")
        wait_slot(10)
        database.rollback()


class RowLockChainThroughRedis(NetworkScenario):
    """billing holds the Redis lock while it waits for the row that editor locked, so main cannot get the lock."""
    kinds, error = "lock_wait timeout", "service order expired"
    postgres = "CREATE TABLE services(id int PRIMARY KEY, rate int); INSERT INTO services VALUES (4, 100)"
    shell = {"editor": """wait_slot 0; { echo 'BEGIN; UPDATE services SET rate = 200 WHERE id = 4;'; wait_slot 14
echo 'COMMIT;'; } | psql"""}

    def run_billing(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        with connect_redis().lock("customer:17"):
            run_sql(database, "UPDATE services SET rate = rate + 10 WHERE id = 4")

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(connect_redis().lock("customer:17").acquire(blocking_timeout=1), "service order expired")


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


class RowHolderWaitsForFileLock(Scenario):
    """main waits for sync's row lock, sync for the flock of archive, and archive for a slow GET /dump."""
    kinds, error = "lock_wait", "state not saved"
    postgres = "CREATE TABLE sites(id int PRIMARY KEY, state text); INSERT INTO sites VALUES (1, 'a')"
    documents, delays = {"/dump": []}, {"GET /dump": [3]}
    shell = {"archive": 'wait_slot 0; flock store.lock curl -s "$API/dump"'}

    def run_sync(self) -> None:
        database = connect_postgres(False)
        wait_slot(2)
        run_sql(database, "UPDATE sites SET state = 'b' WHERE id = 1")
        with open("store.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 800")
        wait_slot(4)
        try:
            run_sql(database, "UPDATE sites SET state = 'c' WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("state not saved")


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
