"""Backs up a group after store2 has got a later backup and store3 has stopped."""
from fleet import Fleet, run_scenario, wait_until
from groups import replace_group
from merge import merge_second_backup, restore_first_backup


def check_backup(fleet: Fleet) -> tuple[bool, str, object]:
    restore_first_backup(fleet)
    fleet.run_command("pin", "nightly")
    merge_second_backup(fleet, "store2")
    fleet.stop_node("store3")
    result = fleet.run_command("cluster", "backup", "-o", "merged")
    fleet.start_node("store3")
    wait_until(lambda: fleet.run_command("verify", "nightly", check=False).returncode == 0, 120, "the pinned run on all stores")
    replace_group(fleet, 0, "merged")
    names = sorted(fleet.list_runs())
    return "nightly" in names, "the backup has the pinned run nightly, which the group has", f"it has {names}; backup printed {result.stderr!r}"


run_scenario(check_backup)
