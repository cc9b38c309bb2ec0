"""With two groups, restores the quarantine of one store, whose passing runs have expired long ago. CONTROL=1 has one group."""
import glob
import os
import time

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario, wait_until


def advance_epochs(fleet: Fleet) -> None:
    """Simulates six weeks. A store takes the age of its epoch from the modification time of its newest epoch file."""
    def get_epoch_path(name: str) -> str:
        return max(glob.glob(fleet.get_data_directory(name) + "/epochs/*"), default="0")

    def list_epochs() -> set[int]:
        return {int(os.path.basename(get_epoch_path(name))) for name in fleet.list_stores()}

    for epoch in range(1, 7):
        wait_until(lambda: list_epochs() == {epoch}, 70, f"epoch {epoch}")
        for name in fleet.list_stores():
            fleet.stop_node(name)
            os.utime(get_epoch_path(name), (time.time() - 7.1 * 86400,) * 2)
            fleet.start_node(name)
            fleet.wait_until_ready(name)
        for name in fleet.list_stores():
            fleet.restart_node(name)


def start_with_backup(fleet: Fleet, name: str, backup_directory: str) -> None:
    fleet.stop_node(name)
    fleet.replace_data_directory(name, backup_directory)
    fleet.start_node(name)
    fleet.wait_until_ready(name)


def check_restored_runs(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes(group_count=1 if IS_CONTROL else 2)
    fleet.start_all()
    for index in range(16):
        fleet.record_script(f"run{index}", "true")
        fleet.run_command("verify", f"run{index}")
    fleet.run_command("cluster", "backup", "-o", "monday")
    fleet.settings["store"] = 'retention = "8s"'
    fleet.write_configuration()
    for name in fleet.list_stores():
        fleet.restart_node(name)
    wait_until(lambda: not fleet.list_runs(), 120, "the expiry", interval=1)
    advance_epochs(fleet)
    start_with_backup(fleet, "store1", "monday/group1")
    wait_until(lambda: fleet.read_json_lines("cluster", "quarantine"), 30, "the quarantine of store1")
    print(fleet.run_command("cluster", "quarantine", "restore", "--all").stderr)
    poll_until(lambda: not fleet.list_runs(), 70, interval=2)
    print(fleet.run_command("ls").stdout)
    return not fleet.list_runs(), "restored passing runs expire like new runs", f"{len(fleet.list_runs())} remain after 8 retention periods"


run_scenario(check_restored_runs)
