from harness import IS_CONTROL, Workspace, run_scenario
from live import format_etcdctl_command, run_live_replay


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ports = workspace.start_etcd(), workspace.start_etcd()
    for port in () if IS_CONTROL else ports:
        for arguments in "user add root:password", "user grant-role root root", "auth enable":
            workspace.run_checked(format_etcdctl_command(port, *arguments.split()))
    workspace.record_command("run", "client", format_etcdctl_command(ports[0], "put", "key", "value", *([] if IS_CONTROL else ["--user", "root:password"])))
    status = run_live_replay(workspace, "run", *ports)
    return status == 0, "status 0 with an identical scratch service", f"status {status}"


run_scenario(check_scenario)
