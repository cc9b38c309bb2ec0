"""70 passing runs append to a file that a failure then reads. CONTROL=1 has 10 such runs."""
from expiry import check_neighbor_kept, record_bystanders, run_failure, start_fleet
from fleet import IS_CONTROL, Fleet, run_scenario

WRITER_COUNT = 10 if IS_CONTROL else 70


def check_writers(fleet: Fleet) -> tuple[bool, str, object]:
    start_fleet(fleet)
    with run_failure(fleet, "cat rows; exit 1"):
        record_bystanders(fleet, WRITER_COUNT, "sh", "-c", "echo row >>rows")
    check_neighbor_kept(fleet, "bystander0")
    kept_count = sum(name.startswith("bystander") for name in fleet.list_runs())
    return kept_count == WRITER_COUNT, f"all {WRITER_COUNT} writers are kept", f"{kept_count} are kept"


run_scenario(check_writers)
