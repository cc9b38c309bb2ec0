"""Locks that expire or are removed while held."""
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, connect_redis, require_condition, wait_slot


class ExpiredRedisLease(Scenario):
    """main's lock lease:dns expires during its work and second takes it, so main's release fails."""
    kinds, error = "expired_lock", "no longer owned"

    def run_main(self) -> None:
        wait_slot(0)
        with connect_redis().lock("lease:dns", timeout=0.5):
            wait_slot(6)

    def run_second(self) -> None:
        wait_slot(4)
        with connect_redis().lock("lease:dns", timeout=10):
            wait_slot(8)


class LockRemovedBySweeper(Scenario):
    """sweeper deletes main's lock, so rival takes it and changes the device while main still relies on the lock."""
    kinds, error = "broken_lock overwritten_write", "drift detected"
    shell = {"sweeper": "wait_slot 1; call_redis del mutex:core"}

    def set_banner(self, banner: str, slot: int) -> str:
        client, device = connect_redis(), Device()
        require_condition(client.set("mutex:core", banner, nx=True, ex=60), "busy")
        device.send_command(f"set banner {banner}")
        wait_slot(slot)
        current = device.send_command("show banner")
        client.delete("mutex:core")
        return current

    def run_rival(self) -> None:
        wait_slot(4)
        self.set_banner("green", 8)

    def run_main(self) -> None:
        require_condition(self.set_banner("blue", 6) == "blue", "drift detected")


class MutexExpiresDuringSlowCommit(NetworkScenario):
    """main's Redis lock expires during a slow commit; qos acquires it and changes the queue that main verifies."""
    kinds, error, delays = "expired_lock broken_lock overwritten_write", "verification mismatch", {"commit": [2]}

    def run_qos(self) -> None:
        wait_slot(3)
        with connect_redis().lock("lock:pe1", timeout=10, blocking_timeout=5):
            apply_commands("set queue ge1 bulk")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.set("lock:pe1", "main", nx=True, px=900)
        apply_commands("load queue ge1 voice", "commit")
        require_condition(apply_commands("show queue ge1") == "voice", "verification mismatch")
        client.delete("lock:pe1")
