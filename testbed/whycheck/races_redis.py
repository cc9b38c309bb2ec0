"""Races and half-applied changes, with Redis."""
import asyncio
import contextlib
import json
import os
import threading
from typing import Any, Optional

import redis  # type: ignore[import]
import redis.asyncio  # type: ignore[import]

from fixtures import OVERWRITE, STALE
from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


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


class RedisScanThenGet(FleetScenario):
    """acknowledger deletes an alarm between main's SCAN and its GET, so main passes None to json.loads."""
    kinds, error = "write_conflict", "not NoneType"
    redis_values = {f"alarm:{index}": '{"severity": 2}' for index in (1, 2, 3)}
    shell = {"acknowledger": "wait_slot 3; call_redis get alarm:3; call_redis del alarm:3"}

    def run_main(self) -> None:
        import json
        client = connect_redis()
        for index, key in enumerate(sorted(client.scan_iter("alarm:*"))):
            wait_slot(index * 3)
            call_api("PUT", f"/incidents/{index}", json.loads(client.get(key)))


class RedisHashWrittenInTwoSteps(FleetScenario):
    """creator writes the fields of a hash with separate commands, and main reads it after only the first."""
    kinds, error = "half_applied early_read", "unsupported operand"
    shell = {"creator": """wait_slot 2; call_redis hset 'BUFFER|pool1' mode dynamic; call_redis sadd pools pool1
open_device; send_command show memory; wait_slot 8; call_redis hset 'BUFFER|pool1' size 4096"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(5)
        pools = [client.hgetall(f"BUFFER|{name}") for name in client.smembers("pools")]
        sizes: list[Any] = [int(pool["size"]) if "size" in pool else None for pool in pools]
        call_api("PUT", "/capacity/buffers", sum(sizes))


class QueueOrder(Scenario):
    """attacher's job reaches the Redis list before creator's, so main attaches a volume that does not exist."""
    kinds, error = "reordering", "KeyError"
    shell = {"creator": "wait_slot 2; call_redis rpush jobs create:vol9",
             "attacher": "wait_slot 0; call_redis rpush jobs attach:vol9"}

    def run_main(self) -> None:
        client, volumes = connect_redis(), {}
        wait_slot(5)
        while job := client.lpop("jobs"):
            action, volume = job.split(":")
            if action == "create":
                volumes[volume] = 0
            else:
                volumes[volume] += 1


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


class LateSubscriber(Scenario):
    """builder publishes on `ready` before main subscribes."""
    kinds, error = "missed_message", "no image after"
    shell = {"builder": "wait_slot 0; call_redis publish ready image-77"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        wait_slot(2)
        subscription.subscribe("ready")
        subscription.get_message(timeout=1)
        require_condition(subscription.get_message(timeout=0.8), "no image after waiting")


class WatchAborted(Scenario):
    """topup changes the watched key `credits`, so main's EXEC is aborted."""
    kinds, error = "write_conflict", "purchase declined"
    redis_values = {"credits": "10"}
    shell = {"topup": "wait_slot 2; call_redis incrby credits 5"}

    def run_main(self) -> None:
        with connect_redis().pipeline() as pipeline:
            pipeline.watch("credits")
            credits = int(pipeline.get("credits"))
            wait_slot(4)
            pipeline.multi()
            pipeline.set("credits", credits - 1)
            try:
                pipeline.execute()
            except redis.WatchError:
                raise SystemExit("purchase declined")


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


class RebootLimitExceeded(Scenario):
    """one and two both find the set `rebooting` empty, and both join it."""
    kinds, error = "write_skew check_then_insert check_then_act", "quorum at risk"

    def start_reboot(self, host: str, slot: int) -> None:
        client = connect_redis()
        wait_slot(0)
        if client.scard("rebooting") < 1:
            wait_slot(slot)
            client.sadd("rebooting", host)

    def run_one(self) -> None:
        self.start_reboot("db1", 2)

    def run_two(self) -> None:
        self.start_reboot("db2", 3)

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(len(connect_redis().smembers("rebooting")) <= 1, "quorum at risk")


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


class SessionRemovedAfterScan(Scenario):
    """logout deletes a session between main's SCAN and its GET."""
    kinds, error = "check_then_act non_repeatable_read", "TypeError"
    redis_values = {"session:a": "{}", "session:b": "{}"}
    shell = {"logout": "wait_slot 1; call_redis unlink session:b"}

    def run_main(self) -> None:
        client = connect_redis()
        keys = sorted(client.scan_iter("session:*"))
        wait_slot(4)
        print([json.loads(client.get(key)) for key in keys])


class StreamEventsSwapped(Scenario):
    """closer's event reaches the Redis stream before opener's, so main ends with the ticket open."""
    kinds, error = "reordering", "backlog is not empty"
    shell = {"closer": "wait_slot 0; call_redis xadd events '*' state closed",
             "opener": "wait_slot 2; call_redis xadd events '*' state open"}

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(connect_redis().xrange("events")[-1][1]["state"] == "closed", "backlog is not empty")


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


class LastSparePortPopped(NetworkScenario):
    """crossconnect pops the last spare port between main's LLEN and LPOP, so main receives nil."""
    kinds, error = "check_then_act", "TypeError"
    setup = 'redis-cli -p "$REDIS_PORT" rpush spare:ports 47'
    shell = {"crossconnect": "wait_slot 4; call_redis lpop spare:ports"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        if client.llen("spare:ports"):
            request_json("PUT", "/orders/5", {"state": "accepted"})
            wait_slot(7)
            apply_commands(f"set admin ge{int(client.lpop('spare:ports'))} up")


class WatchedPoolChangesOnce(NetworkScenario):
    """release modifies the set that main watches, so main's EXEC is aborted and main does not retry."""
    kinds, error = "write_conflict", "WatchError"
    setup = 'redis-cli -p "$REDIS_PORT" sadd vni:free 5001 5002'
    shell = {"release": "wait_slot 4; call_redis sadd vni:free 5009"}

    def run_main(self) -> None:
        with connect_redis().pipeline() as pipeline:
            wait_slot(1)
            pipeline.watch("vni:free")
            vni = min(pipeline.smembers("vni:free"))
            apply_commands(f"load vni blue {vni}")
            wait_slot(7)
            pipeline.multi()
            pipeline.smove("vni:free", "vni:used", vni).execute()


class MaintenanceFlagClearedByPeer(NetworkScenario):
    """optics clears the maintenance flag that main also set, so main's guard refuses to continue."""
    kinds, error = "overwritten_write write_conflict broken_lock", "refusing to reload"
    shell = {"optics": "wait_slot 0; call_redis set maintenance:fra 1; wait_slot 5; call_redis del maintenance:fra",
             "main": """wait_slot 2; call_redis set maintenance:fra 1; open_device; run_cli install image; wait_slot 8
[[ $(call_redis exists maintenance:fra) == 1 ]] || exit_with_error 'refusing to reload'; run_cli reload"""}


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


class CacheRefilledWithOldAddress(NetworkScenario):
    """portal caches the address that it read before main's update and invalidation, so main uses the old address."""
    kinds, error = "stale_write lost_update overwritten_write", "device rejected"
    documents = {"/hosts/7": {"ip": "old"}, "route new": "reachable"}

    def get_address(self, slot: int) -> str:
        client = connect_redis()
        if not (address := client.get("cache:host:7")):
            address = get_json("/hosts/7")["ip"]
            wait_slot(slot)
            client.setex("cache:host:7", 300, address)
        return address

    def run_portal(self) -> None:
        wait_slot(0)
        self.get_address(6)

    def run_main(self) -> None:
        wait_slot(3)
        request_json("PATCH", "/hosts/7", {"ip": "new"})
        connect_redis().delete("cache:host:7")
        wait_slot(9)
        apply_commands("show route " + self.get_address(9))


class PortHashReadBetweenFields(NetworkScenario):
    """breakout writes the speed and the lanes of a port with separate commands, and main reads between them."""
    kinds, error = "half_applied intermediate_read", "invalid hardware profile"
    setup = 'redis-cli -p "$REDIS_PORT" hset PORT:Ethernet0 speed 100 lanes 4'
    shell = {"breakout": """wait_slot 1; call_redis hset PORT:Ethernet0 speed 25; open_device; run_cli reset serdes
wait_slot 8; call_redis hset PORT:Ethernet0 lanes 1"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        ports = [client.hgetall(key) for key in client.scan_iter("PORT:*")]
        request_json("PUT", "/profiles/leaf1", ports)
        assert all(int(port["speed"]) == 25 * int(port["lanes"]) for port in ports), "invalid hardware profile"


class PrefixListReadDuringRebuild(Scenario):
    """main reads the set prefixes:as64500 while refresher has deleted it and added back only one of three members."""
    kinds, error = "early_read half_applied read_skew", "filter shrank"
    setup = 'redis-cli -p "$REDIS_PORT" sadd prefixes:as64500 192.0.2.0/24 198.51.100.0/24 203.0.113.0/24'
    documents = {"filter size": "3"}

    def run_refresher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.delete("prefixes:as64500")
        for slot, prefix in ((1, "192.0.2.0/24"), (6, "198.51.100.0/24"), (7, "203.0.113.0/24")):
            wait_slot(slot)
            client.sadd("prefixes:as64500", prefix)

    def run_main(self) -> None:
        wait_slot(3)
        prefixes = connect_redis().smembers("prefixes:as64500")
        require_condition(len(prefixes) >= int(Device().send_command("show filter size")), "filter shrank too much")
