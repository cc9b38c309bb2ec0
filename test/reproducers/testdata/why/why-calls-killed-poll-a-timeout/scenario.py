"""A polling loop that an unrecorded process terminates is killed, and has no timeout."""
import os
import signal
import subprocess

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario

SOURCE = """import itertools, os, sys, time, redis
client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))
for attempt in itertools.count():
    if client.get("ready"):
        break
    if attempt == 4:
        print(os.getpid(), flush=True)
    time.sleep(0.3)
"""


def check_scenario(workspace: Workspace) -> tuple:
    command = [PYTHON, workspace.write_file("job.py", SOURCE), str(workspace.start_redis())]
    job = workspace.start_process([workspace.binary, "record", "--required", "--run", "poll", "--name", "job", "--", *command], stdout=subprocess.PIPE)
    process_id = int(job.stdout.readline())
    if IS_CONTROL:
        workspace.record_command("poll", "operator", ["bash", "-c", f"kill {process_id}"])
    else:
        os.kill(process_id, signal.SIGTERM)
    check_setup(job.wait(60) != 0, "job exited with 0")
    cause = workspace.read_json("why", "poll", "--stacks=false")[0]["cause"] or {}
    print(cause)
    return cause.get("kind") == "killed", "killed", cause.get("kind")


run_scenario(check_scenario)
