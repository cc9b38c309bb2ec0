"""The fourth set: races and half-applied changes."""
import contextlib
import json
import os
import pathlib
import shutil
import subprocess
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, get_json, open_orm_session, run_command
from scenario import (Device, call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)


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


class RestNextFreeAddress(FleetScenario):
    """ztp takes the first free address after main listed it and before main's POST, which is rejected."""
    kinds, error = "check_then_insert write_conflict", "KeyError: 'id'"
    documents = {"/ipam/addresses": []}
    shell = {"ztp": """wait_slot 3; address=$(call_api GET /ipam/prefixes/3/available | jq -c '.[0]')
call_api POST /ipam/addresses "$address" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.endswith("/available"):
            pool = [{"address": f"192.0.2.{host}/24"} for host in range(10, 14)]
            return 200, [item for item in pool if item not in state["/ipam/addresses"]]
        if method == "POST" and body in state["/ipam/addresses"]:
            return 400, {"detail": "validation failed"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        address = get_json("/ipam/prefixes/3/available")[0]
        Device().send_command("ping " + address["address"])
        wait_slot(6)
        created = call_api("POST", "/ipam/addresses", address).json()
        call_api("PUT", "/devices/8/primary", created["id"])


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


class RestGetOrCreateDuplicates(FleetScenario):
    """main and discovery each find no site and create it, so main's later lookup returns two results."""
    kinds, error, documents = "check_then_insert", "too many values to unpack", {"/sites": []}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/sites?slug="):
            return 200, [site for site in state["/sites"] if site["slug"] == path.split("=")[1]]
        return None

    def ensure_site(self, read_slot: int, write_slot: int) -> None:
        wait_slot(read_slot)
        if not get_json("/sites?slug=osl"):
            wait_slot(write_slot)
            call_api("POST", "/sites", {"slug": "osl"})

    def run_discovery(self) -> None:
        self.ensure_site(1, 5)

    def run_main(self) -> None:
        self.ensure_site(0, 3)
        call_api("PUT", "/racks/1", {"height": 42})
        wait_slot(8)
        site, = get_json("/sites?slug=osl")
        call_api("PATCH", "/racks/1", {"site": site["slug"]})


class RestTokenRotated(FleetScenario):
    """rotator replaces the API token after main read it from Redis, so main's second change is rejected with 403."""
    kinds, error = "stale_read write_conflict", "applied 1 of 2 changes"
    redis_values, documents = {"secrets:controller": "k1"}, {"key": "k1"}
    shell = {"rotator": """wait_slot 4; key=$(call_api POST /keys/rotate | jq -r .key)
call_redis set secrets:controller "$key" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/keys/rotate":
            state["key"] = "k2"
            return 200, {"key": "k2"}
        return (403, {"error": "forbidden"}) if method == "PUT" and body["key"] != state["key"] else None

    def run_main(self) -> None:
        key = connect_redis().get("secrets:controller")
        applied_count = 0
        for slot, name in ((1, "guest"), (7, "staff")):
            wait_slot(slot)
            applied_count += call_api("PUT", f"/ssids/{name}", {"key": key, "band": 5}).ok
        require_condition(applied_count == 2, f"applied {applied_count} of 2 changes")


class EtcdShellLostUpdate(FleetScenario):
    """enroll writes back a list of route reflector clients that it read before main's addition, which is lost."""
    kinds, error, etcd_values = "lost_update", "router has no iBGP session", {"rr/clients": "pe1"}
    shell = {"enroll": """wait_slot 0; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
wait_slot 6; etcdctl put "$PREFIX/rr/clients" "$clients pe2" """,
             "main": """wait_slot 2; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
etcdctl put "$PREFIX/rr/clients" "$clients pe3"; open_device; wait_slot 9
for client in $(etcdctl get --print-value-only "$PREFIX/rr/clients"); do send_command set session "$client" up; done
[[ $(send_command show session pe3) == up ]] || exit_with_error 'router has no iBGP session'"""}


class PgOrmLostUpdateJson(FleetScenario):
    """facts saves the whole JSON column from a copy that it loaded before main's commit, which drops main's field."""
    kinds, error = "lost_update", "int\\(\\) argument must be"
    postgres = """CREATE TABLE routers(id int PRIMARY KEY, context jsonb); INSERT INTO routers VALUES (1, '{}')"""

    def run_facts(self) -> None:
        session, model = open_orm_session("routers")
        wait_slot(1)
        router = session.get(model, 1)
        uptime = Device().send_command("show system uptime")
        wait_slot(6)
        router.context = {**router.context, "uptime": uptime}
        session.commit()

    def run_main(self) -> None:
        session, model = open_orm_session("routers")
        wait_slot(3)
        router = session.get(model, 1)
        router.context = {**router.context, "asn": "64512"}
        session.commit()
        wait_slot(9)
        asn: Any = router.context.get("asn")
        Device().send_command(f"set bgp asn {int(asn)}")


class PgSerializationHalfApplied(FleetScenario):
    """poller updates the row after main's repeatable-read snapshot, so main's UPDATE fails after the device changed."""
    kinds, error = "write_conflict", "device and inventory now differ"
    postgres = "CREATE TABLE ports(name text PRIMARY KEY, speed int, polls int); INSERT INTO ports VALUES ('e1', 10, 0)"
    shell = {"poller": """wait_slot 3; query_postgres "UPDATE ports SET polls = polls + 1" """}

    def run_main(self) -> None:
        database = connect_postgres(False)
        database.set_session(isolation_level="REPEATABLE READ")
        wait_slot(0)
        speed = run_sql(database, "SELECT speed FROM ports WHERE name = 'e1'")[0][0] * 10
        Device().send_command(f"set speed e1 {speed}")
        wait_slot(6)
        try:
            with database:
                run_sql(database, "UPDATE ports SET speed = %s WHERE name = 'e1'", speed)
        except psycopg2.Error:
            raise SystemExit("device and inventory now differ")


class EtcdPairReadMidUpdate(FleetScenario):
    """renumber puts the subnet and the gateway separately, and main reads the new subnet with the old gateway."""
    kinds, error = "half_applied read_skew", "refusing an unreachable next hop"
    etcd_values = {"lan/subnet": "10.1.0.0/24", "lan/gateway": "10.1.0.1"}
    shell = {"renumber": 'wait_slot 1; etcdctl put "$PREFIX/lan/subnet" 10.2.0.0/24\n'
                         'wait_slot 8; etcdctl put "$PREFIX/lan/gateway" 10.2.0.1'}

    def run_main(self) -> None:
        import ipaddress
        client = connect_etcd()
        wait_slot(5)
        gateway, subnet = (value.decode() for value, _ in client.get_prefix(get_etcd_key("lan/")))
        if ipaddress.ip_address(gateway) not in ipaddress.ip_network(subnet):
            raise ValueError("refusing an unreachable next hop")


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


class RedisConfigReload(FleetScenario):
    """reload flushes the configuration database and refills it later; main reads its metadata in between."""
    kinds, error = "half_applied early_read", "KeyError"
    setup = 'redis-cli -p "$REDIS_PORT" -n 4 hset "DEVICE_METADATA|localhost" hwsku s6000'
    shell = {"reload": """wait_slot 2; call_redis -n 4 flushdb; call_redis -n 4 hset 'PORT|Ethernet0' mtu 9100
wait_slot 8; call_redis -n 4 hset 'DEVICE_METADATA|localhost' hwsku s6000; call_redis -n 4 set INITIALIZED 1"""}

    def run_main(self) -> None:
        client = connect_redis(db=4)
        wait_slot(5)
        metadata = client.hgetall("DEVICE_METADATA|localhost")
        ports = [client.hgetall(key) for key in client.keys("PORT|*")]
        call_api("PUT", "/facts", {"ports": ports, "model": {"s6000": "Force10"}[metadata.get("hwsku", "")]})


class MariaVersionCheckIgnored(FleetScenario):
    """annotator raises the row's version, so main's conditional UPDATE matches nothing, which main does not check."""
    kinds, error = "write_conflict lost_update", "drift detected after the change"
    mysql = ("CREATE TABLE peers(id int PRIMARY KEY, max_prefix int, note text, version int);"
             "INSERT INTO peers VALUES (3, 100, '', 1)")
    shell = {"annotator": """wait_slot 2
query_mysql "UPDATE peers SET note = 'ix', version = version + 1 WHERE id = 3" """}

    def run_main(self) -> None:
        database, device = connect_mysql(), Device()
        version = run_sql(database, "SELECT version FROM peers WHERE id = 3")[0][0]
        device.send_command("set max-prefix 3 500")
        wait_slot(5)
        run_sql(database, "UPDATE peers SET max_prefix = 500, version = %s WHERE id = 3 AND version = %s",
                version + 1, version)
        wait_slot(7)
        for peer_id, limit in run_sql(database, "SELECT id, max_prefix FROM peers"):
            require_condition(device.send_command(f"show max-prefix {peer_id}") == str(limit),
                              "drift detected after the change")


class EtcdCompareFails(FleetScenario):
    """failover puts the key between main's read and its compare-and-swap, after main has changed the device."""
    kinds, error, etcd_values = "write_conflict", "switchover is half applied", {"vrrp/master": "gw1"}

    def run_failover(self) -> None:
        wait_slot(3)
        run_command("etcdctl", "put", get_etcd_key("vrrp/master"), "gw3")

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("vrrp/master")
        wait_slot(0)
        master, _ = client.get(key)
        Device().send_command("set priority gw2 200")
        wait_slot(7)
        require_condition(client.replace(key, master, "gw2"), "switchover is half applied")


class PgQueuedBeforeCommit(FleetScenario):
    """intake queues the order's id in Redis before it commits the row, so main's SELECT finds nothing."""
    kinds, error, control_slots = "early_read", "not subscriptable", {"intake": 0, "main": 9}
    postgres = "CREATE TABLE orders(id serial PRIMARY KEY, port text)"

    def run_intake(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(2)
            order_id = run_sql(database, "INSERT INTO orders(port) VALUES ('xe4') RETURNING id")[0][0]
            connect_redis().lpush("provision", order_id)
            call_api("PUT", f"/tickets/{order_id}", {"state": "accepted"})
            wait_slot(6)

    def run_main(self) -> None:
        cursor = connect_postgres().cursor()
        wait_slot(0)
        _, order_id = connect_redis().brpop("provision", 10)
        cursor.execute("SELECT port FROM orders WHERE id = %s", (order_id,))
        Device().send_command(f"set admin {cursor.fetchone()[0]} up")


class MariaDeadlockSwallowed(FleetScenario):
    """main deadlocks with sweep and is rolled back, then retries only its last statement, so its first one is lost."""
    kinds, error = "deadlock", "link ends disagree"
    mysql = ("CREATE TABLE ends(id int PRIMARY KEY, mtu int, checks int);"
             "INSERT INTO ends VALUES (1, 1500, 0), (2, 1500, 0), (3, 1500, 0), (4, 1500, 0)")

    def run_sweep(self) -> None:
        database = connect_mysql(False)
        for slot, end_id in ((0, 4), (0, 3), (1, 2), (4, 1)):
            wait_slot(slot)
            run_sql(database, "UPDATE ends SET checks = checks + 1 WHERE id = %s", end_id)
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(False)
        for slot, end_id in ((1, 1), (7, 2)):
            wait_slot(slot)
            for _ in range(3):
                with contextlib.suppress(pymysql.OperationalError):
                    run_sql(database, "UPDATE ends SET mtu = 9000 WHERE id = %s", end_id)
                    break
        database.commit()
        require_condition(len(run_sql(database, "SELECT DISTINCT mtu FROM ends WHERE id < 3")) == 1,
                          "link ends disagree")


class RedisStaleCacheFill(FleetScenario):
    """lookup fills the cache with a row that it read before main's update and invalidation; main then reads that."""
    kinds, error = "stale_read lost_update", "new uplink does not answer"
    postgres = "CREATE TABLE uplinks(site text, port text); INSERT INTO uplinks VALUES ('ams', 'xe0')"
    documents = {"link xe0": "down", "link xe1": "up"}

    def get_uplink(self, fill_slot: int) -> str:
        client = connect_redis()
        if not (port := client.get("cache:uplink:ams")):
            port = run_sql(connect_postgres(), "SELECT port FROM uplinks WHERE site = 'ams'")[0][0]
            wait_slot(fill_slot)
            client.setex("cache:uplink:ams", 300, port)
        return str(port)

    def run_lookup(self) -> None:
        wait_slot(0)
        print(self.get_uplink(6))

    def run_main(self) -> None:
        wait_slot(3)
        run_sql(connect_postgres(), "UPDATE uplinks SET port = 'xe1' WHERE site = 'ams'")
        connect_redis().delete("cache:uplink:ams")
        wait_slot(9)
        require_condition(Device().send_command(f"show link {self.get_uplink(9)}") == "up",
                          "new uplink does not answer")
