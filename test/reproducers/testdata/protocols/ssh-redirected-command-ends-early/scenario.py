import os

from harness import IS_CONTROL, Workspace, check_setup, run_scenario, wait_until
from order import format_edge, list_edges_between_scripts
from ssh_server import start_sshd


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ssh = start_sshd(workspace)
    state_path, started_path, resume_path = workspace.write_file("state", "old"), workspace.get_path("started"), workspace.get_path("resume")
    os.mkfifo(resume_path)
    redirection = "" if IS_CONTROL else f"exec >{workspace.get_path('deploy.log')} 2>&1"
    script_path = workspace.write_file("deploy.sh", f"{redirection}\ntouch {started_path}\nread line <{resume_path}\necho new >{state_path}\n")
    deployment = workspace.start_process([workspace.binary, "record", "--required", "--run", "run", "--name", "deploy", "--", *ssh, f"bash {script_path}"])
    wait_until(lambda: os.path.exists(started_path), "start of deploy.sh")
    check_setup(workspace.record_command("run", "check", [*ssh, f"cat {state_path}"]) == "old", "check did not read the old state")
    with open(resume_path, "w") as resume:
        resume.write("\n")
    check_setup(deployment.wait(120) == 0, "deploy.sh failed")
    edges = [edge for edge in list_edges_between_scripts(workspace, "run") if edge["from"].startswith("deploy:") and edge["confidence"] == "likely" and edge["rule"] == "timing"]
    return not edges, "no likely edge from the command that was still running", [f"{format_edge(edge)} {edge['evidence']}" for edge in edges]


run_scenario(check_scenario)
