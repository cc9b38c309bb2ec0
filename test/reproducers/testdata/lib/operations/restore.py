"""Performs the documented restore of a fleet of one group."""
import os

from fleet import Fleet
from typing import Callable


def restore_group(fleet: Fleet, copy_backup: Callable) -> list[str]:
    """Empties all stores, calls copy_backup(data_directory of store1), starts the stores and returns the warnings of doctor about them."""
    for name in list(fleet.processes):
        fleet.stop_node(name)
    for name in fleet.list_stores():
        fleet.replace_data_directory(name)
    fleet.write_configuration()
    os.mkdir(fleet.get_data_directory("store1"))
    copy_backup(fleet.get_data_directory("store1"))
    for name in fleet.list_stores():
        fleet.start_node(name)
    fleet.wait_until_ready(*fleet.list_stores())
    return [row["detail"] for row in fleet.read_json_lines("doctor", check=False) if row["status"] != "ok" and row["check"] not in ("kernel", "clock", "rings", "spool", "agent")]
