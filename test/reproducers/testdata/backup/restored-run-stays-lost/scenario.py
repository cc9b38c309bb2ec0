"""Restores both groups from one backup, one after the other, after its runs have expired. CONTROL=1 stops all stores first."""
import time

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario, wait_until
from groups import replace_group

RUN_NAMES = [f"run{index}" for index in range(24)]


def check_restored_runs(fleet: Fleet) -> tuple[bool, str, object]:
    def list_incomplete_runs() -> dict[str, str]:
        rows = fleet.list_runs()
        return {name: rows.get(name, {}).get("state", "absent") for name in RUN_NAMES if name not in rows or rows[name]["gap_count"]}

    fleet.create_homes(group_count=2)
    fleet.start_all()
    for name in RUN_NAMES:
        fleet.record_script(name, "true")
        fleet.run_command("verify", name)
    fleet.run_command("cluster", "backup", "-o", "backup")
    fleet.settings["store"] = 'retention = "10s"'
    fleet.write_configuration()
    for name in fleet.list_stores():
        fleet.restart_node(name)
    wait_until(lambda: not fleet.list_runs(), 120, "the expiry", interval=1)
    fleet.settings["store"] = 'retention = "30d"'
    fleet.write_configuration()
    for name in list(fleet.processes):
        fleet.stop_node(name)
    for index, name in enumerate(fleet.list_stores() if IS_CONTROL else []):
        fleet.replace_data_directory(name, f"backup/group{index // 3 + 1}")
    fleet.start_all()
    if not IS_CONTROL:
        replace_group(fleet, 0, "backup")
        wait_until(lambda: all(row["state"] != "running" for row in fleet.list_runs().values()), 120, "the seals of the partial runs", interval=1)
        time.sleep(30)  # no command shows that the stores have collected the garbage of a run
        replace_group(fleet, 1, "backup")
    return poll_until(lambda: not list_incomplete_runs(), 20, interval=1), "all runs are complete", f"with a gap: {list_incomplete_runs()}"


run_scenario(check_restored_runs)
