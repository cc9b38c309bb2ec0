"""Prepares two backups, between which the run nightly has expired. CONTROL=1 takes the second before the expiry."""
import shutil

from fleet import IS_CONTROL, Fleet, wait_until
from restore import restore_group


def restore_first_backup(fleet: Fleet) -> None:
    fleet.create_homes()
    fleet.start_all()
    fleet.record_script("nightly", "echo", "payload")
    fleet.wait_until_saved("nightly")
    fleet.run_command("cluster", "backup", "-o", "monday")
    if not IS_CONTROL:
        fleet.settings["store"] = 'retention = "6s"'
        fleet.write_configuration()
        for name in fleet.list_stores():
            fleet.restart_node(name)
        wait_until(lambda: "nightly" not in fleet.list_runs(), 120, "the expiry", interval=0.5)
    fleet.wait_until_ready("host1")
    fleet.record_script("later", "false", check=False)
    fleet.wait_until_saved("later")
    fleet.run_command("cluster", "backup", "-o", "friday")
    fleet.settings["store"] = 'retention = "30d"'
    restore_group(fleet, lambda directory: shutil.copytree(f"{fleet.root}/monday/group1", directory, dirs_exist_ok=True))


def merge_second_backup(fleet: Fleet, store: str) -> None:
    fleet.stop_node(store)
    fleet.replace_data_directory(store, "friday/group1")
    fleet.start_node(store)
    fleet.wait_until_ready(store)
