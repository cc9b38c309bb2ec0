"""Decides whether the stores keep a passing run with a failure."""

from fleet import poll_until, wait_until


def start_fleet(fleet):
    fleet.settings["store"] = 'retention = "20s"'
    fleet.create_homes()
    fleet.start_all()


def check_neighbor_kept(fleet, name):
    """Waits until a later, unrelated run has expired. Returns the result for run_scenario."""
    fleet.record_script("sentinel", "true", prefix=("env", "-C", "/usr/bin"))
    fleet.wait_until_saved("sentinel")
    wait_until(lambda: "sentinel" not in fleet.list_runs(), 120, "the expiry of sentinel", interval=1)
    poll_until(lambda: name not in fleet.list_runs(), 10, interval=1)
    runs = fleet.list_runs()
    return name in runs, f"{name} is kept with the failure", f"{name} is {'kept' if name in runs else 'expired'}; failure is {runs['failure']['state']}; {len(runs)} runs remain"
