"""After one mark, no start of a reused name expires if a named combination, whose starts have all expired, once included it."""
from fleet import IS_CONTROL, SetupError, run_scenario
import time

RETENTION_SECONDS, START_INTERVAL_SECONDS, MAX_START_COUNT = 8, 4, 14


def check_scenario(fleet):
    fleet.settings["store"] = f'retention = "{RETENTION_SECONDS}s"'
    fleet.create_homes()
    fleet.start_all()

    def record_starts(text):
        for run in ("cron-a", "cron-b"):
            fleet.record_script(run, "/bin/sh", "-c", 'echo "$TEXT"', environment={"TEXT": text})
        time.sleep(START_INTERVAL_SECONDS)

    def repeat_until_expired(text):
        """Returns whether the start of cron-b that printed text expires within MAX_START_COUNT further starts."""
        for _ in range(MAX_START_COUNT):
            record_starts("repetition")
            result = fleet.run_command("logs", "cron-b", check=False)
            if result.returncode == 0 and text not in result.stdout:
                return True
        return False

    record_starts("combined")
    if not IS_CONTROL:
        fleet.run_command("seal", "comparison", "--runs", "cron-*")
    if not repeat_until_expired("combined"):
        raise SetupError("the combined start of cron-b does not expire")
    fleet.run_command("mark", "cron-a", "--failed")
    record_starts("repetition")
    record_starts("later")
    is_expired = repeat_until_expired("later")
    print(fleet.run_command("ls").stdout)
    actual = "it has expired" if is_expired else f"it remains after {MAX_START_COUNT * START_INTERVAL_SECONDS} s"
    return is_expired, f"a later successful start of cron-b expires after {RETENTION_SECONDS} s", actual


run_scenario(check_scenario)
