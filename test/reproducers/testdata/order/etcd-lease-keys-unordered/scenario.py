from harness import IS_CONTROL, run_scenario
from order import check_replay_order, format_shell_step, run_cause, run_effect, start_two_clients


def check_scenario(workspace):
    command = f"etcdctl --endpoints 127.0.0.1:{workspace.start_etcd()}"
    lease_id = workspace.run_checked(f"{command} lease grant 600".split()).split()[1]
    first, second = start_two_clients(workspace, "run", "pass")
    run_cause(first, format_shell_step(f"{command} put --lease {lease_id} member 1"), "OK")
    run_effect(second, format_shell_step(f"{command} get member" if IS_CONTROL else f"{command} lease timetolive --keys {lease_id}"), "member")
    is_right, actual = check_replay_order(workspace, "run", [first, second])
    return is_right, "the effect follows its cause", actual


run_scenario(check_scenario)
