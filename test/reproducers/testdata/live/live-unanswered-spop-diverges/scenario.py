from clients import format_redis_setup
from harness import IS_CONTROL, DelayProxy, Workspace, run_scenario
from live import run_live_replay


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ports = workspace.start_redis(), workspace.start_redis()
    for port in ports:
        workspace.run_checked(["redis-cli", "-p", str(port), "sadd", "pool", *[f"vlan{index}" for index in range(200)]])
    proxy = DelayProxy(ports[0])
    client = workspace.start_client("run", "client", format_redis_setup(proxy.port, timeout=2))
    client.run_step("len(database.smembers('pool'))", "200")
    if not IS_CONTROL:
        proxy.connections[0]["reply"].clear()
    client.run_step("database.spop('pool', 4)", "vlan" if IS_CONTROL else "Timeout")
    client.run_step("len(database.smembers('pool'))", "196")
    client.stop_process()
    status = run_live_replay(workspace, "run", proxy.port, ports[1])
    return status == 0, "status 0 with an identical scratch service", f"status {status}"


run_scenario(check_scenario)
