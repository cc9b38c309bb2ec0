"""A polling loop that handles a SIGHUP, continues and exhausts its attempts was not killed. CONTROL=1 omits the signal."""
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario

SOURCE = """import os, signal, sys, threading, redis
signal.signal(signal.SIGHUP, lambda *_: None)
client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))
for attempt in range(4):
    if client.get("ready"):
        break
    if attempt == 3:
        print(os.getpid(), flush=True)
    threading.Event().wait(2)
else:
    sys.exit("not ready")
"""


def check_scenario(workspace: Workspace) -> tuple:
    command = [PYTHON, workspace.write_file("job.py", SOURCE), str(workspace.start_redis())]
    job = workspace.start_process([workspace.binary, "record", "--required", "--run", "poll", "--name", "job", "--", *command], stdout=subprocess.PIPE)
    process_id = int(job.stdout.readline())
    if not IS_CONTROL:
        time.sleep(0.5)  # the signal must arrive inside the last pause of 2 s
        os.kill(process_id, signal.SIGHUP)
    check_setup(job.wait(60) == 1, "job did not exit with 1")
    cause = workspace.read_json("why", "poll", "--stacks=false")[0]["cause"] or {}
    print(cause.get("description"))
    return cause.get("kind") == "timeout", "timeout", cause.get("kind")


run_scenario(check_scenario)
