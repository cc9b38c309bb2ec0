"""Races and half-applied changes, with MySQL."""
import contextlib
import logging
import sys
from typing import Any, Optional

import pymysql  # type: ignore[import]

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, connect_mysql, connect_redis, require_condition, run_sql, wait_slot


class NextVniAllocatedTwice(NetworkScenario):
    """tenant and main read the same MAX(vni) and insert the same successor, so the device rejects main's segment."""
    kinds, error = "write_skew check_then_insert check_then_act", "device rejected"
    mysql = "CREATE TABLE segments(vni int, owner text); INSERT INTO segments VALUES (5000, 'core')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% already exists" if words[0] == "set" and " ".join(words[1:-1]) in state else None

    def create_segment(self, owner: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        vni = run_sql(database, "SELECT MAX(vni) + 1 FROM segments")[0][0]
        wait_slot(slot)
        run_sql(database, "INSERT INTO segments VALUES (%s, %s)", vni, owner)
        apply_commands(f"set vni {vni} {owner}")

    def run_tenant(self) -> None:
        self.create_segment("red", 4)

    def run_main(self) -> None:
        self.create_segment("blue", 6)


class WorkOrderClaimedByTwoDispatchers(NetworkScenario):
    """standby and main select the same queued order before either claims it, so main's second removal is rejected."""
    kinds, error, documents = "lost_update check_then_act", "device rejected", {"tunnel 7": "up"}
    mysql = "CREATE TABLE orders(id int PRIMARY KEY, worker text); INSERT INTO orders VALUES (7, NULL)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% not configured" if words[0] == "delete" and " ".join(words[1:]) not in state else None

    def dispatch_order(self, worker: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        for (order_id,) in run_sql(database, "SELECT id FROM orders WHERE worker IS NULL LIMIT 1"):
            wait_slot(slot)
            run_sql(database, "UPDATE orders SET worker = %s WHERE id = %s", worker, order_id)
            apply_commands(f"delete tunnel {order_id}")

    def run_standby(self) -> None:
        self.dispatch_order("standby", 4)

    def run_main(self) -> None:
        self.dispatch_order("primary", 6)


class MariaStaleSnapshot(FleetScenario):
    """main's repeatable-read snapshot predates registrar's commit, so main does not see the row that it is told of."""
    kinds, error, control_slots = "stale_read early_read", "unknown access point", {"registrar": 0, "main": 6}
    mysql = "CREATE TABLE access_points(id int PRIMARY KEY, channel int); INSERT INTO access_points VALUES (1, 6)"
    shell = {"registrar": "wait_slot 3; query_mysql 'INSERT INTO access_points VALUES (2, 11)'; call_redis rpush new 2"}

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        print(run_sql(database, "SELECT count(*) FROM access_points"))
        _, point_id = connect_redis().blpop("new", 10)
        if not run_sql(database, "SELECT channel FROM access_points WHERE id = %s", int(point_id)):
            raise LookupError("unknown access point")


class MariaBandwidthLostUpdate(FleetScenario):
    """main overwrites the reserved bandwidth with a sum that it computed before wholesale's reservation."""
    kinds, error = "lost_update", "capacity ledger does not balance"
    mysql = ("CREATE TABLE trunks(id int PRIMARY KEY, reserved int); INSERT INTO trunks VALUES (1, 0);"
             "CREATE TABLE services(trunk_id int, rate int)")

    def reserve_bandwidth(self, rate: int, read_slot: int, write_slot: int) -> None:
        database = connect_mysql(False)
        wait_slot(read_slot)
        reserved = run_sql(database, "SELECT reserved FROM trunks WHERE id = 1")[0][0]
        Device().send_command(f"set shaper service{rate} {rate}")
        wait_slot(write_slot)
        run_sql(database, "INSERT INTO services VALUES (1, %s)", rate)
        run_sql(database, "UPDATE trunks SET reserved = %s WHERE id = 1", reserved + rate)
        database.commit()

    def run_wholesale(self) -> None:
        self.reserve_bandwidth(400, 2, 3)

    def run_main(self) -> None:
        self.reserve_bandwidth(100, 0, 6)
        wait_slot(8)
        mismatches = run_sql(connect_mysql(), "SELECT id FROM trunks WHERE reserved <> "
                                              "(SELECT sum(rate) FROM services WHERE trunk_id = id)")
        require_condition(not mismatches, "capacity ledger does not balance")


class MySQLCheckThenInsert(Scenario):
    """signup and main both find the login free, and main's INSERT violates the unique index."""
    kinds, error = "check_then_insert", "onboarding aborted"
    mysql = "CREATE TABLE logins(id int AUTO_INCREMENT PRIMARY KEY, name varchar(20) UNIQUE)"

    def create_login(self, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM logins WHERE name = %s", "ravi"):
            wait_slot(slot)
            run_sql(database, "INSERT INTO logins(name) VALUES (%s)", "ravi")

    def run_signup(self) -> None:
        self.create_login(2)

    def run_main(self) -> None:
        try:
            self.create_login(3)
        except Exception:
            raise SystemExit("onboarding aborted")


class MySQLOnCallSkew(Scenario):
    """ana and bo each count two engineers on call, and each goes off call."""
    kinds, error = "write_skew", "IndexError"
    mysql = "CREATE TABLE rota(name char(3) PRIMARY KEY, active int); INSERT INTO rota VALUES ('ana', 1), ('bo', 1)"

    def leave_rota(self, name: str, slot: int) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        if run_sql(database, "SELECT count(*) FROM rota WHERE active = 1")[0][0] > 1:
            wait_slot(slot)
            run_sql(database, "UPDATE rota SET active = 0 WHERE name = %s", name)
        database.commit()

    def run_ana(self) -> None:
        self.leave_rota("ana", 2)

    def run_bo(self) -> None:
        self.leave_rota("bo", 3)

    def run_main(self) -> None:
        wait_slot(5)
        print(run_sql(connect_mysql(), "SELECT name FROM rota WHERE active = 1")[0])


class MariaVersionCheckIgnored(FleetScenario):
    """annotator raises the row's version, so main's conditional UPDATE matches nothing, which main does not check."""
    kinds, error = "write_conflict lost_update", "drift detected after the change"
    mysql = ("CREATE TABLE peers(id int PRIMARY KEY, max_prefix int, note text, version int);"
             "INSERT INTO peers VALUES (3, 100, '', 1)")
    shell = {"annotator": """wait_slot 2
query_mysql "UPDATE peers SET note = 'ix', version = version + 1 WHERE id = 3" """}

    def run_main(self) -> None:
        database, device = connect_mysql(), Device()
        version = run_sql(database, "SELECT version FROM peers WHERE id = 3")[0][0]
        device.send_command("set max-prefix 3 500")
        wait_slot(5)
        run_sql(database, "UPDATE peers SET max_prefix = 500, version = %s WHERE id = 3 AND version = %s",
                version + 1, version)
        wait_slot(7)
        for peer_id, limit in run_sql(database, "SELECT id, max_prefix FROM peers"):
            require_condition(device.send_command(f"show max-prefix {peer_id}") == str(limit),
                              "drift detected after the change")


class MariaDeadlockSwallowed(FleetScenario):
    """main deadlocks with sweep and is rolled back, then retries only its last statement, so its first one is lost."""
    kinds, error = "deadlock", "link ends disagree"
    mysql = ("CREATE TABLE ends(id int PRIMARY KEY, mtu int, checks int);"
             "INSERT INTO ends VALUES (1, 1500, 0), (2, 1500, 0), (3, 1500, 0), (4, 1500, 0)")

    def run_sweep(self) -> None:
        database = connect_mysql(False)
        for slot, end_id in ((0, 4), (0, 3), (1, 2), (4, 1)):
            wait_slot(slot)
            run_sql(database, "UPDATE ends SET checks = checks + 1 WHERE id = %s", end_id)
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(False)
        for slot, end_id in ((1, 1), (7, 2)):
            wait_slot(slot)
            for _ in range(3):
                with contextlib.suppress(pymysql.OperationalError):
                    run_sql(database, "UPDATE ends SET mtu = 9000 WHERE id = %s", end_id)
                    break
        database.commit()
        require_condition(len(run_sql(database, "SELECT DISTINCT mtu FROM ends WHERE id < 3")) == 1,
                          "link ends disagree")


class DuplicateReceiptNumber(Scenario):
    """north and south both read the same max(number), and both insert its successor."""
    kinds, error = "check_then_insert write_skew", "tax export"
    mysql = ("CREATE TABLE receipts(id int AUTO_INCREMENT PRIMARY KEY, number int, shop text);"
             "INSERT INTO receipts(number) VALUES (700)")

    def issue_receipt(self, shop: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        number = run_sql(database, "SELECT max(number) FROM receipts")[0][0] + 1
        wait_slot(slot)
        run_sql(database, "INSERT INTO receipts(number, shop) VALUES (%s, %s)", number, shop)

    def run_north(self) -> None:
        self.issue_receipt("north", 2)

    def run_south(self) -> None:
        self.issue_receipt("south", 3)

    def run_main(self) -> None:
        wait_slot(5)
        duplicates = run_sql(connect_mysql(), "SELECT number FROM receipts GROUP BY number HAVING count(*) > 1")
        require_condition(not duplicates, "tax export refused")


class OldSnapshotAfterNotification(Scenario):
    """main's MySQL snapshot predates producer's committed INSERT, of which Redis then notifies it."""
    kinds, error = "stale_read early_read", "IndexError"
    mysql = "CREATE TABLE builds(id int PRIMARY KEY, branch text); INSERT INTO builds VALUES (1, 'old')"

    def run_producer(self) -> None:
        wait_slot(2)
        run_sql(connect_mysql(), "INSERT INTO builds VALUES (2, 'dev')")
        connect_redis().rpush("built", 2)

    def run_main(self) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT branch FROM builds WHERE id = 1")
        build = int(connect_redis().blpop("built", 10)[1])
        print(run_sql(database, "SELECT branch FROM builds WHERE id = %s", build)[0])


class MySQLLockUpgradeDeadlock(Scenario):
    """main and partner both hold a shared lock on the row, and both try to update it."""
    kinds, error = "deadlock", "reservation lost"
    mysql = "CREATE TABLE seats(id int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 9)"

    def reserve_seat(self, slot: int) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT free FROM seats WHERE id = 1 LOCK IN SHARE MODE")
        wait_slot(slot)
        run_sql(database, "UPDATE seats SET free = free - 1 WHERE id = 1")
        database.commit()

    def run_partner(self) -> None:
        self.reserve_seat(1)

    def run_main(self) -> None:
        try:
            self.reserve_seat(3)
        except pymysql.OperationalError:
            raise SystemExit("reservation lost")


class PasswordStoredBeforeDevice(NetworkScenario):
    """rotate stores the new password before it sets it on the device, and main logs in with it in between."""
    kinds, error = "half_applied early_read", "backup failed"
    mysql = "CREATE TABLE credentials(secret text); INSERT INTO credentials VALUES ('winter')"
    documents = {"password": "winter"}
    shell = {"rotate": """wait_slot 1; query_mysql "UPDATE credentials SET secret = 'spring'"; open_device
wait_slot 9; run_cli set password spring"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% access denied" if words[0] == "login" and words[1] != state["password"] else None

    def run_main(self) -> None:
        wait_slot(4)
        secret = run_sql(connect_mysql(), "SELECT secret FROM credentials")[0][0]
        try:
            apply_commands(f"login {secret}", "archive running-config")
        except RuntimeError as error:
            logging.info("session error: %s", error)
            sys.exit("backup failed")


class VersionCheckMissesAfterTagging(NetworkScenario):
    """tagger increments the row's version after main read it, so main's conditional UPDATE changes no row."""
    kinds, error = "write_conflict check_then_act", "change could not be recorded"
    mysql = "CREATE TABLE trunks(id int PRIMARY KEY, vlans text, version int); INSERT INTO trunks VALUES (1, '10', 4)"
    shell = {"tagger": "wait_slot 4; query_mysql 'UPDATE trunks SET version = version + 1 WHERE id = 1'"}

    def run_main(self) -> None:
        cursor = connect_mysql().cursor()
        wait_slot(1)
        cursor.execute("SELECT vlans, version FROM trunks WHERE id = 1")
        vlans, version = cursor.fetchone()
        apply_commands(f"set trunk ae1 {vlans},20")
        wait_slot(7)
        row_count = cursor.execute("UPDATE trunks SET vlans = %s, version = version + 1 WHERE id = 1 AND version = %s",
                                   (vlans + ",20", version))
        require_condition(row_count, "change could not be recorded")


class PoeBudgetOversubscribed(NetworkScenario):
    """main and cameras both check the sum of allocations and then insert one, so the total exceeds the budget."""
    kinds, error = "write_skew check_then_insert", "post-check failed"
    mysql = "CREATE TABLE allocations(port int PRIMARY KEY, watts int); INSERT INTO allocations VALUES (1, 300)"

    def allocate_power(self, port: int) -> Any:
        database = connect_mysql()
        wait_slot(1)
        if run_sql(database, "SELECT sum(watts) FROM allocations")[0][0] + 60 <= 370:
            wait_slot(port)
            run_sql(database, "INSERT INTO allocations VALUES (%s, 60)", port)
        return database

    def run_cameras(self) -> None:
        self.allocate_power(4)

    def run_main(self) -> None:
        rows = run_sql(self.allocate_power(7), "SELECT port, watts FROM allocations")
        require_condition(sum(watts for _, watts in rows) <= 370, "post-check failed")


class StagingTableEmptiedByPeer(NetworkScenario):
    """west empties the shared staging table between main's load and merge, so main merges none of its rows."""
    kinds, error = "overwritten_write write_conflict", "imported 0 of 2"
    mysql = "CREATE TABLE staging(region text); CREATE TABLE neighbors(region text)"
    shell = {"west": "wait_slot 4; query_mysql \"TRUNCATE staging; INSERT INTO staging VALUES ('west')\"",
             "main": """wait_slot 1; query_mysql "TRUNCATE staging; INSERT INTO staging VALUES ('east'), ('east')"
wait_slot 7; count=$(query_mysql "INSERT INTO neighbors SELECT * FROM staging WHERE region = 'east';
SELECT row_count()"); ((count == 2)) || exit_with_error "imported $count of 2" """}


class PendingJobClaimedTwice(NetworkScenario):
    """main and worker both select the same pending job before either claims it, so main repeats the creation."""
    kinds, error = "lost_update check_then_act", "device rejected"
    mysql = "CREATE TABLE jobs(id int PRIMARY KEY, owner text); INSERT INTO jobs VALUES (9, NULL)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "create" and state.setdefault(words[1], words[2]) != words[2]:
            return "% object exists"
        return None

    def process_jobs(self, owner: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(1)
        for job_id, in run_sql(database, "SELECT id FROM jobs WHERE owner IS NULL LIMIT 1"):
            wait_slot(slot)
            run_sql(database, "UPDATE jobs SET owner = %s WHERE id = %s", owner, job_id)
            apply_commands(f"create tunnel{job_id} {owner}")

    def run_worker(self) -> None:
        self.process_jobs("w1", 4)

    def run_main(self) -> None:
        self.process_jobs("w2", 7)


class GetOrCreateMakesTwoVendors(NetworkScenario):
    """main and importer both find no vendor and insert one, so main's scalar subquery returns two rows."""
    kinds, error = "check_then_insert write_skew", "more than 1 row"
    mysql = "CREATE TABLE vendors(id serial, name text); CREATE TABLE models(name text, vendor_id int)"
    shell = {name: f"""wait_slot 1; found=$(query_mysql "SELECT id FROM vendors WHERE name = 'acme'"); wait_slot {slot}
[[ $found ]] || query_mysql "INSERT INTO vendors(name) VALUES ('acme')"
query_mysql "INSERT INTO models VALUES ('{name}', (SELECT id FROM vendors WHERE name = 'acme'))" 2>{name}.log ||
exit_with_error "$(tail -1 {name}.log)" """
             for name, slot in (("importer", 4), ("main", 7))}


class SlowPollOverwritesRepair(Scenario):
    """poller stores the link state that it read before repair enabled the link, over repair's newer row."""
    kinds, error = "overwritten_write lost_update", "ticket cannot be closed"
    mysql = ("CREATE TABLE link_state(port char(3) PRIMARY KEY, state text);"
             "INSERT INTO link_state VALUES ('xe2', 'down')")
    documents = {"link xe2": "down"}

    def store_state(self, slot: int) -> None:
        state = Device().send_command("show link xe2")
        wait_slot(slot)
        run_sql(connect_mysql(), "REPLACE INTO link_state VALUES ('xe2', %s)", state)

    def run_poller(self) -> None:
        self.store_state(6)

    def run_repair(self) -> None:
        wait_slot(2)
        Device().send_command("set link xe2 up")
        self.store_state(3)

    def run_main(self) -> None:
        wait_slot(9)
        require_condition(not run_sql(connect_mysql(), "SELECT port FROM link_state WHERE state <> 'up'"),
                          "ticket cannot be closed")
