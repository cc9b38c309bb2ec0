from harness import IS_CONTROL, PYTHON, Workspace, run_scenario
from why import explain_failure

SOURCE = """import os, sys, traceback
try:
    open("optional.conf")
except OSError as error:
    %s
if "SITE" not in os.environ:
    sys.exit(1)
"""


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    script_path = workspace.write_file("job.py", SOURCE % ("print(error, file=sys.stderr)" if IS_CONTROL else "traceback.print_exc()"))
    cause = explain_failure(workspace, "run", [PYTHON, script_path])
    return cause.get("confidence") != "confirmed", "the handled ENOENT is not confirmed", cause


run_scenario(check_scenario)
