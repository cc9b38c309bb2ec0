"""Stops one of two groups, and starts 24 scripts. CONTROL=1 stops no group."""
from concurrent.futures import ThreadPoolExecutor

from fleet import IS_CONTROL, Fleet, run_scenario


def check_admission(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.settings["agent"] = 'admission_timeout = "10s"'
    fleet.create_homes(group_count=2)
    fleet.start_all()
    for name in [] if IS_CONTROL else fleet.groups[1]:
        fleet.stop_node(name)
    with ThreadPoolExecutor(24) as pool:
        results = list(pool.map(lambda index: fleet.record_script(f"job{index}", "true", check=False), range(24)))
    refused_count = sum(result.returncode != 0 for result in results)
    return refused_count == 0, "the running group saves every script", f"{refused_count} of 24 were refused"


run_scenario(check_admission)
