"""A polling loop that handles a SIGHUP, continues and exhausts its attempts was not killed. CONTROL=1 omits the signal."""
import os
import signal
import subprocess

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario, wait_until

SOURCE = """import os, signal, sys, time, redis
def handle_signal(*_):
    raise InterruptedError
signal.signal(signal.SIGHUP, handle_signal)
client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))
for attempt in range(4):
    if client.get("ready"):
        break
    if attempt < 3 or sys.argv[2] == "control":
        time.sleep(1)
        continue
    # The last pause lasts until the signal, and is then resumed with the usual timeout.
    try:
        print(os.getpid(), flush=True)
        time.sleep(600)
    except InterruptedError:
        time.sleep(1)
else:
    sys.exit("not ready")
"""


def is_in_pause(process_id: int) -> bool:
    with open(f"/proc/{process_id}/wchan") as wait_channel:
        return "nanosleep" in wait_channel.read()


def check_scenario(workspace: Workspace) -> tuple:
    command = [PYTHON, workspace.write_file("job.py", SOURCE), str(workspace.start_redis()), "control" if IS_CONTROL else "signal"]
    job = workspace.start_process([workspace.binary, "record", "--required", "--run", "poll", "--name", "job", "--", *command], stdout=subprocess.PIPE)
    if not IS_CONTROL:
        process_id = int(job.stdout.readline())
        wait_until(lambda: is_in_pause(process_id), "the last pause")
        os.kill(process_id, signal.SIGHUP)
    check_setup(job.wait(60) == 1, "job did not exit with 1")
    cause = workspace.read_json("why", "poll", "--stacks=false")[0]["cause"] or {}
    print(cause.get("description"))
    return cause.get("kind") == "timeout", "timeout", cause.get("kind")


run_scenario(check_scenario)
