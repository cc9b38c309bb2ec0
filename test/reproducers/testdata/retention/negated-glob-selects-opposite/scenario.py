"""The POSIX glob [!k] matches k, so export -p writes only the script that it should omit."""
from fleet import IS_CONTROL, run_scenario


def check_selection(fleet):
    fleet.start_cluster()
    for name in ("keys", "push", "sync"):
        fleet.record_script("nightly", name, ["/bin/echo", name])
    result = fleet.run_command("export", "nightly", "-p", "[^k]*" if IS_CONTROL else "[!k]*", "-o", "vendor.reprise")
    if result.returncode == 2 and not IS_CONTROL:
        return True, "push and sync, or a usage error", "a usage error"
    names = sorted(line.split()[0] for line in fleet.run_checked("ps", "vendor.reprise").splitlines()[1:])
    return "keys" not in names, "the export omits the script keys", f"it has {names}"


run_scenario(check_selection)
