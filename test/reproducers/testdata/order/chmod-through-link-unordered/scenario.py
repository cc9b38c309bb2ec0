import os

from harness import IS_CONTROL, Workspace, run_scenario
from order import check_replay_order, run_cause, run_effect, start_two_clients


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    os.symlink(workspace.write_file("tool", ""), workspace.get_path("link"))
    first, second = start_two_clients(workspace, "run", "import os")
    second.run_step("os.access('tool', os.X_OK)", "False")
    run_cause(first, f"os.chmod('{'tool' if IS_CONTROL else 'link'}', 0o755)")
    run_effect(second, "os.access('tool', os.X_OK)", "True")
    is_right, actual = check_replay_order(workspace, "run", [first, second])
    return is_right, "the effect follows its cause", actual


run_scenario(check_scenario)
