"""Lost updates: peers other than SQL databases."""
import asyncio
import json
import multiprocessing
import os
import pathlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import redis.asyncio  # type: ignore[import]
import requests  # type: ignore[import]

from fleet import FleetScenario, connect_etcd, get_etcd_key, get_json, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot


class JqRewriteDropsTrunkVlan(NetworkScenario):
    """describe puts back a port document that it read before main added VLAN 30, so main pushes a trunk without it."""
    kinds, error, documents = "lost_update", "customer is unreachable", {"/ports/7": {"vlans": [10], "label": ""}}
    shell = {"describe": """wait_slot 1; port=$(call_api GET /ports/7 | jq -c '.label = "uplink"')
wait_slot 6; call_api PUT /ports/7 "$port" """}

    def run_main(self) -> None:
        wait_slot(3)
        port = request_json("GET", "/ports/7")
        request_json("PUT", "/ports/7", {**port, "vlans": port["vlans"] + [30]})
        apply_commands("set name vlan30 customer")
        wait_slot(9)
        apply_commands("set trunk et7 " + ",".join(map(str, request_json("GET", "/ports/7")["vlans"])))
        require_condition("30" in apply_commands("show trunk et7"), "customer is unreachable")


class SilenceFileRewrittenFromOldCopy(NetworkScenario):
    """expire renames a stale copy over the silence file, which drops the entry that main had added."""
    kinds, error, files = "lost_update overwritten_write", "refusing to reboot", {"silences.json": '["sw0"]'}
    shell = {"expire": """wait_slot 1; jq '. - ["sw0"]' silences.json >next.json
wait_slot 6; mv next.json silences.json"""}

    def run_main(self) -> None:
        path = pathlib.Path("silences.json")
        wait_slot(4)
        path.write_text(json.dumps(json.loads(path.read_text()) + ["sw1"]))
        apply_commands("save")
        wait_slot(9)
        require_condition("sw1" in json.loads(path.read_text()), "refusing to reboot")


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


class RestPutOverwritesTags(FleetScenario):
    """The PHP script serials PUTs a device that it read before main's PATCH, which removes main's tag."""
    kinds, error = "lost_update", "refusing to reboot a device in service"
    documents = {"/devices/9": {"serial": "", "tags": []}}
    files = {"serials.php": """<?php
$url = getenv('API') . '/devices/9';
$device = json_decode(file_get_contents($url), true);
usleep(1500000);
$device['serial'] = 'FX42';
file_get_contents($url, false, stream_context_create(['http' => ['method' => 'PUT',
    'header' => 'Content-Type: application/json', 'content' => json_encode($device)]]));
"""}
    shell = {"serials": "wait_slot 0; php serials.php"}

    def run_main(self) -> None:
        wait_slot(3)
        call_api("PATCH", "/devices/9", {"tags": ["maintenance"]})
        Device().send_command("set isis overload on")
        wait_slot(11)
        require_condition("maintenance" in get_json("/devices/9")["tags"], "refusing to reboot a device in service")


