"""A repeated script that stays because its start also has a unique script keeps no neighbor."""
from fleet import IS_CONTROL, poll_until, run_scenario, wait_until
import concurrent.futures
import time


def check_scenario(fleet):
    def record_step(run, name, status=0):
        fleet.record_script(run, "/bin/sh", "step.sh", name=name, environment={"STATUS": str(status)}, check=status == 0)

    fleet.settings["store"] = 'retention = "15s"'
    fleet.create_homes()
    fleet.start_all()
    fleet.write_file("step.sh", 'echo new > inventory.csv; sleep 0.5; exit "$STATUS"\n')
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(record_step, ["job", "neighbor"], ["sync", "reset"]))
    time.sleep(0.6)  # longer than the overlap margin, and within one start
    record_step("job", "prepare")
    time.sleep(4)  # scripts that begin within 3 s are one start
    record_step("job", "apply" if IS_CONTROL else "sync", status=1)
    fleet.record_script("unrelated", "/bin/true")
    fleet.wait_until_saved("unrelated")
    wait_until(lambda: "unrelated" not in fleet.list_runs(), 60, "the expiry of run unrelated", interval=1)
    poll_until(lambda: "neighbor" not in fleet.list_runs(), 6, interval=1)
    print(fleet.run_command("ps", "job").stdout, end="")
    actual = sorted(fleet.list_runs())
    return actual == ["job", "neighbor"], "ls lists ['job', 'neighbor']", f"it lists {actual}"


run_scenario(check_scenario)
