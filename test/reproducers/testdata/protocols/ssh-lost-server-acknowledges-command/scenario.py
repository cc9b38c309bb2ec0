import os
import signal
import subprocess

from harness import IS_CONTROL, Workspace, check_setup, run_scenario
from ssh_server import start_sshd


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ssh, resume_path = start_sshd(workspace), workspace.get_path("resume")
    os.mkfifo(resume_path)
    redirection = "" if IS_CONTROL else ">/dev/null 2>&1"
    with open(resume_path, "r+b", buffering=0):  # the command blocks until this closes
        command = f"exec <{resume_path}; echo $PPID; exec {redirection}; read line"
        client = workspace.start_process([workspace.binary, "record", "--required", "--run", "run", "--name", "deploy", "--", *ssh, command], stdout=subprocess.PIPE)
        session_id = int(client.stdout.readline())
        if not IS_CONTROL:
            client.stdout.read()  # ssh closes its output at the server's EOF
        os.kill(session_id, signal.SIGKILL)
        check_setup(client.wait(120) == 255, "ssh did not report the lost connection")
    outcomes = [request["outcome"] for request in workspace.read_json("history", "run", "--peer", f"127.0.0.1:{ssh[-2]}")]
    return outcomes == ["unknown"], "the outcome unknown for the command that still runs", outcomes


run_scenario(check_scenario)
