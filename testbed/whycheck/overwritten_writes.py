"""Writes that another actor replaces."""
import contextlib
import json
import os
from typing import Any, Optional

import daemons
from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from shared_steps import OVERWRITE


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


class LeaseLapsesAndEnforcerResetsSpeed(NetworkScenario):
    """main's lease expires during a slow command, and enforce takes it and resets the speed that main had set."""
    kinds, error, delays = OVERWRITE + " expired_lock", "link negotiation failed", {"bounce": [2]}

    def run_enforce(self) -> None:
        wait_slot(6)
        with connect_redis().lock("lease:sw1", timeout=5):
            apply_commands("set speed et2 10g")

    def run_main(self) -> None:
        wait_slot(1)
        connect_redis().lock("lease:sw1", timeout=0.7).acquire()
        speed = apply_commands("set speed et2 25g", "bounce et2", "show speed et2")
        require_condition(speed == "25g", "link negotiation failed")


class SshSharedRemoteStaging(FleetScenario):
    """acl uploads to the same staging file on the device between main's upload and its apply command."""
    kinds, error = "overwritten_write", "change is missing from the running configuration"
    setup, server = daemons.SSH_SETUP + "; mkdir device", daemons.SSH_SERVER
    shell = {"acl": f"""wait_slot 4; echo 'acl 10 deny' | {daemons.SSH_COMMAND} "cat >$PWD/device/candidate.cfg" """}

    def run_main(self) -> None:
        client, directory = daemons.connect_ssh("current_key"), os.path.abspath("device")
        wait_slot(0)
        client.exec_command(f"echo 'ntp on' >{directory}/candidate.cfg")[1].channel.recv_exit_status()
        wait_slot(10)
        running = client.exec_command(f"cd {directory}; cat candidate.cfg >>running.cfg; cat running.cfg")[1].read()
        client.close()
        require_condition(b"ntp on" in running, "change is missing from the running configuration")


class DeviceAndDatabaseOppositeOrder(FleetScenario):
    """main and helpdesk write the database in one order and the device in the other, so the two stores disagree."""
    kinds, error = "overwritten_write write_conflict", "intent and device differ"
    postgres = "CREATE TABLE access(port text PRIMARY KEY, vlan int); INSERT INTO access VALUES ('ge5', 1)"
    shell = {"helpdesk": """open_device; wait_slot 2; query_postgres "UPDATE access SET vlan = 30 WHERE port = 'ge5'"
send_command set vlan ge5 30"""}

    def run_main(self) -> None:
        database, device = connect_postgres(), Device()
        wait_slot(0)
        run_sql(database, "UPDATE access SET vlan = %s WHERE port = %s", 20, "ge5")
        wait_slot(5)
        device.send_command("set vlan ge5 20")
        wait_slot(7)
        differences = [port for port, vlan in run_sql(database, "SELECT port, vlan FROM access")
                       if device.send_command(f"show vlan {port}") != str(vlan)]
        assert not differences, "intent and device differ"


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


class RedisStatusOverwritten(FleetScenario):
    """dispatcher writes `queued` after the worker already wrote `done`, so main polls for `done` until its deadline."""
    kinds, error = "overwritten_write lost_update", "task is still not finished"
    control_slots = {"dispatcher": 0, "worker": 7, "main": 4}
    shell = {"worker": """wait_slot 1; task=$(call_redis blpop tasks 10 | tail -1); open_device
send_command clear counters; call_redis hset "task:$task" state done"""}

    def run_dispatcher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.rpush("tasks", 55)
        call_api("PUT", "/audit/55", {"user": "noc"})
        wait_slot(4)
        client.hset("task:55", mapping={"state": "queued", "user": "noc"})

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(6)
        poll_until(lambda: client.hget("task:55", "state") == "done", 1.2, "task is still not finished")


