"""The fifth set: failures with no race."""
import contextlib
import json
import os
import socket
import time
import urllib.request
from typing import Any, Optional

import daemons
from fleet import FleetScenario, get_json, poll_until
from scenario import Device, call_api, connect_mysql, connect_redis, require_condition, run_sql, wait_slot


class DnsNoAnswer(FleetScenario):
    """The name server forwards the zone to an upstream that does not answer, so main's query times out."""
    kinds, error, has_race = "timeout", "management address is unknown", False
    server = daemons.DNS_SERVER + '--address=/ams.test/192.0.2.1 "--server=/fra.test/127.0.0.1#$CLOSED_PORT"'

    def run_main(self) -> None:
        import dns.exception
        import dns.resolver
        resolver = dns.resolver.Resolver(configure=False)
        resolver.nameservers, resolver.port, resolver.lifetime = ["127.0.0.1"], int(os.environ["SERVER_PORT"]), 1
        wait_slot(2)
        for site in ("ams", "fra"):
            try:
                call_api("PUT", f"/addresses/{site}", resolver.resolve(f"gw.{site}.test")[0].address)
            except dns.exception.Timeout:
                raise SystemExit("management address is unknown")


class RedisWorkerAbsent(FleetScenario):
    """No worker consumes the queue that main pushes to, so main's BLPOP for the result times out."""
    kinds, error, has_race = "timeout", "no answer from the regional worker", False
    shell = {"main": """wait_slot 1; call_redis rpush queue:apac 'job4 audit edge9'
result=$(call_redis blpop result:job4 1.5); [[ $result ]] || exit_with_error 'no answer from the regional worker'"""}


class RestGatewayTimeout(FleetScenario):
    """The API behind nginx is too slow for main's own large query, so nginx answers 504 to both attempts."""
    kinds, error, has_race = "timeout error_reply", "inventory could not be loaded", False
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 700ms; }")
    documents, delays = {"/status": "ok"}, {"GET /interfaces": [2, 2]}

    def run_main(self) -> None:
        wait_slot(1)
        urllib.request.urlopen(daemons.get_server_url("/status")).close()
        for _ in range(2):
            with contextlib.suppress(OSError), urllib.request.urlopen(
                    daemons.get_server_url("/interfaces?limit=0")) as response:
                return print(json.load(response))
        raise SystemExit("inventory could not be loaded")


class RestJobStuck(FleetScenario):
    """The controller's task for main's request stays `pending`, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout", "provisioning did not finish", False
    documents = {"/tasks": [], "/tasks/1": {"state": "pending"}}
    shell = {"main": """wait_slot 1; id=$(call_api POST /tasks '{"template": "branch"}' | jq .id)
for attempt in 1 2 3 4 5 6; do [[ $(call_api GET "/tasks/$id" | jq -r .state) == done ]] && exit; sleep 0.25; done
exit_with_error 'provisioning did not finish'"""}


class DeviceLateReplyMisread(FleetScenario):
    """main ignores the timeout of a slow command and then takes its late reply as the reply to the next command."""
    kinds, error, has_race = "timeout", "invalid literal for int", False
    documents, delays = {"inventory chassis": "MX204", "temperature cpu": "51"}, {"show inventory": [1.2]}

    def run_main(self) -> None:
        device = Device(0.8)
        facts: dict[str, Any] = {}
        wait_slot(-1)
        with contextlib.suppress(socket.timeout):
            facts["model"] = device.send_command("show inventory chassis")
        wait_slot(7)
        connect_redis().hset("facts:pe4", mapping={**facts, "cpu": int(device.send_command("show temperature cpu"))})


class SshCommandHangs(FleetScenario):
    """main's remote command waits for input that main never sends, so the read from the SSH channel times out."""
    kinds, error, has_race = "timeout", "no output from the device", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        with daemons.connect_ssh("current_key") as client:
            wait_slot(2)
            print(client.exec_command("echo version 4.2")[1].read())
            stdin, stdout, _ = client.exec_command("echo 'Proceed?' >&2; read answer", timeout=1)
            try:
                print(stdout.read())
            except socket.timeout:
                raise SystemExit("no output from the device")


class DeviceSlowCommit(FleetScenario):
    """The device takes longer for main's commit than main's read timeout. No other client delays it."""
    kinds, error, has_race, delays = "timeout", "state of the change is unknown", False, {"commit": [2.5]}
    shell = {"main": """open_device; DEVICE_TIMEOUT=1; wait_slot 2
for term in 1 2 3 4; do send_command set filter edge term $term accept; done
send_command commit || { call_redis set change:88 unknown; exit_with_error 'state of the change is unknown'; }"""}


