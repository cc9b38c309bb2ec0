"""Races and half-applied changes, with a device's command line."""
import json
import os
import pathlib
import shutil
from typing import Any, Optional

from fixtures import OVERWRITE
from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, require_condition, wait_slot


class DryRunDiscardsPendingPolicy(NetworkScenario):
    """dryrun discards the shared candidate between main's two loads, so main commits only the second half."""
    kinds, error = OVERWRITE + " half_applied", "device rejected"
    shell = {"dryrun": "open_device; wait_slot 3; run_cli load snmp contact noc; run_cli compare; run_cli discard"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load policy transit reject-bogons")
        request_json("PUT", "/changes/12", {"state": "staging"})
        wait_slot(6)
        apply_commands("load import peer1 transit", "commit", "show import peer1", "show policy transit")


class CanaryRollbackRevertsResolver(NetworkScenario):
    """canary rolls back to a checkpoint from before main's change, so main's post-check reads the old resolver."""
    kinds, error, documents = OVERWRITE + " lost_update", "post-check failed", {"dns server": "10.0.0.1"}
    other_run = ("canary",)
    shell = {"main": """open_device; wait_slot 3; run_cli set dns server 10.0.0.2; call_api PUT /tickets/5 '"applied"'
wait_slot 8; [[ $(run_cli show dns server) == 10.0.0.2 ]] || exit_with_error 'post-check failed'"""}

    def run_canary(self) -> None:
        wait_slot(1)
        apply_commands("checkpoint", "set qos et1 strict")
        wait_slot(5)
        apply_commands("rollback")


class FixedStagingNameSwapsLoopback(NetworkScenario):
    """leaf2 renders into the same staging file after main, so main pushes the loopback address of leaf2."""
    kinds, error = OVERWRITE, "reachability test failed"
    shell = {"leaf2": "wait_slot 3; echo 10.255.0.2 >staged.cfg; call_api PUT /rendered/leaf2 '{}'",
             "main": """open_device; wait_slot 1; echo 10.255.0.1 >staged.cfg; call_api PUT /rendered/leaf1 '{}'
wait_slot 6; run_cli set address lo0 "$(cat staged.cfg)"; run_cli save
run_cli show address lo0 | grep -qx 10.255.0.1 || exit_with_error 'reachability test failed'"""}


class ReconcilerRemovesVlan(FleetScenario):
    """reconciler deletes main's new VLAN from the device, because main has not yet added it to the inventory."""
    kinds, error = "overwritten_write write_conflict", "port assignment was rejected"
    documents = {"/vlans": [10], "vlan 10": "users"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["show", "vlans"]:
            return " ".join(key.split()[1] for key in state if key.startswith("vlan "))
        if words[:2] == ["set", "access"] and f"vlan {words[3]}" not in state:
            return "% Invalid value"
        return None

    def run_reconciler(self) -> None:
        device = Device()
        wait_slot(3)
        for vid in set(map(int, device.send_command("show vlans").split())) - set(get_json("/vlans")):
            device.send_command(f"delete vlan {vid}")

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set vlan 44 cameras")
        wait_slot(6)
        call_api("POST", "/vlans", 44)
        require_condition(device.send_command("set access ge9 44") == "ok", "port assignment was rejected")


class DeviceRollbackRevertsOther(FleetScenario):
    """canary rolls the device back to a checkpoint that it took before main's change, which removes that change."""
    kinds, error = "lost_update overwritten_write", "post-check: 1 test failed"
    documents = {"route 10.9.0.0/16": "none"}
    shell = {"canary": """open_device; wait_slot 0; send_command checkpoint before; send_command set ospf cost 50
wait_slot 5; send_command rollback before"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "checkpoint":
            state["checkpoint"] = dict(state)
        if words[0] == "rollback":
            state.update(state.pop("checkpoint"))
        return None

    def run_main(self) -> None:
        device = Device()
        wait_slot(2)
        device.send_command("set route 10.9.0.0/16 192.0.2.9")
        device.send_command("commit")
        wait_slot(8)
        expected = {"route 10.9.0.0/16": "192.0.2.9", "system uptime": "41d"}
        failure_count = sum(device.send_command(f"show {key}") != value for key, value in expected.items())
        require_condition(not failure_count, f"post-check: {failure_count} test failed")


class ChangeAbandonedHalfway(FleetScenario):
    """rekey changed the key on one end of a link, timed out on a request and skipped the other end; main sees both."""
    kinds, error = "half_applied", "adjacency would not form"
    documents, delays = {"auth-key pe1": "old", "auth-key pe2": "old"}, {"PUT /progress": [1.5]}
    shell = {"main": """open_device; wait_slot 8; first=$(send_command show auth-key pe1)
second=$(send_command show auth-key pe2); [[ $first == "$second" ]] || exit_with_error 'adjacency would not form'"""}

    def run_rekey(self) -> None:
        device = Device()
        wait_slot(1)
        try:
            for router in ("pe1", "pe2"):
                device.send_command(f"set auth-key {router} new")
                call_api("PUT", "/progress/rekey", router, timeout=0.6)
        except OSError as error:
            print("warning:", error)


class DeviceOverwrittenAcrossRuns(Scenario):
    """baseline, in another run, sets the port's VLAN between main's write and its verification."""
    kinds, error, other_run = "overwritten_write", "verification failed", ("baseline",)

    def run_baseline(self) -> None:
        wait_slot(2)
        Device().send_command("set port eth3 vlan 1")

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set port eth3 vlan 310")
        device.send_command("set port eth4 vlan 320")
        wait_slot(4)
        vlans = [device.send_command(f"show port {port} vlan") for port in ("eth3", "eth4")]
        require_condition(vlans == ["310", "320"], "verification failed")


class DeviceContextInterleaved(FleetScenario):
    """labeler selects another interface on the shared console between main's `interface` and `shutdown` commands."""
    kinds, error = "write_conflict overwritten_write", "port is still forwarding"
    documents = {"status ge1": "up", "status ge2": "up"}
    shell = {"labeler": "open_device; wait_slot 3; send_command interface ge2; send_command description printer",
             "main": """open_device; wait_slot 0; send_command interface ge1; send_command description quarantined
wait_slot 6; send_command shutdown; send_command end
[[ $(send_command show status ge1) == down ]] || exit_with_error 'port is still forwarding'"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "interface":
            state["context"] = words[1]
        if words[0] == "shutdown":
            state["status " + state["context"]] = "down"
        return None


class FileReadWhileRewritten(FleetScenario):
    """generator truncates devices.json and fills it after a slow query; main reads the empty file in between."""
    kinds, error = "half_applied early_read", "JSONDecodeError"
    files, documents = {"devices.json": '["edge1"]'}, {"/devices": {"results": ["edge1", "edge2"]}}
    shell = {"generator": "wait_slot 2; { wait_slot 8; call_api GET /devices; } | jq .results >devices.json"}

    def run_main(self) -> None:
        device = Device()
        wait_slot(5)
        with open("devices.json") as devices_file:
            for name in json.load(devices_file):
                device.send_command(f"ping {name}")


class SymlinkSwitchedMidDeploy(FleetScenario):
    """publisher switches the link `current` between main's reads of the variables and of the template."""
    kinds, error = "read_skew half_applied", "UndefinedError"
    files = {"v1/vars.json": '{"ntp": "a"}', "v1/base.j2": "set ntp {{ ntp }}",
             "v2/vars.json": '{"time": {"server": "a"}}', "v2/base.j2": "set ntp {{ time.server }}"}
    setup = "ln -s v1 current"
    shell = {"publisher": "wait_slot 3; ln -s v2 next; mv -T next current"}

    def run_main(self) -> None:
        import jinja2
        variables = json.loads(pathlib.Path("current/vars.json").read_text())
        device = Device()
        device.send_command("show system uptime")
        wait_slot(6)
        environment = jinja2.Environment(loader=jinja2.FileSystemLoader("current"))
        device.send_command(environment.get_template("base.j2").render(variables))


class DeviceCommitTakesOtherCandidate(FleetScenario):
    """peering left an incomplete neighbor in the shared candidate configuration, so main's commit is rejected."""
    kinds, error = "half_applied write_conflict", "commit was refused"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "commit" and "neighbor 192.0.2.7 group" in state and "neighbor 192.0.2.7 peer-as" not in state:
            return "error: configuration check-out failed"
        return None

    def run_peering(self) -> None:
        device = Device()
        wait_slot(1)
        device.send_command("set neighbor 192.0.2.7 group ix")
        wait_slot(9)
        device.send_command("set neighbor 192.0.2.7 peer-as 64501")
        device.send_command("commit")

    def run_main(self) -> None:
        device = Device()
        wait_slot(4)
        replies = [device.send_command(line) for line in ("set snmp contact noc", "set snmp location ams", "commit")]
        if any(reply.startswith("error") for reply in replies):
            raise RuntimeError("commit was refused")


class FileCleanupRemovesStaging(FleetScenario):
    """janitor, in another run, deletes empty directories, and with them the one that main made and has not filled."""
    kinds, error, other_run = "write_conflict", "backup aborted: errno 2", ("janitor",)
    files = {"backups/old/edge1.cfg": "hostname edge1"}
    shell = {"janitor": "wait_slot 3; find backups -mindepth 1 -type d -empty -delete"}

    def run_main(self) -> None:
        os.makedirs("backups/today", exist_ok=True)
        pathlib.Path("download.cfg").write_text(Device().send_command("show system uptime"))
        wait_slot(6)
        try:
            shutil.copy("download.cfg", "backups/today/edge1.cfg")
        except OSError as error:
            raise SystemExit(f"backup aborted: errno {error.errno}")


class TunnelEndsInterleaved(Scenario):
    """rekey and rollback write the keys of both ends of a tunnel in opposite orders."""
    kinds, error = "write_cycle", "link stays down"

    def set_keys(self, ends: str, key: str, slot: int) -> None:
        device = Device()
        for index, end in enumerate(ends.split()):
            wait_slot(slot + 2 * index)
            device.send_command(f"set tunnel {end} psk-id {key}")

    def run_rekey(self) -> None:
        self.set_keys("near far", "k2027", 0)

    def run_rollback(self) -> None:
        self.set_keys("far near", "k2026", 1)

    def run_main(self) -> None:
        wait_slot(6)
        device = Device()
        keys = [device.send_command(f"show tunnel {end} psk-id") for end in ("near", "far")]
        require_condition(keys[0] == keys[1], "link stays down")


class RollbackRevertsOtherChange(NetworkScenario):
    """canary rolls the device back to a checkpoint that predates main's route, which removes that route."""
    kinds, error, documents = "overwritten_write lost_update", "cutover check failed", {"route default": "isp1"}
    shell = {"canary": """open_device; wait_slot 0; run_cli checkpoint; run_cli set sflow rate 512; wait_slot 6
run_cli rollback""", "main": """open_device; wait_slot 3; run_cli set route default isp2
call_api PUT /cutovers/1 '"applied"'; wait_slot 9
run_cli show route default | grep -q isp2 || exit_with_error 'cutover check failed'"""}


class DryRunDropsHalfOfCandidate(NetworkScenario):
    """dryrun discards the shared candidate between main's two loads, so main commits half of its change."""
    kinds, error = "half_applied overwritten_write write_conflict", "device rejected"
    shell = {"dryrun": "open_device; wait_slot 4; run_cli load ntp server 10.0.0.1; run_cli compare; run_cli discard"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load vlan 40 guests")
        wait_slot(7)
        apply_commands("load access ge5 40", "commit")
        apply_commands("show access ge5", "show vlan 40")


class FixedTemporaryPathShared(NetworkScenario):
    """branch2 renders into the same temporary file as main, so main pushes the configuration of another device."""
    kinds, error = "overwritten_write write_conflict", "identity check failed"
    shell = {"branch2": "wait_slot 4; echo 'set system name br2' >candidate.cfg",
             "main": """wait_slot 1; echo 'set system name br1' >candidate.cfg; open_device; run_cli checkpoint
wait_slot 7; run_cli "$(cat candidate.cfg)"
[[ $(run_cli show system name) == br1 ]] || exit_with_error 'identity check failed'"""}


class CommitActivatesForeignCandidate(NetworkScenario):
    """labels commits the shared candidate while it holds only main's first line, so main's pre-check fails."""
    kinds, error, documents = "half_applied write_conflict", "management path lost", {"filter mgmt": "permit"}
    shell = {"labels": "open_device; wait_slot 4; run_cli load description ge1 uplink; run_cli commit"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load filter mgmt deny")
        wait_slot(7)
        require_condition(apply_commands("show filter mgmt") == "permit", "management path lost")
        apply_commands("load exception noc permit", "commit")


class ReconcilerRestoresOldIntent(NetworkScenario):
    """reconciler applies the old intent between main's change of the device and main's update of the inventory."""
    kinds, error = "overwritten_write half_applied stale_write", "smoke test failed"
    documents = {"/ports/6": {"vlan": 10}}
    shell = {"reconciler": "open_device; wait_slot 4; run_cli set vlan ge6 \"$(call_api GET /ports/6 | jq .vlan)\""}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("set vlan ge6 55")
        wait_slot(7)
        request_json("PATCH", "/ports/6", {"vlan": 55})
        require_condition(apply_commands("show vlan ge6") == "55", "smoke test failed")


class SharedCandidateDiscarded(Scenario):
    """validator's `discard` clears the shared candidate configuration between main's edit and its commit."""
    kinds, error = "overwritten_write", "post-check failed"
    documents = {"candidate": {}, "mtu ae0": "1500"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "set":
            state["candidate"][" ".join(words[1:-1])] = words[-1]
            return "ok"
        if words[0] == "commit":
            state.update(state["candidate"])
        if words[0] in ("commit", "discard"):
            state["candidate"] = {}
        return None

    def run_validator(self) -> None:
        device = Device()
        wait_slot(2)
        for command in ("set description ae9 test", "validate", "discard"):
            device.send_command(command)

    def run_main(self) -> None:
        device = Device()
        device.send_command("set mtu ae0 9100")
        wait_slot(5)
        device.send_command("commit")
        require_condition(device.send_command("show mtu ae0") == "9100", "post-check failed")
