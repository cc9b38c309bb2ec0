"""The eighth set: races that end in a wrong or half-applied change."""
import json
import pathlib
from typing import Any, Optional

import daemons
from fleet import connect_etcd, get_etcd_key, open_orm_session
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot

OVERWRITE = "overwritten_write observed_write write_conflict"
STALE = "stale_read check_then_act observed_write"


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


class OrmContextColumnLosesSyslog(NetworkScenario):
    """ntp writes back a JSON column that it read before main's commit, which removes main's syslog entry."""
    kinds, error = "lost_update", "rendering failed"
    postgres = "CREATE TABLE contexts(id int PRIMARY KEY, data jsonb); INSERT INTO contexts VALUES (1, '{}')"

    def add_setting(self, name: str, read_slot: int, write_slot: int) -> Any:
        session, model = open_orm_session("contexts")
        wait_slot(read_slot)
        context = session.get(model, 1)
        wait_slot(write_slot)
        context.data = {**context.data, name: "10.0.0.5"}
        session.commit()
        wait_slot(9)
        return context.data

    def run_ntp(self) -> None:
        self.add_setting("ntp", 2, 6)

    def run_main(self) -> None:
        require_condition("syslog" in self.add_setting("syslog", 3, 4), "rendering failed")


class NextVniAllocatedTwice(NetworkScenario):
    """tenant and main read the same MAX(vni) and insert the same successor, so the device rejects main's segment."""
    kinds, error = "write_skew check_then_insert check_then_act", "device rejected"
    mysql = "CREATE TABLE segments(vni int, owner text); INSERT INTO segments VALUES (5000, 'core')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% already exists" if words[0] == "set" and " ".join(words[1:-1]) in state else None

    def create_segment(self, owner: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        vni = run_sql(database, "SELECT MAX(vni) + 1 FROM segments")[0][0]
        wait_slot(slot)
        run_sql(database, "INSERT INTO segments VALUES (%s, %s)", vni, owner)
        apply_commands(f"set vni {vni} {owner}")

    def run_tenant(self) -> None:
        self.create_segment("red", 4)

    def run_main(self) -> None:
        self.create_segment("blue", 6)


class LinkEndsUpdatedInOppositeOrder(NetworkScenario):
    """main and lldp update the two ends of a link in opposite order, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "resize was rolled back"
    postgres = "CREATE TABLE ends(id int PRIMARY KEY, mtu int, peer text); INSERT INTO ends VALUES (1), (2)"

    def run_lldp(self) -> None:
        with connect_postgres(False) as database:
            for end_id, slot in ((2, 2), (1, 6)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET peer = 'seen' WHERE id = %s", end_id)

    def run_main(self) -> None:
        database = connect_postgres(False)
        try:
            for end_id, slot in ((1, 2), (2, 4)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET mtu = 9000 WHERE id = %s", end_id)
                apply_commands(f"set mtu et{end_id} 9000")
            database.commit()
        except database.Error:
            database.rollback()
            raise SystemExit("resize was rolled back")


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


class HostListReadDuringRegeneration(NetworkScenario):
    """generate truncates the host list and writes it in two parts, and main parses it when only one is written."""
    kinds, error = "early_read partial_read torn_read observed_write half_applied", "JSONDecodeError"
    files = {"hosts.json": '["sw1", "sw2"]'}
    shell = {"generate": """wait_slot 2; { echo '["sw1",'; wait_slot 7; echo '"sw2", "sw3"]'; } >hosts.json"""}

    def run_main(self) -> None:
        wait_slot(4)
        for host in json.loads(pathlib.Path("hosts.json").read_text()):
            apply_commands("ping " + host)


class FixedStagingNameSwapsLoopback(NetworkScenario):
    """leaf2 renders into the same staging file after main, so main pushes the loopback address of leaf2."""
    kinds, error = OVERWRITE, "reachability test failed"
    shell = {"leaf2": "wait_slot 3; echo 10.255.0.2 >staged.cfg; call_api PUT /rendered/leaf2 '{}'",
             "main": """open_device; wait_slot 1; echo 10.255.0.1 >staged.cfg; call_api PUT /rendered/leaf1 '{}'
wait_slot 6; run_cli set address lo0 "$(cat staged.cfg)"; run_cli save
run_cli show address lo0 | grep -qx 10.255.0.1 || exit_with_error 'reachability test failed'"""}


class WarmerRestoresOldGateway(NetworkScenario):
    """warmer reads the row before main's update and fills the cache after main's invalidation. main reads it back."""
    kinds, error = STALE + " overwritten_write lost_update", "next hop does not answer"
    postgres = "CREATE TABLE subnets(id int PRIMARY KEY, gateway text); INSERT INTO subnets VALUES (1, '10.0.0.1')"

    def run_warmer(self) -> None:
        wait_slot(1)
        gateway = run_sql(connect_postgres(), "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        wait_slot(5)
        connect_redis().setex("gateway:1", 300, gateway)

    def run_main(self) -> None:
        database, cache = connect_postgres(), connect_redis()
        wait_slot(3)
        run_sql(database, "UPDATE subnets SET gateway = '10.0.0.254' WHERE id = 1")
        cache.delete("gateway:1")
        wait_slot(8)
        gateway = cache.get("gateway:1") or run_sql(database, "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        require_condition(gateway.endswith(".254"), "next hop does not answer")


class ImageAndDigestReadMidRelease(NetworkScenario):
    """release updates the image and its digest in two etcd writes, and main reads both between them."""
    kinds, error = "half_applied read_skew early_read observed_write", "integrity check failed"
    etcd_values = {"image": "os-7.1", "digest": "sum-7.1"}
    shell = {"release": """wait_slot 1; etcdctl put "$PREFIX/image" os-7.2
wait_slot 8; etcdctl put "$PREFIX/digest" sum-7.2"""}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        image, digest = (client.get(get_etcd_key(name))[0].decode() for name in ("image", "digest"))
        apply_commands("download " + image)
        require_condition(image[-3:] == digest[-3:], "integrity check failed")


class AccessPointRetiredDuringBatch(NetworkScenario):
    """retire deletes an access point that main has already listed, so main's batch stops halfway with a 404."""
    kinds, error = STALE + " half_applied", "status 404"
    documents = {"/aps": [1, 2, 3], "/aps/1": {}, "/aps/2": {}, "/aps/3": {}}
    shell = {"retire": "wait_slot 3; call_api DELETE /aps/3; call_api PUT /aps '[1, 2]'"}

    def run_main(self) -> None:
        wait_slot(1)
        for index in request_json("GET", "/aps"):
            wait_slot(index * 2)
            apply_commands(f"set channel ap{index} 36")
            request_json("PATCH", f"/aps/{index}", {"channel": 36})


class BillingTagInvalidatesCircuitEtag(NetworkScenario):
    """billing patches the circuit after main read it, so main's conditional PUT fails after the device changed."""
    kinds, error, documents = STALE + " write_conflict half_applied", "status 412", {"/circuits/9": {"rate": 100}}
    shell = {"billing": """wait_slot 3; call_api PATCH /circuits/9 '{"invoiced": true}'"""}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/circuits/9")
        apply_commands("set shaper et9 500")
        wait_slot(6)
        headers = {"If-Match": response.headers["ETag"]}
        request_json("PUT", "/circuits/9", {**response.json(), "rate": 500}, headers=headers)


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


class OperatorOverwritesSnmpLocation(NetworkScenario):
    """An unrecorded operator sets sysLocation between main's snmpset and its verification."""
    kinds, error, unrecorded = "external_write overwritten_write", "audit mismatch", ("operator",)
    server, files = daemons.SNMP_SERVER, {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    target = f"-c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0"
    shell = {"operator": f"wait_slot 4; snmpset {target} s lab",
             "main": f"""wait_slot 1; snmpset {target} s rack12; call_api PUT /moves/3 '{{}}'
wait_slot 7; [[ $(snmpget {target}) == *rack12* ]] || exit_with_error 'audit mismatch'"""}


class BothSpinesDrainedAfterPrecheck(NetworkScenario):
    """main and optics each see two active spines and drain a different one, which leaves none."""
    kinds, error = "write_skew", "pod is isolated"
    postgres = "CREATE TABLE spines(id int PRIMARY KEY, active bool); INSERT INTO spines VALUES (1, true), (2, true)"
    template = """count_active() {{ query_postgres 'SELECT count(*) FROM spines WHERE active'; }}
wait_slot 1; (($(count_active) > 1)) || exit 0
wait_slot {0}; query_postgres 'UPDATE spines SET active = false WHERE id = {1}'
"""
    shell = {"optics": template.format(4, 1),
             "main": template.format(6, 2) + "(($(count_active) > 0)) || exit_with_error 'pod is isolated'"}


class NeighborRegisteredBetweenCheckAndInsert(NetworkScenario):
    """cdp inserts the neighbor after main found it absent, so main's INSERT violates the primary key."""
    kinds, error = "check_then_insert check_then_act", "discovery aborted"
    setup = "sqlite3 state.db 'CREATE TABLE neighbors(name PRIMARY KEY)'"
    shell = {"cdp": """wait_slot 3; sqlite3 -cmd '.timeout 2000' state.db "INSERT INTO neighbors VALUES ('sw8')" """}

    def run_main(self) -> None:
        database = connect_sqlite()
        wait_slot(1)
        if not database.execute("SELECT 1 FROM neighbors WHERE name = 'sw8'").fetchall():
            apply_commands("get lldp detail")
            wait_slot(6)
            try:
                database.execute("INSERT INTO neighbors VALUES ('sw8')")
            except database.Error:
                raise SystemExit("discovery aborted")


class LoginPhraseRotatedAfterFetch(NetworkScenario):
    """rotate changes the password on the device and in Redis after main fetched it, so main's login is rejected."""
    kinds, error, redis_values = STALE, "device rejected", {"login:sw1": "winter"}
    shell = {"rotate": "open_device; wait_slot 3; run_cli set password spring; call_redis set login:sw1 spring"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% access denied" if words[0] == "login" and words[1] != state.get("password", "winter") else None

    def run_main(self) -> None:
        wait_slot(1)
        password = connect_redis().get("login:sw1")
        request_json("PUT", "/backups/sw1", {"state": "running"})
        wait_slot(6)
        apply_commands("login " + password, "get configuration")


class WorkOrderClaimedByTwoDispatchers(NetworkScenario):
    """standby and main select the same queued order before either claims it, so main's second removal is rejected."""
    kinds, error, documents = "lost_update check_then_act", "device rejected", {"tunnel 7": "up"}
    mysql = "CREATE TABLE orders(id int PRIMARY KEY, worker text); INSERT INTO orders VALUES (7, NULL)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% not configured" if words[0] == "delete" and " ".join(words[1:]) not in state else None

    def dispatch_order(self, worker: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        for (order_id,) in run_sql(database, "SELECT id FROM orders WHERE worker IS NULL LIMIT 1"):
            wait_slot(slot)
            run_sql(database, "UPDATE orders SET worker = %s WHERE id = %s", worker, order_id)
            apply_commands(f"delete tunnel {order_id}")

    def run_standby(self) -> None:
        self.dispatch_order("standby", 4)

    def run_main(self) -> None:
        self.dispatch_order("primary", 6)


class ReflectorListEmptyDuringRefresh(NetworkScenario):
    """refresh deletes the list of route reflectors and fills it later, and main reads it while it is empty."""
    kinds, error = "early_read half_applied observed_write", "IndexError"
    setup = 'redis-cli -p "$REDIS_PORT" rpush reflectors 10.1.0.1 10.1.0.2'
    shell = {"refresh": "wait_slot 2; call_redis del reflectors; wait_slot 7; call_redis rpush reflectors 10.1.0.3"}

    def run_main(self) -> None:
        wait_slot(4)
        reflectors = connect_redis().lrange("reflectors", 0, -1)
        apply_commands("set asn local 65010", "set graceful restart on")
        request_json("PUT", "/routers/4", {"asn": 65010})
        primary = reflectors[0]
        apply_commands("set neighbor ibgp " + primary)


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
