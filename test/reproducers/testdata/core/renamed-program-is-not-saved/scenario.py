"""A script that runs a small installed program and then replaces it must replay."""
import os
import shutil
import time

from fleet import Fleet, SetupError, run_scenario

NEW_FILE_AGE_SECONDS, RUN_COUNT = 10, 10


def check_replays(is_control):
    with Fleet() as fleet:
        for index in range(RUN_COUNT):
            shutil.copy("/usr/bin/expr", os.path.join(fleet.directory, f"tool{index}"))
        time.sleep(NEW_FILE_AGE_SECONDS + 1)  # the client itself copies a newer file
        statuses = []
        for index in range(RUN_COUNT):
            source = f"./tool{index} --version; {'cp' if is_control else 'mv'} tool{index} tool{index}.old"
            if fleet.start_script("host1", f"job{index}", "upgrade", ["sh", "-ec", source], flags=["--required"]).wait() != 0:
                raise SetupError("the script failed")
            result = fleet.run_command("replay", f"job{index}")
            statuses.append(result.returncode)
        print(result.stderr)
        return not any(statuses), f"{RUN_COUNT} runs are reproduced", f"their replays exit with {statuses}"


run_scenario(check_replays)
