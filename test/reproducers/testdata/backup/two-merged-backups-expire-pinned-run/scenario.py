"""Restores Monday's backup, pins a run of it, and gives two stores Friday's backup, in which that run had expired. CONTROL=1 takes the second backup before the expiry."""
import shutil

from fleet import IS_CONTROL, Fleet, SetupError, poll_until, run_scenario, wait_until
from restore import restore_group


def check_merged_backup(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes()
    fleet.start_all()
    fleet.record_script("nightly", "echo", "payload of the pinned run")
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
    fleet.run_command("pin", "nightly")
    fleet.run_command("verify", "nightly")
    if not fleet.list_runs()["nightly"]["pinned"]:
        raise SetupError("the run is not pinned")

    for name in "store1", "store2":
        fleet.stop_node(name)
        fleet.replace_data_directory(name, "friday/group1")
    for name in "store1", "store2":
        fleet.start_node(name)
    fleet.wait_until_ready(*fleet.list_stores())
    wait_until(lambda: fleet.run_command("verify", "later", check=False).returncode == 0, 120, "the merge")
    poll_until(lambda: "nightly" not in fleet.list_runs(), 5)
    result = fleet.run_command("verify", "nightly", check=False)
    return result.returncode == 0, "the pinned run stays on all stores", f"runs: {list(fleet.list_runs())}; verify: {result.stdout + result.stderr!r}"


run_scenario(check_merged_backup)
