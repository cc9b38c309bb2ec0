"""Timeouts in which another client takes part, with etcd."""
from typing import Any

from fixtures import WAIT
from fleet import FleetScenario, connect_etcd, get_etcd_key, poll_until
from operations import NetworkScenario
from scenario import Device, Scenario, wait_slot


class EtcdctlMutexHeldByRebalance(NetworkScenario):
    """rebalance holds the etcd mutex of the fabric for 3.5 s, so `timeout` ends main's `etcdctl lock`."""
    kinds, error = WAIT, "drain did not start"
    shell = {"rebalance": 'wait_slot 0; etcdctl lock "$PREFIX/fabric" sleep 3.5',
             "main": """wait_slot 4; timeout 1.5 etcdctl lock "$PREFIX/fabric" true 2>>jobs.log ||
exit_with_error 'drain did not start'"""}


class ApprovalSweptBeforePoll(NetworkScenario):
    """janitor deletes the prefix that contains approver's flag before main polls for it, so main times out."""
    kinds, error = "observed_write overwritten_write write_conflict", "approval never arrived"
    bystanders = ("telemetry", "approver")
    shell = {"approver": 'wait_slot 0; etcdctl put "$PREFIX/changes/88/approved" yes',
             "janitor": 'wait_slot 3; etcdctl del --prefix "$PREFIX/changes/"'}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(7)
        poll_until(lambda: client.get(get_etcd_key("changes/88/approved"))[0], 1, "approval never arrived")


class EtcdLockHeldByRollout(FleetScenario):
    """rollout holds the lock of `etcdctl lock` while its command runs, so timeout(1) ends main's wait for it."""
    kinds, error, etcd_values = "lock_wait", "hotfix was not applied", {"fabric/version": "7"}
    files = {"rollout.sh.inc": 'for n in 1 2 3; do echo "upgrade leaf$n" | nc -N 127.0.0.1 "$DEVICE_PORT"; done'}
    delays = {"upgrade": [1.1] * 3}
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/mutex" sh rollout.sh.inc',
             "main": """wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/mutex" etcdctl put "$PREFIX/fabric/version" 8 \\
2>/dev/null || exit_with_error 'hotfix was not applied'"""}


class EtcdWatchStartedLate(FleetScenario):
    """agent puts the key between main's get and the start of main's watch, so the watch never reports it."""
    kinds, error, control_slots = "early_read timeout", "drain was not confirmed", {"agent": 5}
    etcd_values = {"drain/leaf3": "requested"}
    shell = {"agent": 'open_device; wait_slot 3; send_command drain; etcdctl put "$PREFIX/drain/leaf3" done',
             "main": """wait_slot 0; [[ $(etcdctl get --print-value-only "$PREFIX/drain/leaf3") == done ]] && exit
call_api PUT /status/leaf3 '"waiting"'; wait_slot 5
timeout 1.6 etcdctl watch "$PREFIX/drain/leaf3" >events.txt || true
grep -q done events.txt || exit_with_error 'drain was not confirmed'"""}


class EtcdLockHeld(Scenario):
    """rollout holds the etcd lock `deploy`, so main's `etcdctl lock` is ended by timeout(1)."""
    kinds, error = "lock_wait", "deployment window missed"
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/deploy" sleep 3.5',
             "main": 'wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/deploy" true ||\n'
                     'exit_with_error "deployment window missed"'}


class EtcdLeaseLock(FleetScenario):
    """rebalancer holds the etcd key with a lease during a slow device command, so main's transactions never win it."""
    kinds, error, etcd_values = "lock_wait", "change window missed", {"pods/1/owner": "noc"}
    delays = {"rebalance": [3]}

    def acquire_lock(self, client: Any, owner: str) -> Any:
        key, lease = get_etcd_key("locks/pod1"), client.lease(30)
        is_acquired, _ = client.transaction([client.transactions.create(key) == 0],
                                            [client.transactions.put(key, owner, lease)], [])
        return lease if is_acquired else lease.revoke()

    def run_rebalancer(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        lease = self.acquire_lock(client, "rebalancer")
        Device().send_command("rebalance ecmp")
        lease.revoke()

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(4)
        poll_until(lambda: self.acquire_lock(client, "main"), 1, "change window missed", 0.3).revoke()


class EtcdctlLockHeldByDrain(NetworkScenario):
    """drain runs a long command under `etcdctl lock`, so main's `etcdctl lock` is killed by timeout."""
    kinds, error = "lock_wait timeout", "maintenance step timed out"
    shell = {"drain": 'wait_slot 0; etcdctl lock "$PREFIX/spine" sleep 4',
             "main": """wait_slot 5; timeout 1.5 etcdctl lock "$PREFIX/spine" true 2>/dev/null ||
exit_with_error 'maintenance step timed out'"""}


class LeaderLeaseOutlivesProcess(NetworkScenario):
    """previous exited without revoking its 60 s leader lease, so main's election transaction never succeeds."""
    kinds, error = "lock_wait timeout", "still on standby"

    def run_previous(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        client.put(get_etcd_key("leader"), "controller-a", client.lease(60))

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        poll_until(lambda: client.put_if_not_exists(get_etcd_key("leader"), "controller-b"), 1, "still on standby")


class CleanupRemovesAcknowledgement(NetworkScenario):
    """janitor deletes the acknowledgement prefix after agent wrote to it and before main begins to poll."""
    kinds, error = "observed_write overwritten_write timeout", "no acknowledgement in time"
    control_slots = {"agent": 0}
    shell = {"agent": 'wait_slot 1; etcdctl put "$PREFIX/acks/tor4" applied',
             "janitor": 'wait_slot 4; etcdctl del --prefix "$PREFIX/acks/"',
             "main": """wait_slot 7; for attempt in 1 2 3; do
[[ -n $(etcdctl get --print-value-only "$PREFIX/acks/tor4") ]] && exit; sleep 0.3; done
exit_with_error 'no acknowledgement in time'"""}
