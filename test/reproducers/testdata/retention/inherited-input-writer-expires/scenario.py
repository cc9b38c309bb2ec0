"""A script fails on the empty output file of another, which it has inherited as descriptor 3. With CONTROL=1 both open the file themselves."""
import subprocess

from expiry import check_neighbor_kept, start_fleet
from fleet import IS_CONTROL, Fleet, run_scenario, wait_until


def start_script(fleet: Fleet, run: str, script: str, redirection: str) -> subprocess.Popen:
    inner, outer = (f"exec {redirection}; {script}", "") if IS_CONTROL else (script, redirection)
    return fleet.start_process(run, ["sh", "-c", f'exec "$@" {outer}', "sh", fleet.binary, "record", "--required", "--run", run, "--", "sh", "-c", inner], "host1")


def check_writer(fleet: Fleet) -> tuple[bool, str, object]:
    start_fleet(fleet)
    writer = start_script(fleet, "writer", "echo started >&2; sleep 5; echo row", ">rows")
    wait_until(lambda: "started" in fleet.read_log("writer"), 120, "the start of the writer")
    start_script(fleet, "failure", "read row <&3; exit 1", "3<rows").wait(120)
    writer.wait(120)
    return check_neighbor_kept(fleet, "writer")


run_scenario(check_writer)
