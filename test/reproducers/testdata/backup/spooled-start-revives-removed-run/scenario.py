"""A script joins a run during an outage. The run is removed before the agent sends its spool. CONTROL=1 has no outage."""
import signal

from fleet import IS_CONTROL, Fleet, poll_until, run_scenario


def check_removal(fleet: Fleet) -> tuple[bool, str, str]:
    fleet.create_homes()
    fleet.start_all()
    fleet.record_script("rotation", "true", name="prepare")
    fleet.wait_until_saved("rotation")
    stopped_stores = [] if IS_CONTROL else fleet.list_stores()
    for name in stopped_stores:
        fleet.stop_node(name, signal.SIGKILL)
    fleet.run_command("record", "--run", "rotation", "--name", "apply", "--", "false", home="host1", check=False)
    fleet.stop_node("host1")
    for name in stopped_stores:
        fleet.start_node(name)
    fleet.wait_until_ready(*stopped_stores)
    fleet.run_command("rm", "rotation")
    fleet.start_node("host1")
    has_returned = poll_until(lambda: "rotation" in fleet.list_runs(), 5 if IS_CONTROL else 120, interval=0.3)
    return not has_returned, "the run stays removed", "the run has returned" if has_returned else "it is absent"


run_scenario(check_removal)