class MariaIdleTimeout(FleetScenario):
    """MariaDB closes main's connection, which is idle beyond wait_timeout while main waits for the device."""
    kinds, error, has_race = "timeout network_error", "gone away|Lost connection", False
    mysql, delays = "CREATE TABLE upgrades(id int, state text); INSERT INTO upgrades VALUES (1, '')", {"install": [2]}

    def run_main(self) -> None:
        wait_slot(1)
        database, device = connect_mysql(init_command="SET wait_timeout = 1"), Device()
        run_sql(database, "UPDATE upgrades SET state = 'installing' WHERE id = 1")
        poll_until(lambda: device.send_command("install 21.4") == "ok", 10, "installation failed")
        run_sql(database, "UPDATE upgrades SET state = 'done' WHERE id = 1")


class RedisWrongType(FleetScenario):
    """One key has always been a string in an old format, so main's HGETALL in a pipeline gets WRONGTYPE."""
    kinds, error, has_race = "error_reply", "AttributeError", False
    redis_values, setup = {"neighbor:2": "192.0.2.2"}, 'redis-cli -p "$REDIS_PORT" hset neighbor:1 address 192.0.2.1'

    def run_main(self) -> None:
        pipeline = connect_redis().pipeline(transaction=False)
        wait_slot(3)
        for index in (1, 2):
            pipeline.hgetall(f"neighbor:{index}")
        for neighbor in pipeline.execute(raise_on_error=False):
            Device().send_command("ping " + neighbor.get("address"))


class PgMissingColumn(FleetScenario):
    """main's query names a column that this database never had, and main hides the error and finds no targets."""
    kinds, error, has_race = "error_reply", "no targets were selected", False
    postgres = "CREATE TABLE devices(name text, device_role text); INSERT INTO devices VALUES ('edge1', 'edge')"
    shell = {"main": """wait_slot 3; query_postgres 'SELECT count(*) FROM devices'
mapfile -t targets < <(query_postgres "SELECT name FROM devices WHERE role = 'edge'" 2>/dev/null)
((${#targets[@]})) || exit_with_error 'no targets were selected'"""}


class RestNullField(FleetScenario):
    """One device in the inventory has always had a null platform, which main's Node script dereferences."""
    kinds, error, has_race = "script_error unexpected_value", "Cannot read properties of null", False
    documents = {"/devices": [{"name": "edge1", "platform": {"slug": "eos"}}, {"name": "pdu1", "platform": None}]}
    files = {"groups.js": """require('http').get(process.env.API + '/devices', response => {
  let body = '';
  response.on('data', chunk => body += chunk);
  response.on('end', () => console.log(JSON.parse(body).map(device => device.platform.slug)));
});
"""}
    shell = {"main": "wait_slot 3; node groups.js >groups.txt"}


class DeviceDropsSession(FleetScenario):
    """The device closes main's session when main applies the management filter, so the later commands are lost."""
    kinds, error, has_race = "network_error", "stopped after 2 of 4 lines", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "access-class"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device()
        for index, line in enumerate(["set acl 5 remark", "set acl 10 deny", "set access-class vty in", "save"]):
            wait_slot(index)
            try:
                device.send_command(line)
            except (EOFError, OSError):
                raise SystemExit(f"stopped after {index} of 4 lines")


class RestPaginationIgnored(FleetScenario):
    """main reads only the first page of the reply and ignores `next`, so it misses the VLAN on the second page."""
    kinds, error, has_race = "script_error", "IndexError", False
    documents = {"/vlans": {"count": 60, "next": "/vlans?offset=50",
                            "results": [{"id": vid + 100, "vid": vid} for vid in range(1, 51)]}}

    def run_main(self) -> None:
        wait_slot(1)
        vlans = get_json("/vlans")["results"]
        for slot, vid in ((3, 12), (6, 57)):
            wait_slot(slot)
            call_api("PUT", f"/interfaces/{slot}", {"vlan": [vlan for vlan in vlans if vlan["vid"] == vid][0]["id"]})


class DeviceRejectsMidBatch(FleetScenario):
    """The device rejects main's third rule for lack of TCAM space, and main ignores replies until it verifies."""
    kinds, error, has_race = "error_reply", "filter is only partly installed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        rule_count = sum(key.startswith("rule ") for key in state)
        if words[0] == "set" and rule_count >= 2:
            return "% Error: insufficient hardware resources"
        return str(rule_count) if words == ["show", "rule-count"] else None

    def run_main(self) -> None:
        device = Device()
        wait_slot(1)
        for sequence in (10, 20, 30):
            device.send_command(f"set rule {sequence} permit")
        device.send_command("save")
        time.sleep(1)
        require_condition(device.send_command("show rule-count") == "3", "filter is only partly installed")


class RedisOutOfMemory(FleetScenario):
    """The cache was over its memory limit from the start, so it rejects main's SET, which redis-cli does not signal."""
    kinds, error, has_race = "error_reply", "snapshot is not available", False
    server = 'exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --maxmemory 100kb --save ""'
    shell = {"main": """open_device; wait_slot 2
redis-cli -p "$SERVER_PORT" set snapshot:edge1 "$(send_command show system uptime)" >/dev/null
send_command set lldp all on; wait_slot 6
[[ $(redis-cli -p "$SERVER_PORT" get snapshot:edge1) ]] || exit_with_error 'snapshot is not available'"""}
