"""With two groups, combines restored runs with a failed one, and gives one store a later backup in which they had expired. CONTROL=1 pins them too."""
import os

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario, wait_until

RUN_NAMES = [f"nightly{index}" for index in range(16)]


def check_combination(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes(group_count=int(os.environ.get("GROUP_COUNT", "2")))
    fleet.start_all()
    for name in RUN_NAMES:
        fleet.record_script(name, "echo", "payload")
    for name in RUN_NAMES:
        fleet.wait_until_saved(name)
    fleet.run_command("cluster", "backup", "-o", "monday")
    fleet.settings["store"] = 'retention = "10s"'
    fleet.write_configuration()
    for name in fleet.list_stores():
        fleet.restart_node(name)
    wait_until(lambda: not fleet.list_runs(), 120, "the expiry", interval=0.5)
    fleet.run_command("cluster", "backup", "-o", "friday")
    fleet.settings["store"] = 'retention = "30d"'
    for name in list(fleet.processes):
        fleet.stop_node(name)
    fleet.write_configuration()
    for index, group in enumerate(fleet.groups):
        for name in group:
            fleet.replace_data_directory(name, f"monday/group{index + 1}" if name == group[0] else None)
    fleet.start_all()
    fleet.record_script("nightly-check", "false", check=False)
    fleet.wait_until_saved("nightly-check")
    fleet.run_command("seal", "incident", "--runs", "nightly*")
    for name in RUN_NAMES if IS_CONTROL else []:
        fleet.run_command("pin", name)

    def list_damaged_runs() -> dict[str, tuple]:
        rows = fleet.list_runs()
        results = {name: fleet.run_command("verify", name, check=False) for name in RUN_NAMES + ["incident"]}
        return {name: (rows.get(name, {}).get("state"), result.stderr[:150]) for name, result in results.items() if result.returncode or rows[name]["state"] == "lost"}

    wait_until(lambda: not list_damaged_runs(), 120, "the restored runs")
    fleet.stop_node("store1")
    fleet.replace_data_directory("store1", "friday/group1")
    fleet.start_node("store1")
    fleet.wait_until_ready("store1")
    poll_until(list_damaged_runs, 8)
    poll_until(lambda: not list_damaged_runs(), 25, interval=1)
    damaged = list_damaged_runs()
    for name in [*damaged][:1] + ["incident"]:
        result = fleet.run_command("replay", name, check=False)
        print(f"replay {name} exited with {result.returncode}: {result.stderr[-400:]!r}")
    return not damaged, "the failed combination keeps its runs", f"damaged: {damaged}"


run_scenario(check_combination)