class BgpNeverEstablished(FleetScenario):
    """hardening shuts down the port that main had just enabled, so the BGP session that main polls stays Active."""
    kinds, error = "overwritten_write timeout", "session did not establish"
    shell = {"hardening": "open_device; wait_slot 3; for port in xe6 xe7; do send_command set admin $port down; done"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe7") == "up" else "Active"
        return None

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set admin xe7 up")
        wait_slot(6)
        device.send_command("set neighbor 198.51.100.1 interface xe7")
        poll_until(lambda: device.send_command("show bgp 198.51.100.1") == "Established", 1.2,
                   "session did not establish")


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


class SharedTemporaryFile(Scenario):
    """west overwrites rendered.cfg between main's write and its read, so main uploads west's configuration."""
    kinds, error = "overwritten_write", "wrong site"
    shell = {"west": "wait_slot 2; echo site=west >rendered.cfg",
             "main": 'wait_slot 0; echo site=east >rendered.cfg; wait_slot 4\n'
                     'grep -q east rendered.cfg || exit_with_error "refusing to upload for the wrong site"'}


class SnmpSetOverwritten(FleetScenario):
    """assets sets sysLocation back to the inventory's old value between main's SET and its verifying GET."""
    kinds, error = "overwritten_write lost_update", "relocation did not take effect"
    files, server = {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}, daemons.SNMP_SERVER
    documents = {"/assets/4": {"rack": "R12"}}
    shell = {"assets": f"""rack=$(call_api GET /assets/4 | jq -r .rack); wait_slot 4
snmpset -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 s "$rack" """,
             "main": f"""wait_slot 1; snmpset -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 s R40
call_api PATCH /assets/4 '{{"rack": "R40"}}'; wait_slot 8
snmpget -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 | grep -q R40 ||
exit_with_error 'relocation did not take effect'"""}


class RedisLockExpired(FleetScenario):
    """main's lock expires during a slow device command; standard then acquires it and overwrites main's setting."""
    kinds, error, delays = "overwritten_write lost_update", "verification failed", {"save": [2]}

    def run_standard(self) -> None:
        client = connect_redis()
        wait_slot(2)
        with client.lock("lock:agg1", timeout=10, sleep=0.2):
            Device().send_command("set policer uplink 1g")

    def run_main(self) -> None:
        lock, device = connect_redis().lock("lock:agg1", timeout=1), Device()
        wait_slot(0)
        lock.acquire()
        try:
            device.send_command("set policer uplink 5g")
            device.send_command("save")
            assert device.send_command("show policer uplink") == "5g", "verification failed"
        finally:
            with contextlib.suppress(Exception):
                lock.release()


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


class FixedTemporaryPathShared(NetworkScenario):
    """branch2 renders into the same temporary file as main, so main pushes the configuration of another device."""
    kinds, error = "overwritten_write write_conflict", "identity check failed"
    shell = {"branch2": "wait_slot 4; echo 'set system name br2' >candidate.cfg",
             "main": """wait_slot 1; echo 'set system name br1' >candidate.cfg; open_device; run_cli checkpoint
wait_slot 7; run_cli "$(cat candidate.cfg)"
[[ $(run_cli show system name) == br1 ]] || exit_with_error 'identity check failed'"""}


class FlushRemovesChangePlan(NetworkScenario):
    """cachereset, in another run, flushes the Redis database that holds main's plan, so main's second phase fails."""
    kinds, error, other_run = "overwritten_write observed_write", "JSON object must be", ("cachereset",)
    shell = {"cachereset": "wait_slot 4; call_redis flushdb"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.set("plan:204", json.dumps(["set metric ae1 10"]))
        apply_commands("set metric ae1 65535")
        wait_slot(7)
        apply_commands(*json.loads(client.get("plan:204")))


class MaintenanceFlagClearedByPeer(NetworkScenario):
    """optics clears the maintenance flag that main also set, so main's guard refuses to continue."""
    kinds, error = "overwritten_write write_conflict broken_lock", "refusing to reload"
    shell = {"optics": "wait_slot 0; call_redis set maintenance:fra 1; wait_slot 5; call_redis del maintenance:fra",
             "main": """wait_slot 2; call_redis set maintenance:fra 1; open_device; run_cli install image; wait_slot 8
[[ $(call_redis exists maintenance:fra) == 1 ]] || exit_with_error 'refusing to reload'; run_cli reload"""}


class PortShutDuringConvergence(NetworkScenario):
    """powersave disables the uplink that main enabled, so the BGP session for which main waits stays idle."""
    kinds, error = "overwritten_write observed_write write_conflict", "peer did not converge"
    shell = {"powersave": "open_device; wait_slot 4; run_cli set admin xe1 down"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe1") == "up" else "Idle"
        return None

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("set admin xe1 up", "set neighbor xe1 10.0.0.2")
        wait_slot(7)
        poll_until(lambda: apply_commands("show bgp 10.0.0.2") == "Established", 1, "peer did not converge")


class JobCancelledByNewerPush(NetworkScenario):
    """hotfix replaces main's job on the controller, so the status for which main polls never appears."""
    kinds, error = "overwritten_write write_conflict", "controller did not finish"
    shell = {"hotfix": "wait_slot 4; call_api PUT /fabric/deployment '{\"revision\": 92}'"}

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/fabric/deployment", {"revision": 91})
        apply_commands("show system uptime")
        wait_slot(7)
        poll_until(lambda: get_json("/fabric/deployment")["revision"] == 91, 1, "controller did not finish")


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


class SecondLoginRevokesToken(NetworkScenario):
    """metrics logs in with the same account, which revokes main's token between main's two changes."""
    kinds, error = "overwritten_write write_conflict observed_write", "401"
    shell = {"metrics": "wait_slot 4; call_api POST /login '{\"user\": \"automation\"}'",
             "main": """wait_slot 1; token=$(call_api POST /login '{"user": "automation"}' | jq .token)
call_api PUT /firewall/objects "{\\"token\\": $token}"; wait_slot 7
call_api PUT /firewall/rules "{\\"token\\": $token}" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["token"] = state.get("token", 73100) + 1
            return 200, {"token": state["token"]}
        return (401, {}) if path.startswith("/firewall") and body["token"] != state["token"] else None


class StagingTableEmptiedByPeer(NetworkScenario):
    """west empties the shared staging table between main's load and merge, so main merges none of its rows."""
    kinds, error = "overwritten_write write_conflict", "imported 0 of 2"
    mysql = "CREATE TABLE staging(region text); CREATE TABLE neighbors(region text)"
    shell = {"west": "wait_slot 4; query_mysql \"TRUNCATE staging; INSERT INTO staging VALUES ('west')\"",
             "main": """wait_slot 1; query_mysql "TRUNCATE staging; INSERT INTO staging VALUES ('east'), ('east')"
wait_slot 7; count=$(query_mysql "INSERT INTO neighbors SELECT * FROM staging WHERE region = 'east';
SELECT row_count()"); ((count == 2)) || exit_with_error "imported $count of 2" """}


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


class ReservationAppendedToReplacedFile(Scenario):
    """pruner's `sed -i` replaces dhcp.hosts while main has it open, so main appends to the unlinked file."""
    kinds, error = "overwritten_write lost_update", "printer will not boot"
    files = {"dhcp.hosts": "kiosk,192.0.2.4\ncamera,192.0.2.5\n"}
    shell = {"pruner": "wait_slot 2; sed -i /kiosk/d dhcp.hosts",
             "main": "exec 7>>dhcp.hosts; wait_slot 5; echo printer,192.0.2.6 >&7; exec 7>&-\n"
                     "grep -q printer dhcp.hosts || exit_with_error 'printer will not boot'"}


class SecondLoginRevokesSession(Scenario):
    """inventory logs in to the controller with the same account, which revokes main's session, so main gets 401."""
    kinds, error = "overwritten_write write_conflict", "wireless rollout stopped"
    documents = {"session": 0}
    shell = {"inventory": """wait_slot 3; session=$(curl -sf -d '{"user":"automation"}' "$API/login" | jq .session)
curl -sf "$API/access-points?session=$session" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["session"] += 7919
            return 200, {"session": state["session"]}
        if "session=" in path:
            return (200, []) if path.endswith(f"={state['session']}") else (401, {"error": "invalid session"})
        return None

    def run_main(self) -> None:
        session = call_api("POST", "/login", {"user": "automation"}).json()["session"]
        for slot, site in ((0, "oslo"), (7, "lima")):
            wait_slot(slot)
            require_condition(call_api("PUT", f"/ssids/{site}?session={session}", "guest").ok,
                              "wireless rollout stopped")


class MirrorDeletesStagedConfig(Scenario):
    """mirror's `rsync --delete` removes the file that main staged in tftp/, before main computes its checksum."""
    kinds, error = "overwritten_write", "provisioning cannot start"
    files = {"golden/base.cfg": "ntp on\n", "tftp/base.cfg": "ntp on\n"}
    shell = {"mirror": "wait_slot 2; rsync -a --delete golden/ tftp/",
             "main": "cp golden/base.cfg tftp/leaf3.cfg; wait_slot 8\n"
                     "sha256sum tftp/leaf3.cfg 2>/dev/null || exit_with_error 'provisioning cannot start'"}


class SlowPollOverwritesRepair(Scenario):
    """poller stores the link state that it read before repair enabled the link, over repair's newer row."""
    kinds, error = "overwritten_write lost_update", "ticket cannot be closed"
    mysql = ("CREATE TABLE link_state(port char(3) PRIMARY KEY, state text);"
             "INSERT INTO link_state VALUES ('xe2', 'down')")
    documents = {"link xe2": "down"}

    def store_state(self, slot: int) -> None:
        state = Device().send_command("show link xe2")
        wait_slot(slot)
        run_sql(connect_mysql(), "REPLACE INTO link_state VALUES ('xe2', %s)", state)

    def run_poller(self) -> None:
        self.store_state(6)

    def run_repair(self) -> None:
        wait_slot(2)
        Device().send_command("set link xe2 up")
        self.store_state(3)

    def run_main(self) -> None:
        wait_slot(9)
        require_condition(not run_sql(connect_mysql(), "SELECT port FROM link_state WHERE state <> 'up'"),
                          "ticket cannot be closed")


class EtcdPrefixDeleteTooWide(Scenario):
    """teardown, in another run, deletes the prefix pod1, which also removes the key under pod10 that main wrote."""
    kinds, error, other_run = "overwritten_write", "fabric plan is incomplete", ("teardown",)
    etcd_values = {"pod1/asn": "64601"}
    shell = {"teardown": 'wait_slot 4; etcdctl del --prefix "$PREFIX/pod1"',
             "main": 'etcdctl put "$PREFIX/pod10/asn" 64610; wait_slot 9\n'
                     '[[ $(etcdctl get "$PREFIX/pod10/asn") ]] || exit_with_error "fabric plan is incomplete"'}
