"""Empties one of two groups after 24 passing runs, and reuses their names. CONTROL=1 empties no group."""
from fleet import IS_CONTROL, Fleet, run_scenario, wait_until
from groups import replace_group

RUN_NAMES = [f"job{index}" for index in range(24)]


def record_runs(fleet: Fleet) -> None:
    for name in RUN_NAMES:
        wait_until(lambda: fleet.record_script(name, "true", check=False).returncode == 0, 120, f"the admission of {name}")
    wait_until(lambda: all(row["state"] != "running" for row in fleet.list_runs().values()), 120, "the end of all runs")


def check_gaps(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes(group_count=2)
    fleet.start_all()
    record_runs(fleet)
    fleet.stop_node("host1")
    if not IS_CONTROL:
        replace_group(fleet, 1)
    fleet.start_node("host1")
    fleet.wait_until_ready("host1")
    record_runs(fleet)
    unmarked_count = sum(row["state"] == "succeeded" and row["process_count"] == 1 and row["gap_count"] == 0 for row in fleet.list_runs().values())
    return unmarked_count == 0, "each run has both scripts or a gap", f"{unmarked_count} have one script and no gap"


run_scenario(check_gaps)
