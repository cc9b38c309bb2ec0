"""Constants, functions and a base class that scenarios of several modules use."""
import os
from typing import Any

import requests  # type: ignore[import]

from operations import NetworkScenario
from scenario import Device, Scenario, connect_mysql, connect_postgres, connect_redis, run_sql, wait_slot

ERROR = "error_reply error script_error network_error"
OVERWRITE = "overwritten_write observed_write write_conflict"
STALE = "stale_read check_then_act observed_write"
WAIT = "lock_wait timeout"
SWITCHES = """CREATE TABLE switches(id int PRIMARY KEY, site varchar(9), firmware varchar(9));
INSERT INTO switches VALUES (1, 'ams', '7.1'), (2, 'fra', '7.1')"""
SQLITE_SETUP = "sqlite3 state.db 'CREATE TABLE macs(port); INSERT INTO macs VALUES (1), (2), (3)'"


def hold_semaphore(semaphore: Any) -> None:
    with semaphore:
        Device().send_command("show tech")


def hold_transaction(database: Any, statement: str, start_slot: int, end_slot: int) -> None:
    wait_slot(start_slot)
    run_sql(database, statement)
    wait_slot(end_slot)
    database.commit()


def read_inventory(_: int) -> str:
    return Device().send_command("show inventory")


def poll_services(scenario: Scenario) -> None:
    """Keep a session with each service, and use it every half second."""
    device, client, session = Device(), connect_redis(), requests.Session()
    databases = [connect_postgres()] if scenario.postgres else [connect_mysql()] if scenario.mysql else []
    for slot in range(-1, 12, 2):
        wait_slot(slot)
        device.send_command("set heartbeat 1")
        client.incr("polls")
        session.get(os.environ["API"] + "/health")
        for database in databases:
            run_sql(database, "SELECT 1")


class SoloScenario(NetworkScenario):
    has_race = False
