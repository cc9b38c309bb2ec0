"""Another script kills the child of a shell script, whose PID it reads from a file."""
import os
import time

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario, wait_until


def check_sender(workspace: Workspace) -> tuple:
    workspace.write_file("worker.py", "import os, time\nopen('worker.pid', 'w').write(str(os.getpid()))\ntime.sleep(60)\n")
    job = workspace.start_process([workspace.binary, "record", "--required", "--run", "killed", "--name", "job", "--", "bash", "-c", f"set -e; {PYTHON} worker.py; echo finished"])
    wait_until(lambda: os.path.exists(workspace.get_path("worker.pid")), "start of the worker")
    time.sleep(1)
    workspace.record_command("killed", "cleanup", ["bash", "-c", f"kill -{'TERM' if IS_CONTROL else 'KILL'} $(cat worker.pid)"])
    check_setup(job.wait(60) != 0, "job exited with 0")
    output = workspace.run_reprise("why", "killed", "--stacks=false").stdout
    print(output)
    is_named = "cause: killed" in output
    return is_named, "the cause is killed", "the same" if is_named else "another cause"


run_scenario(check_sender)
