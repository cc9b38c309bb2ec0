from clients import format_redis_setup
from harness import IS_CONTROL, DelayProxy, Workspace, check_setup, run_scenario


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ports = workspace.start_redis(), workspace.start_redis()
    for port in ports:
        workspace.run_checked(["redis-cli", "-p", str(port), "ping"])
    proxy = DelayProxy(ports[0])
    client = workspace.start_client("run", "client", format_redis_setup(proxy.port, timeout=2))
    if not IS_CONTROL:
        proxy.connections[0]["reply"].clear()
    client.run_step("database.xadd('events', {'vlan': 1})", "-0" if IS_CONTROL else "Timeout")
    client.run_step("database.xlen('events')", "1")
    client.stop_process()
    replay = workspace.run_reprise("replay", "run", "--live", f"127.0.0.1:{proxy.port}=127.0.0.1:{ports[1]}")
    print(replay.stderr)
    check_setup(replay.returncode in (0, 1, 3), f"the live replay exited with {replay.returncode}")
    recorded_state, scratch_state = (workspace.run_checked(["redis-cli", "-p", str(port), "xrange", "events", "-", "+"]).split() for port in ports)
    is_right = replay.returncode == 3 or replay.returncode == 0 and recorded_state == scratch_state
    return is_right, f"status 3, or status 0 with {recorded_state}", f"status {replay.returncode} with {scratch_state}"


run_scenario(check_scenario)