class ThreadsLoseHashUpdate(Scenario):
    """Two threads of main read the field `used` of pool:v4, and the second overwrites the first's increment."""
    kinds, error = "lost_update", "leaked an address"

    def run_main(self) -> None:
        client = connect_redis()

        def allocate_address(slot: int) -> None:
            used = int(client.hget("pool:v4", "used") or 0)
            wait_slot(slot)
            client.hset("pool:v4", "used", used + 1)

        threads = [threading.Thread(target=allocate_address, args=(slot,)) for slot in (2, 3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        require_condition(client.hget("pool:v4", "used") == "2", "leaked an address")


class ShellCounterFile(Scenario):
    """Two background subshells of main read the file `serial`, and the second overwrites the first's increment."""
    kinds, error = "lost_update", "zone would not propagate"
    files = {"serial": "2040\n"}
    shell = {"main": 'increment_serial() { local n; n=$(cat serial); wait_slot "$1"; echo $((n + 1)) >serial; }\n'
                     'increment_serial 2 & increment_serial 4 & wait\n'
                     '[[ $(cat serial) == 2042 ]] || exit_with_error "zone would not propagate"'}


class EtcdLostMember(Scenario):
    """joiner, in another run, overwrites main's addition to the etcd key `members` after a stale read."""
    kinds, error, other_run = "lost_update overwritten_write", "not registered", ("joiner",)
    etcd_values = {"members": "n1"}
    read = 'wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/members")\n'
    shell = {"joiner": read + 'wait_slot 7; etcdctl put "$PREFIX/members" "$members,n3"',
             "main": read + 'wait_slot 4; etcdctl put "$PREFIX/members" "$members,n2"; wait_slot 11\n'
                            '[[ $(etcdctl get "$PREFIX/members") == *n2* ]] || exit_with_error "not registered"'}


class FileYamlLostUpdate(FleetScenario):
    """retire rewrites hosts.yml from a copy that it read before main added a host, so main's child cannot find it."""
    kinds, error = "lost_update", "bootstrap step returned 1"
    files = {"hosts.yml": "edge1: {site: ams}\nedge2: {site: fra}\n", "bootstrap.sh": 'grep -q "^$1:" hosts.yml'}

    def run_retire(self) -> None:
        import yaml  # type: ignore[import]
        wait_slot(0)
        hosts = yaml.safe_load(pathlib.Path("hosts.yml").read_text())
        call_api("DELETE", "/monitoring/edge1")
        wait_slot(5)
        del hosts["edge1"]
        pathlib.Path("hosts.yml.new").write_text(yaml.safe_dump(hosts))
        os.replace("hosts.yml.new", "hosts.yml")

    def run_main(self) -> None:
        import yaml
        wait_slot(2)
        with open("hosts.yml") as hosts_file:
            hosts = yaml.safe_load(hosts_file)
        with open("hosts.yml", "w") as hosts_file:
            yaml.safe_dump({**hosts, "edge3": {"site": "lon"}}, hosts_file)
        call_api("PUT", "/monitoring/edge3", {})
        wait_slot(8)
        status = subprocess.call(["sh", "bootstrap.sh", "edge3"])
        require_condition(status == 0, f"bootstrap step returned {status}")


class EtcdShellLostUpdate(FleetScenario):
    """enroll writes back a list of route reflector clients that it read before main's addition, which is lost."""
    kinds, error, etcd_values = "lost_update", "router has no iBGP session", {"rr/clients": "pe1"}
    shell = {"enroll": """wait_slot 0; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
wait_slot 6; etcdctl put "$PREFIX/rr/clients" "$clients pe2" """,
             "main": """wait_slot 2; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
etcdctl put "$PREFIX/rr/clients" "$clients pe3"; open_device; wait_slot 9
for client in $(etcdctl get --print-value-only "$PREFIX/rr/clients"); do send_command set session "$client" up; done
[[ $(send_command show session pe3) == up ]] || exit_with_error 'router has no iBGP session'"""}


class RedisJsonLostUpdate(FleetScenario):
    """tracker stores a rollout document that it read before main's Node step marked its stage, so the mark is lost."""
    kinds, error = "lost_update", "previous stage is incomplete"
    redis_values = {"rollout:7": '{"done": [], "viewed": 0}'}
    files = {"stage.js": """const {execFileSync} = require('child_process');
const callRedis = (...words) => execFileSync('redis-cli', ['-p', process.env.REDIS_PORT, ...words]);
const stage = Number(process.argv[2]), rollout = JSON.parse(callRedis('get', 'rollout:7'));
if (stage > 1 && !rollout.done.includes(stage - 1)) throw new Error('previous stage is incomplete');
rollout.done.push(stage);
callRedis('set', 'rollout:7', JSON.stringify(rollout));
"""}
    shell = {"main": "wait_slot 1; node stage.js 1; wait_slot 10; node stage.js 2"}

    def run_tracker(self) -> None:
        client = connect_redis()
        rollout = json.loads(client.get("rollout:7"))
        wait_slot(8)
        rollout["viewed"] += 1
        client.set("rollout:7", json.dumps(rollout))


class CurlJqLostTag(Scenario):
    """security and finance both fetch /vms/8 and add a tag with jq, and finance overwrites security's."""
    kinds, error = "lost_update", "compliance scan"
    documents = {"/vms/8": {"tags": ["base"]}}
    update = ('wait_slot 0; vm=$(curl -s "$API/vms/8"); wait_slot {}\n'
              """jq -c '.tags += ["{}"]' <<<"$vm" | curl -s -X PUT -d @- "$API/vms/8" """)
    shell = {"security": update.format(3, "patched"), "finance": update.format(5, "billed"),
             "main": """wait_slot 8; curl -s "$API/vms/8" | jq -e '.tags | index("patched")' ||\n"""
                     'exit_with_error "compliance scan failed"'}


class ForkedWorkersReplaceManifest(Scenario):
    """Two forked children read manifest.json and rename a new version over it, and the second loses the first's."""
    kinds, error = "lost_update", "AssertionError"
    files = {"manifest.json": "[]"}

    def add_entry(self, entry: str, slot: int) -> None:
        entries = json.loads(pathlib.Path("manifest.json").read_text())
        wait_slot(slot)
        pathlib.Path(entry + ".tmp").write_text(json.dumps(entries + [entry]))
        os.replace(entry + ".tmp", "manifest.json")

    def run_main(self) -> None:
        children = [multiprocessing.Process(target=self.add_entry, args=item) for item in (("arm", 2), ("x86", 4))]
        for child in children:
            child.start()
        for child in children:
            child.join()
        assert len(json.loads(pathlib.Path("manifest.json").read_text())) == 2


class CoroutinesLoseScore(Scenario):
    """Two coroutines of main read the score of `eu` in a sorted set, and the second overwrites the first's."""
    kinds, error = "lost_update", "weights do not add up"

    async def add_weights(self) -> float:
        client = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["REDIS_PORT"]))
        await client.zadd("weights", {"eu": 10})

        async def add_weight(weight: int) -> None:
            score = await client.zscore("weights", "eu")
            await asyncio.sleep(weight / 10)
            await client.zadd("weights", {"eu": score + weight})

        await asyncio.gather(add_weight(3), add_weight(6))
        return float(await client.zscore("weights", "eu"))

    def run_main(self) -> None:
        require_condition(asyncio.run(self.add_weights()) == 19, "weights do not add up")


