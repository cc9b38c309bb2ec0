"""Removes a run after a backup, and restores two stores from that backup. CONTROL=1 restores one."""
import tempfile

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario


def check_removed_run(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes()
    fleet.start_all()
    for name in "leaked", "other":
        fleet.record_script(name, "false", check=False)
        fleet.wait_until_saved(name)
    fleet.run_command("cluster", "backup", "-o", "backup")
    fleet.run_command("rm", "leaked")
    for _ in range(260):  # A store merges 256 tombstones into one without signatures, as after 256 expiries.
        fleet.run_command("pin", "other")
        fleet.run_command("unpin", "other")
    poll_until(lambda: fleet.read_json_lines("cluster", "backup", "-o", tempfile.mkdtemp(dir=fleet.root))[0]["object_count"] < 100, 60, interval=3)
    restored_names = ["store3"] if IS_CONTROL else ["store2", "store3"]
    for name in restored_names:
        fleet.stop_node(name)
        fleet.replace_data_directory(name, "backup/group1")
    for name in restored_names:
        fleet.start_node(name)
    fleet.wait_until_ready(*fleet.list_stores())
    run_names = list(poll_until(lambda: set(fleet.list_runs(check=False)) - {"other"}, 5))
    return not run_names, "the removed run stays removed", f"ls lists {run_names}"


run_scenario(check_removed_run)
