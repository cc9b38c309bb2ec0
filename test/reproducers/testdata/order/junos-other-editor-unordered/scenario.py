from harness import IS_CONTROL, run_scenario
from junos import Device
from order import check_replay_order, run_cause, run_effect, start_two_clients


def check_scenario(workspace):
    first, second = start_two_clients(workspace, "run", Device().setup_source)
    run_cause(first, "send_command('configure')")
    if IS_CONTROL:
        first.run_step("send_command('set interfaces ge-0/0/1 description uplink')")
    run_effect(second, "send_command('configure')", "Users currently editing")
    is_right, actual = check_replay_order(workspace, "run", [first, second])
    return is_right, "the effect follows its cause", actual


run_scenario(check_scenario)
