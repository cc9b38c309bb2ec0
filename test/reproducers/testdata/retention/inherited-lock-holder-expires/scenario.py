"""Two scripts lock a file through an inherited descriptor (CASE=lock), or one reads on descriptor 3 the other's output (CASE=read). With CONTROL=1 they open it themselves."""
import os

from expiry import check_neighbor_kept, start_fleet
from fleet import IS_CONTROL, run_scenario, wait_until


def start_script(fleet, run, script, redirection):
    inner, outer = (f"exec {redirection}; {script}", "") if IS_CONTROL else (script, redirection)
    return fleet.start_process(run, ["sh", "-c", f'exec "$@" {outer}', "sh", fleet.binary, "record", "--required", "--run", run, "--", "sh", "-c", inner], "host1")


def check_holder(fleet):
    start_fleet(fleet)
    is_lock = os.environ.get("CASE", "lock") == "lock"
    holder = start_script(fleet, "holder", f"{'flock 9' if is_lock else ':'}; echo started >&2; sleep 5; echo row", "9>>job.lock" if is_lock else ">rows")
    wait_until(lambda: "started" in fleet.read_log("holder"), 120, "the start of the holder")
    start_script(fleet, "failure", "flock -n 9" if is_lock else "read row <&3", "9>>job.lock" if is_lock else "3<rows").wait(120)
    holder.wait(120)
    return check_neighbor_kept(fleet, "holder")


run_scenario(check_holder)
