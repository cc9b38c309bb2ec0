from harness import IS_CONTROL, Workspace, check_setup, run_scenario
from live import format_etcdctl_command, run_live_replay

SCRIPT = r"""revision=$(etcdctl --endpoints "$1" get leader -w json | jq ".kvs[0].$2_revision")
printf '%s("leader") = "%s"\n\nput leader third\n\n\n' "$2" "$revision" | etcdctl --endpoints "$1" txn
"""


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    ports = workspace.start_etcd(), workspace.start_etcd()
    for arguments in "put temporary 1", "del temporary":
        workspace.run_checked(format_etcdctl_command(ports[1], *arguments.split()))
    for port in ports:
        for value in "first", "second":
            workspace.run_checked(format_etcdctl_command(port, "put", "leader", value))
    output = workspace.record_command("run", "client", ["sh", "-c", SCRIPT, "sh", f"127.0.0.1:{ports[0]}", "mod" if IS_CONTROL else "create"])
    check_setup("SUCCESS" in output, "the recorded transaction failed")
    status = run_live_replay(workspace, "run", *ports)
    return status == 0, "status 0 with the same keys at other revisions", f"status {status}"


run_scenario(check_scenario)
