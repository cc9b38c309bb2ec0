"""Restores one group from a backup of running scripts, and merges a backup from after their expiry. CONTROL=1 omits the merge."""
import os

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario, wait_until
from groups import replace_group

RUN_COUNT = 12


def set_retention(fleet: Fleet, retention: str) -> None:
    fleet.settings["store"] = f'retention = "{retention}"'
    fleet.write_configuration()
    for name in fleet.list_stores():
        fleet.restart_node(name)


def check_merged_runs(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.settings["agent"] = 'admission_timeout = "1m"'
    fleet.create_homes(group_count=2)
    fleet.start_all()
    for index in range(RUN_COUNT):
        os.mkfifo(f"{fleet.root}/fifo{index}")
        command = ["record", "--required", "--run", f"run{index}", "--", "bash", "-c", f"echo a; read x <fifo{index}; /bin/echo b"]
        fleet.start_process(f"script{index}", [fleet.binary, *command], "host1")
    wait_until(lambda: len(fleet.list_runs()) == RUN_COUNT, 30, "the start of the runs")
    fleet.run_command("cluster", "backup", "-o", "earlier")
    for index in range(RUN_COUNT):
        fleet.write_file(f"fifo{index}", "x\n")
    for index in range(RUN_COUNT):
        fleet.wait_until_saved(f"run{index}")
    set_retention(fleet, "5s")
    wait_until(lambda: not fleet.list_runs(), 60, "the expiry", interval=1)
    set_retention(fleet, "1h")
    fleet.run_command("cluster", "backup", "-o", "later")
    replace_group(fleet, 0, "earlier")
    wait_until(fleet.list_runs, 30, "the restored runs")
    if not IS_CONTROL:
        fleet.stop_node("store1")
        fleet.replace_data_directory("store1", "later/group1")
        fleet.start_node("store1")
        fleet.wait_until_ready("store1")
    set_retention(fleet, "5s")
    poll_until(lambda: not fleet.list_runs(), 55, interval=2)
    states = [row["state"] for row in fleet.list_runs().values()]
    return not states, "the runs expire again", f"runs remain: {states}"


run_scenario(check_merged_runs)
