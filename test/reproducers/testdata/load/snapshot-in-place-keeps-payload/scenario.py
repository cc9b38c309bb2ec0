"""After a recent snapshot of a running store is extracted into its data directory, the payloads of a removed run stay in its bundles."""
from fleet import IS_CONTROL, find_files_containing, poll_until, run_scenario, wait_until
import os
import shutil
import signal
import subprocess

RUN_COUNT = 70
SECRET = b"password-of-run-5-end"


def check_scenario(fleet):
    fleet.create_homes()
    fleet.start_all()
    for index in range(RUN_COUNT):
        fleet.record_script(f"run-{index}", "/bin/sh", "-c", f"echo password-of-run-{index}-end; exit 1", check=False)
        fleet.run_command("seal", f"run-{index}")
    directory, backup_path = fleet.get_data_directory("store1"), os.path.join(fleet.root, "backup.tar")
    wait_until(lambda: find_files_containing(os.path.join(directory, "bundles"), SECRET), 90, "a checkpoint of store1", interval=0.5)
    fleet.run_command("verify", "run-5")
    fleet.processes["store1"].send_signal(signal.SIGSTOP)  # for a consistent copy, as a volume snapshot gives
    subprocess.run(["tar", "-C", directory, "-cf", backup_path, "."], check=True)
    fleet.processes["store1"].send_signal(signal.SIGCONT)
    fleet.wait_until_ready("store1")
    fleet.run_command("rm", "run-5")
    wait_until(lambda: not find_files_containing(directory, SECRET), 60, "the erasure of run-5", interval=0.5)

    fleet.stop_node("store1")
    if IS_CONTROL:
        shutil.rmtree(directory)
        os.mkdir(directory)
    subprocess.run(["tar", "-C", directory, "-xf", backup_path], check=True)
    fleet.start_node("store1")
    fleet.wait_until_ready("store1")
    poll_until(lambda: not find_files_containing(directory, SECRET), 40, interval=0.5)
    paths = find_files_containing(directory, SECRET)
    return not paths, "no file of store1 has the removed run's password after 40 s", f"it is in {paths}"


run_scenario(check_scenario)
