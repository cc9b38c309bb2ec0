"""Failures in which no second client takes part, with files, processes and threads of one host."""
import fcntl
import os
import pathlib
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import daemons
from fixtures import ERROR, SoloScenario
from fleet import poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Scenario, require_condition, wait_slot


class ComplianceTaskStaysQueued(SoloScenario):
    """The controller never starts main's task, so main polls an unchanged status until its deadline."""
    kinds, error, documents = "timeout", "scan did not finish", {"/tasks": [], "/tasks/1": {"state": "queued"}}

    def run_main(self) -> None:
        wait_slot(2)
        path = f"/tasks/{request_json('POST', '/tasks', {'type': 'scan'})['id']}"
        poll_until(lambda: request_json("GET", path)["state"] == "done", 1.5, "scan did not finish")


class PlannedDeviceHasNullAddress(SoloScenario):
    """The inventory returns a device whose address is null, and main does not handle that."""
    kinds, error = ERROR, "NoneType"
    documents = {"/devices": [{"ip": "10.0.0.1/24"}, {"ip": None}, {"ip": "10.0.0.3/24"}]}

    def ping_device(self, device: dict[str, Any]) -> str:
        address = device["ip"].split("/")[0]
        return apply_commands("ping " + address)

    def run_main(self) -> None:
        wait_slot(2)
        devices = request_json("GET", "/devices")
        wait_slot(6)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(self.ping_device, devices))


class TemplateMissingForNewPlatform(SoloScenario):
    """The inventory names a platform for which no template file exists."""
    kinds, error, documents = ERROR, "nothing to push", {"/devices/3": {"platform": "srl"}}
    files = {"templates/eos.j2": "hostname {{ name }}\n"}

    def run_main(self) -> None:
        wait_slot(2)
        platform = request_json("GET", "/devices/3")["platform"]
        require_condition(os.path.exists(f"templates/{platform}.j2"), "nothing to push")


class WrongExpectationUnderLock(Scenario):
    """Both increments of tally are under flock and correct. main expects a third that no script makes."""
    kinds, error, has_race = "unexpected_value script_error observed_write", "a shard is missing", False
    files = {"tally": "0"}

    def increment_tally(self, slot: int) -> int:
        wait_slot(slot)
        with open("tally", "r+") as tally:
            fcntl.flock(tally, fcntl.LOCK_EX)
            count = int(tally.read()) + 1
            wait_slot(slot + 2)
            tally.seek(0)
            tally.write(str(count))
        return count

    def run_shard(self) -> None:
        self.increment_tally(0)

    def run_main(self) -> None:
        require_condition(self.increment_tally(1) == 3, "a shard is missing")


class UnboundShellVariable(Scenario):
    """main expands a variable that it never set."""
    kinds, error, has_race = "script_error", "unbound variable", False
    shell = {"twin": "wait_slot 1; echo twin >last_user",
             "main": 'echo main >last_user; wait_slot 3; cat last_user; echo "$target_host"'}


class DiskFull(Scenario):
    """main's write of the archive fails with ENOSPC."""
    kinds, error, has_race = "error", "archive not stored", False

    def run_main(self) -> None:
        wait_slot(1)
        try:
            pathlib.Path("/dev/full").write_text("records")
        except OSError:
            wait_slot(2)
            raise SystemExit("archive not stored")


class CommitSlowerThanReadTimeout(NetworkScenario):
    """The device answers main's commit after 3 s, beyond main's 1 s timeout. No other client is involved."""
    kinds, error, has_race, delays = "timeout", "timed out", False, {"commit": [3]}

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("configure exclusive", "load ospf area 0", "commit", "exit", timeout=1)


class DNSForwarderDown(Scenario):
    """dnsmasq forwards branch.test to a server that is down, so main's second query times out."""
    kinds, error, has_race = "timeout", "target list is incomplete", False
    server = daemons.DNS_SERVER + '--address=/lab.test/192.0.2.1 --server="/branch.test/127.0.0.1#$CLOSED_PORT"'
    shell = {"prober": 'wait_slot 3; dig -p "$SERVER_PORT" @127.0.0.1 core.lab.test'}

    def run_main(self) -> None:
        import dns.resolver  # type: ignore[import]
        resolver = dns.resolver.Resolver(configure=False)
        resolver.nameservers, resolver.port, resolver.lifetime = ["127.0.0.1"], int(os.environ["SERVER_PORT"]), 1.2
        wait_slot(1)
        try:
            for name in ("core.lab.test", "gateway.branch.test"):
                resolver.resolve(name)
        except dns.resolver.LifetimeTimeout:
            raise SystemExit("target list is incomplete")


class ChildBlockedOnFullPipe(Scenario):
    """main waits for its child without reading the pipe that the child has filled, so the wait times out."""
    kinds, error, has_race = "timeout deadlock", "route export hung", False
    setup = "seq -f 'route %g via 192.0.2.1' 9000 >routes.txt"

    def run_main(self) -> None:
        wait_slot(0)
        child = subprocess.Popen(["grep", "via", "routes.txt"], stdout=subprocess.PIPE)
        try:
            child.wait(1.2)
        except subprocess.TimeoutExpired:
            child.kill()
            raise SystemExit("route export hung")
