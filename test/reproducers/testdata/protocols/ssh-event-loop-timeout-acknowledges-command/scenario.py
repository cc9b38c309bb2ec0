import os

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario
from ssh_server import start_sshd

CLIENT_SOURCE = '''import asyncio, asyncssh, sys
async def run_command(port, key_path, command):
    async with asyncssh.connect("127.0.0.1", int(port), known_hosts=None, client_keys=[key_path]) as connection:
        process = await connection.create_process(command)
        await process.stdout.readline()
        try:
            await asyncio.wait_for(process.wait(), 3)
        except asyncio.TimeoutError:
            print("timeout")
asyncio.run(run_command(*sys.argv[1:]))
'''


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    port, resume_path = start_sshd(workspace)[-2], workspace.get_path("resume")
    os.mkfifo(resume_path)
    redirection = "" if IS_CONTROL else ">/dev/null 2>&1"
    with open(resume_path, "r+b", buffering=0):  # the command blocks until this closes
        command = f"exec <{resume_path}; echo started; exec {redirection}; read line"
        output = workspace.record_command("run", "deploy", [PYTHON, "-c", CLIENT_SOURCE, port, workspace.get_path("key"), command])
        check_setup(output == "timeout\n", "the client had no timeout")
    outcomes = [request["outcome"] for request in workspace.read_json("history", "run", "--peer", f"127.0.0.1:{port}")]
    return outcomes == ["unknown"], "the outcome unknown for the command that still runs", outcomes


run_scenario(check_scenario)
