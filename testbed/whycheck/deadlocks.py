"""Deadlocks."""
import concurrent.futures
import contextlib
import multiprocessing
import os
import subprocess
import sys
from typing import Any

import psycopg2
import pymysql  # type: ignore[import]

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands
from scenario import (Device, Scenario, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)
from shared_steps import poll_services


class LinkEndsUpdatedInOppositeOrder(NetworkScenario):
    """main and lldp update the two ends of a link in opposite order, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "resize was rolled back"
    postgres = "CREATE TABLE ends(id int PRIMARY KEY, mtu int, peer text); INSERT INTO ends VALUES (1), (2)"

    def run_lldp(self) -> None:
        with connect_postgres(False) as database:
            for end_id, slot in ((2, 2), (1, 6)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET peer = 'seen' WHERE id = %s", end_id)

    def run_main(self) -> None:
        database = connect_postgres(False)
        try:
            for end_id, slot in ((1, 2), (2, 4)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET mtu = 9000 WHERE id = %s", end_id)
                apply_commands(f"set mtu et{end_id} 9000")
            database.commit()
        except database.Error:
            database.rollback()
            raise SystemExit("resize was rolled back")


class PgDeadlockAfterDevicePush(FleetScenario):
    """main and tracer update the two ends of a cable in opposite orders; main is aborted after its device change."""
    kinds, error = "deadlock", "recabling was only partly recorded"
    postgres = "CREATE TABLE ports(id int PRIMARY KEY, cable int, path int); INSERT INTO ports VALUES (11), (12)"

    def run_tracer(self) -> None:
        with connect_postgres(False) as database:
            for slot, port_id in ((0, 12), (5, 11)):
                wait_slot(slot)
                run_sql(database, "UPDATE ports SET path = 3 WHERE id = %s", port_id)

    def run_main(self) -> None:
        Device().send_command("set description xe11 cable70")
        try:
            with connect_postgres(False) as database:
                for slot, port_id in ((1, 11), (3, 12)):
                    wait_slot(slot)
                    run_sql(database, "UPDATE ports SET cable = 70 WHERE id = %s", port_id)
        except psycopg2.OperationalError:
            raise SystemExit("recabling was only partly recorded")


class PostgresDeadlock(Scenario):
    """main and refund update wallets 1 and 2 in opposite orders, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "transfer rolled back"
    postgres = "CREATE TABLE wallets(id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 90), (2, 90)"

    def transfer_cents(self, source: int, target: int, slot: int) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE wallets SET cents = cents - 5 WHERE id = %s", source)
        wait_slot(slot)
        run_sql(database, "UPDATE wallets SET cents = cents + 5 WHERE id = %s", target)
        database.commit()

    def run_refund(self) -> None:
        self.transfer_cents(2, 1, 4)

    def run_main(self) -> None:
        try:
            self.transfer_cents(1, 2, 2)
        except Exception:
            raise SystemExit("transfer rolled back")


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


class FlockOrderInversion(Scenario):
    """main and mirror take the flocks of source and target in opposite orders, and main's wait expires."""
    kinds, error = "deadlock lock_wait", "copy abandoned"
    shell = {"mirror": "exec 8>target 9>source; wait_slot 0; flock 8; wait_slot 2; flock -w 9 9",
             "main": "exec 8>source 9>target; wait_slot 0; flock 8; wait_slot 3\n"
                     "flock -w 1 9 || exit_with_error 'copy abandoned'"}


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


class JoinBeforeDrainingQueue(Scenario):
    """main joins its child, which cannot finish writing its large result to the queue that main has not read."""
    kinds, error, has_race = "deadlock", "worker hung", False

    def run_main(self) -> None:
        results: Any = multiprocessing.Queue()
        worker = multiprocessing.Process(target=results.put, args=("x" * 300000,), daemon=True)
        worker.start()
        worker.join(1)
        require_condition(not worker.is_alive(), "worker hung")


class RedisAndPostgresLocksInverted(Scenario):
    """main holds a Redis lock and waits for a row. rival holds the row and polls the Redis lock."""
    kinds, error = "deadlock", "allocation failed"
    postgres = "CREATE TABLE pools(id int PRIMARY KEY, used int); INSERT INTO pools VALUES (1, 0)"

    def run_rival(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE pools SET used = 1 WHERE id = 1")
        wait_slot(2)
        with connect_redis().lock("ipam", timeout=20):
            database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 1200")
        wait_slot(1)
        try:
            with connect_redis().lock("ipam", timeout=20):
                wait_slot(3)
                run_sql(database, "UPDATE pools SET used = 2 WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("allocation failed")


class ThreadsTakeLocksInOppositeOrder(Scenario):
    """Two threads of main deadlock on two threading.Locks, and timeout(1) ends the process."""
    kinds, error, has_race = "deadlock", "poller hung", False
    files = {"poll.py": "import threading, time\nfirst, second = threading.Lock(), threading.Lock()\n"
                        "def take_both(a, b):\n    with a:\n        time.sleep(0.1)\n        b.acquire()\n"
                        "threading.Thread(target=take_both, args=(first, second)).start()\ntake_both(second, first)\n"}
    shell = {"main": "wait_slot 0; timeout 1.5 python3 poll.py || exit_with_error 'poller hung'"}


class ExecutorTaskWaitsForItsOwnPool(Scenario):
    """The only worker of main's executor waits for a task that it has queued behind itself."""
    kinds, error, has_race = "deadlock timeout", "render stuck", False

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(1)
        if concurrent.futures.wait([executor.submit(lambda: executor.submit(int).result())], 0.8).not_done:
            os.write(2, b"render stuck\n")
            os._exit(1)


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


class NestedFlockOfOwnParent(Scenario):
    """main's helper script takes the flock that main already holds."""
    kinds, error, has_race = "deadlock", "helper failed", False
    shell = {"main": "exec 9>own.lock; flock 9; wait_slot 0; flock -w 1 own.lock true || "
                     "exit_with_error 'helper failed'"}
