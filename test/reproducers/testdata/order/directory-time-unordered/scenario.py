import os

from harness import IS_CONTROL, run_scenario
from order import check_replay_order, run_cause, run_effect, start_two_clients


def check_scenario(workspace):
    os.mkdir(workspace.get_path("spool"))
    os.utime(workspace.get_path("spool"), (0, 0))
    first, second = start_two_clients(workspace, "run", "import os")
    condition = "bool(os.listdir('spool'))" if IS_CONTROL else "os.stat('spool').st_mtime > 0"
    second.run_step(condition, "False")
    run_cause(first, "open('spool/job', 'w').close()")
    run_effect(second, condition, "True")
    is_right, actual = check_replay_order(workspace, "run", [first, second])
    return is_right, "the effect follows its cause", actual


run_scenario(check_scenario)