class AclRewrittenFromOldListing(NetworkScenario):
    """blocklist replaces the ACL with an extended copy that predates main's entry, so main's entry is lost."""
    kinds, error, documents = "lost_update", "flow test failed", {"acl edge": "ssh"}

    def run_blocklist(self) -> None:
        wait_slot(0)
        entries = apply_commands("show acl edge")
        wait_slot(6)
        apply_commands(f"set acl edge {entries},bogons")

    def run_main(self) -> None:
        wait_slot(3)
        apply_commands("set acl edge " + apply_commands("show acl edge") + ",https")
        wait_slot(9)
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda name: name in apply_commands("show acl edge"), ("ssh", "https"))
            require_condition(all(results), "flow test failed")


class BarrierCounterLosesWorker(NetworkScenario):
    """east and west increment the barrier counter with GET and SET, one increment is lost, and main waits for 2."""
    kinds, error, control_slots = "lost_update", "rollout stalled", {"east": -1, "west": 5}
    redis_values = {"wave:finished": "0"}
    shell = {name: f"""wait_slot 1; count=$(call_redis get wave:finished); open_device; run_cli upgrade {name}
wait_slot {slot}; call_redis set wave:finished $((count + 1))""" for name, slot in (("east", 4), ("west", 5))}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(7)
        poll_until(lambda: client.get("wave:finished") == "2", 2, "rollout stalled")


class TagListPatchedFromOldCopy(NetworkScenario):
    """audit patches the whole tag list from a copy that predates main's tag, so main's tag disappears."""
    kinds, error, documents = "lost_update", "no devices selected", {"/dcim/devices/3": {"tags": ["core"]}}
    shell = {"audit": """wait_slot 0; body=$(call_api GET /dcim/devices/3 | jq -c '.tags += ["audited"]'); wait_slot 6
call_api PATCH /dcim/devices/3 "$body" """}

    def run_main(self) -> None:
        url = os.environ["API"] + "/dcim/devices/3"
        with requests.Session() as session:
            wait_slot(3)
            session.patch(url, json={"tags": session.get(url).json()["tags"] + ["upgrade"]})
            apply_commands("copy image")
            wait_slot(9)
            require_condition("upgrade" in session.get(url).json()["tags"], "no devices selected")


class EtcdMemberListOverwritten(NetworkScenario):
    """join_b writes the member list that it read before main joined, so main's entry is lost."""
    kinds, error, etcd_values = "lost_update", "node was not admitted", {"anycast/members": "dns1"}
    shell = {"join_b": """wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/anycast/members")
wait_slot 6; etcdctl put "$PREFIX/anycast/members" "$members,dns2" """}

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("anycast/members")
        wait_slot(3)
        client.put(key, client.get(key)[0] + b",dns3")
        apply_commands("set announce anycast on")
        wait_slot(9)
        require_condition(b"dns3" in client.get(key)[0], "node was not admitted")
