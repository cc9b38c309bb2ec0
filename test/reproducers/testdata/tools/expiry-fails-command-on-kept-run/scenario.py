"""A command on a failed reused name fails if an old repetition expires while it reads."""
import subprocess
from fleet import BINARY, IS_CONTROL, require, run_scenario, wait_until

COMMAND = ["/bin/sh", "-c", "for i in 1 2 3 4 5 6 7 8; do head -c 1000000 /dev/urandom; sleep 0.05; done; test ! -e fault"]


def check_export(fleet):
    fleet.retention = "15s"
    fleet.start_cluster()
    for _ in range(4):
        fleet.record_script("cron-push", "push", COMMAND)
    fleet.record_script("timer", "timer", ["/bin/sleep", "4"])  # starts within 3 s would expire together
    open(fleet.get_path("fault"), "w").close()
    fleet.record_script("cron-push", "push", COMMAND, expected_status=1)
    fleet.run_checked("pin" if IS_CONTROL else "seal", "cron-push")
    export = subprocess.Popen([BINARY, "export", "cron-push", "-o", "-"], env=fleet.get_environment("admin"),
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
    fleet.scripts.append(export)
    require(export.stdout.read(1), "export has written nothing")  # the full pipe stands for a slow link or a large run
    require(wait_until(lambda: "timer" not in fleet.list_runs(), 60, interval=1), "the run timer has not expired")
    require(IS_CONTROL or wait_until(lambda: fleet.list_runs().get("cron-push", {}).get("process_count") == 17, 30), "the passing starts have not expired")
    errors = export.communicate(timeout=60)[1].decode()
    return export.returncode == 0, "the failed run is exported", f"export exits with {export.returncode}: {errors.strip()[-200:]!r}"


run_scenario(check_export)
