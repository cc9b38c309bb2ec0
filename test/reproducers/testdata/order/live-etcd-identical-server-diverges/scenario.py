from clients import format_etcdctl_command, replay_live
from harness import IS_CONTROL, run_scenario

# Each case is a set-up and the request that diverges.
CASES = {
    "lease-list": ("$etcdctl lease grant 900; $etcdctl lease grant 600", "$etcdctl lease list"),
    "expired-lease-list": ("""lease_id=$($etcdctl lease grant 2 | cut -d ' ' -f 2)
        until $etcdctl lease timetolive $lease_id | grep expired; do sleep 1; done""", "$etcdctl lease list"),
    "compacted-read": ("$etcdctl put mtu 1; $etcdctl put mtu 2; $etcdctl compact 3", "! $etcdctl get mtu --rev 2"),
    "snapshot": ("$etcdctl put mtu 1", "$etcdctl snapshot save backup.db"),
}


def check_scenario(workspace):
    diverged = []
    for name, (setup, trigger) in CASES.items():
        port, scratch_port = workspace.start_etcd(), workspace.start_etcd()
        script = f"etcdctl='{' '.join(format_etcdctl_command(port))}'; {setup}; {'true' if IS_CONTROL else trigger}"
        workspace.record_command(name, "operator", ["sh", "-c", script])
        if replay_live(workspace, name, port, scratch_port) != 0:
            diverged.append(name)
    return not diverged, "every case is reproduced on an identical, empty etcd", f"diverged cases: {diverged}"


run_scenario(check_scenario)
