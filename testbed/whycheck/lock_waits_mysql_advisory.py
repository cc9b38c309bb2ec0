"""Waits for a lock or a resource: MariaDB, on advisory locks and connections."""
import concurrent.futures
from concurrent.futures import ThreadPoolExecutor

from operations import NetworkScenario, apply_commands
from scenario import Scenario, connect_mysql, require_condition, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT, hold_transaction


class DiscoveryUpsertWaitsForOpenInsert(NetworkScenario):
    """ztp inserted switch 5 without committing, so the upsert of one of main's workers times out on that key."""
    kinds, error, mysql, delays = WAIT, "1 of 3 workers failed", SWITCHES, {"bootstrap": [3.5]}

    def run_ztp(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO switches VALUES (5, 'ams', '7.0')")
        apply_commands("bootstrap sw5")
        database.commit()

    def store_switch(self, switch_id: int) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        run_sql(database, "INSERT INTO switches VALUES (%s, 'ams', '7.1') ON DUPLICATE KEY UPDATE site = 'ams'",
                switch_id)

    def run_main(self) -> None:
        wait_slot(4)
        with ThreadPoolExecutor(3) as executor:
            futures = [executor.submit(self.store_switch, switch_id) for switch_id in (3, 5, 7)]
        error_count = sum(future.exception() is not None for future in futures)
        require_condition(not error_count, f"{error_count} of 3 workers failed")


class FutureWaitsForLockedRow(Scenario):
    """main's future times out because its worker thread waits for editor's row lock."""
    kinds, error = "lock_wait", "batch incomplete"
    mysql = "CREATE TABLE ports(id int PRIMARY KEY, up int); INSERT INTO ports VALUES (1, 0), (2, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE ports SET up = 2 WHERE id = 2", 0, 10)

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(2)
        wait_slot(2)
        futures = [executor.submit(run_sql, connect_mysql(), f"UPDATE ports SET up = 1 WHERE id = {n}") for n in (1, 2)]
        require_condition(not concurrent.futures.wait(futures, 0.8).not_done, "batch incomplete")
