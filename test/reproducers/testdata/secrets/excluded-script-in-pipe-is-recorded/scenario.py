"""Pipes an excluded script to sh through two filters, of which the first changes its start. With CONTROL=1 the interpreter gets its path."""
from fleet import IS_CONTROL, Fleet, run_scenario


def check_exclusion(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.settings["recording"] = 'exclude = ["rotate_keys.sh"]'
    fleet.create_homes()
    fleet.start_all()
    fleet.write_file("input", "excluded payload\n")
    fleet.write_file("rotate_keys.sh", "cat input\n")
    fleet.record_script("job", "sh", "-c", "sh rotate_keys.sh; true" if IS_CONTROL else "cat rotate_keys.sh | sed 1i: | cat | sh")
    is_recorded = "excluded payload" in fleet.run_command("dump", "job").stdout
    return not is_recorded, "the input of the excluded script is absent", "it is recorded" if is_recorded else "it is absent"


run_scenario(check_exclusion)
