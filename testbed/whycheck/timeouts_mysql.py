"""Timeouts and signals: MariaDB."""
import pymysql  # type: ignore[import]

from fleet import FleetScenario, poll_until
from scenario import Device, Scenario, connect_mysql, run_sql, wait_slot
from shared_steps import hold_transaction


class MariaIdleTimeout(FleetScenario):
    """MariaDB closes main's connection, which is idle beyond wait_timeout while main waits for the device."""
    kinds, error, has_race = "timeout network_error", "gone away|Lost connection", False
    mysql, delays = "CREATE TABLE upgrades(id int, state text); INSERT INTO upgrades VALUES (1, '')", {"install": [2]}

    def run_main(self) -> None:
        wait_slot(1)
        database, device = connect_mysql(init_command="SET wait_timeout = 1"), Device()
        run_sql(database, "UPDATE upgrades SET state = 'installing' WHERE id = 1")
        poll_until(lambda: device.send_command("install 21.4") == "ok", 10, "installation failed")
        run_sql(database, "UPDATE upgrades SET state = 'done' WHERE id = 1")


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
