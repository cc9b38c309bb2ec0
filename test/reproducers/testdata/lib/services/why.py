"""Records a failing script and returns what why says about it."""
from harness import Workspace, check_setup


def explain_failure(workspace: Workspace, run_name: str, command: list[str]) -> dict:
    """Returns the cause in the JSON of why, or {}."""
    recorded = workspace.run_reprise("record", "--required", "--run", run_name, "--name", "job", "--", *command)
    check_setup(recorded.returncode != 0, f"{command} exited with 0")
    return workspace.read_json("why", run_name, "--stacks=false", "--experiment-timeout=60s")[0]["cause"] or {}
