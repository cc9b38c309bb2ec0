"""An application on redis-py: strings, hashes, locks, queues, transactions, pipelines, Lua, a replica, a device."""

import socket
from collections.abc import Callable, Sequence
from typing import Any

import redis  # type: ignore[import]

from workload import ADDRESSES, SETTINGS, VARIANT, VLANS, Actor, describe_value, run_actors

FIELDS = ["owner", "vlan"]
RELEASE = "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0"
UNDECLARED_SET = "return redis.call('SET', 'description:' .. ARGV[1], ARGV[2])"
UNDECLARED_GET = "return redis.call('MGET', 'description:' .. ARGV[1], 'vlan:' .. ARGV[1])"
PARTLY_DECLARED = "redis.call('SET', KEYS[1], ARGV[2]) return redis.call('INCR', 'errors:' .. ARGV[1])"
VARIANT_WEIGHTS: dict[str, dict[str, float]] = {
    "redis-lua": {"lua_release": 3, "lua_undeclared_set": 4, "lua_undeclared_get": 4, "lua_partly_declared": 3},
    "redis-pipelines": {"pipeline": 40},
    "redis-replica": {"replica_get": 30, "replica_counter": 5},
    "redis-device": {"device_set": 30, "device_show": 10, "get_device_setting": 30, "set_device_setting": 3},
}


def connect_redis(address: str, name: str) -> Any:
    host, port = address.split(":")
    return redis.Redis(host, int(port), decode_responses=True, client_name=name)


class RedisActor(Actor):
    WEIGHTS = {
        "get": 12, "set": 8, "get_repeated": 4, "set_repeated": 4, "mget": 3, "mset": 2, "delete": 1, "incr": 4,
        "read_modify_write": 2, "hset": 3, "hget": 2, "hgetall": 2, "lock": 2, "push": 1, "pop": 1.5, "sorted_set": 2,
        "transaction": 2, "watch": 2, "rename": 0.5, "keys": 0.3, **VARIANT_WEIGHTS.get(VARIANT, {}),
    }

    def __init__(self, thread_index: int) -> None:
        super().__init__(thread_index)
        address = ADDRESSES[SETTINGS["index"] % 2 if VARIANT == "redis-two-addresses" else 0]
        self.client = connect_redis(address, self.name)
        self.replica = connect_redis(ADDRESSES[-1], self.name + "-reader")
        self.scripts = {}
        if VARIANT == "redis-lua":
            self.scripts = {text: self.client.script_load(text) for text in (UNDECLARED_GET, PARTLY_DECLARED)}
        if VARIANT == "redis-device":
            host, port = ADDRESSES[1].split(":")
            self.device = socket.create_connection((host, int(port))).makefile("rw")

    def log_command(self, reads: Sequence[str] = (), writes: Sequence[str] = (), **entry: Any) -> None:
        self.log_requests(commands=[{"reads": reads, "writes": writes}], **entry)

    def log_conditional(self, key: str, is_applied: Any) -> None:
        self.log_command([key], [key] if is_applied else [])

    def read_key(self, read: Callable[[str], Any], key: str) -> Any:
        value = read(key)
        self.log_command([key], observed=describe_value("keys", key, "value", value) if isinstance(value, str) else [])
        return value

    def set_key(self, key: str, value: Any) -> None:
        self.client.set(key, value)
        self.log_command(writes=[key], values={key: str(value)})

    def choose_name(self, prefix: str = "description") -> str:
        return f"{prefix}:{self.choose_key()}"

    def run_get(self) -> None:
        self.read_key(self.client.get, self.choose_name())

    def run_set(self) -> None:
        self.set_key(self.choose_name(), self.choose_text())

    def run_get_repeated(self) -> None:
        self.read_key(self.client.get, self.choose_name("vlan"))

    def run_set_repeated(self) -> None:
        self.set_key(self.choose_name("vlan"), self.random.choice(VLANS))

    def run_mget(self) -> None:
        keys = [f"description:{key}" for key in self.choose_keys()]
        self.client.mget(keys)
        self.log_command(reads=keys)

    def run_mset(self) -> None:
        values = {f"description:{key}": self.choose_text() for key in self.choose_keys()}
        self.client.mset(values)
        self.log_command(writes=list(values))

    def run_delete(self) -> None:
        key = self.choose_name()
        self.log_conditional(key, self.client.delete(key))

    def run_incr(self) -> None:
        key = self.choose_name("errors")
        self.client.incrby(key, self.random.choice([1, 1, 1, 5]))
        self.log_conditional(key, True)

    def run_read_modify_write(self) -> None:
        key = self.choose_name(self.random.choice(["errors", "total"]))
        self.set_key(key, int(self.read_key(self.client.get, key) or 0) + 1)

    def run_hset(self) -> None:
        key, field = self.choose_name("port"), self.random.choice(FIELDS)
        self.client.hset(key, field, self.choose_text())
        self.log_command(writes=[f"{key}[{field}]"])

    def run_hget(self) -> None:
        key, field = self.choose_name("port"), self.random.choice(FIELDS)
        self.client.hget(key, field)
        self.log_command(reads=[f"{key}[{field}]"])

    def run_hgetall(self) -> None:
        key = self.choose_name("port")
        self.client.hgetall(key)
        self.log_command(reads=[f"{key}[{field}]" for field in FIELDS])

    def acquire_lock(self, key: str) -> bool:
        is_acquired = bool(self.client.set(key, self.name, nx=True, ex=3600))
        self.log_conditional(key, is_acquired)
        return is_acquired

    def run_lock(self) -> None:
        if self.acquire_lock(key := self.choose_name("lock")):
            self.run_set()
            self.log_conditional(key, self.client.delete(key))

    def run_push(self) -> None:
        key = f"queue:{self.random.randrange(3)}"
        self.log_conditional(key, self.client.rpush(key, self.choose_text()))

    def run_pop(self) -> None:
        key = f"queue:{self.random.randrange(3)}"
        self.log_conditional(key, self.client.lpop(key))

    def run_sorted_set(self) -> None:
        key = f"load:{self.choose_key() % 5}"
        if self.random.random() < 0.5:
            self.log_conditional(key, self.client.zincrby(key, 1, "uplink"))
        else:
            self.read_key(lambda name: self.client.zrange(name, 0, -1, withscores=True), key)

    def run_transaction(self) -> None:
        key, counter = self.choose_name(), self.choose_name("errors")
        self.client.pipeline().get(key).set(key, self.choose_text()).incr(counter).execute()
        self.log_command([key, counter], [key, counter])

    def run_watch(self) -> None:
        key = self.choose_name("total")
        with self.client.pipeline() as transaction:
            transaction.watch(key)
            self.log_command(reads=[key])
            value = int(self.read_key(transaction.get, key) or 0)
            transaction.multi()
            try:
                transaction.set(key, value + 1).execute()
                is_applied = True
            except redis.WatchError:
                is_applied = False
        self.log_conditional(key, is_applied)

    def run_rename(self) -> None:
        staged, key = f"staged:{self.name}", self.choose_name()
        self.set_key(staged, self.choose_text())
        self.client.rename(staged, key)
        self.log_command([staged], [staged, key])

    def run_keys(self) -> None:
        self.client.keys("lock:*")
        self.log_command(reads=[f"lock:{key}" for key in range(SETTINGS["key_count"])])

    def run_pipeline(self) -> None:
        pipeline, commands = self.client.pipeline(transaction=False), []
        for _ in range(self.random.randint(2, 12)):
            key, choice = self.choose_name(), self.random.random()
            if choice < 0.5:
                pipeline.get(key)
            elif choice < 0.85:
                pipeline.set(key, self.choose_text())
            else:
                pipeline.incr(key := self.choose_name("errors"))
            commands.append({"reads" if choice < 0.5 else "writes": [key]})
        pipeline.execute()
        self.log_requests(commands=commands)

    def run_lua_release(self) -> None:
        if self.acquire_lock(key := self.choose_name("lock")):
            self.log_conditional(key, self.client.eval(RELEASE, 1, key, self.name))

    def run_lua_undeclared_set(self) -> None:
        key = self.choose_key()
        self.client.eval(UNDECLARED_SET, 0, key, self.choose_text())
        self.log_command(writes=[f"description:{key}"])

    def run_lua_undeclared_get(self) -> None:
        key = self.choose_key()
        self.client.evalsha(self.scripts[UNDECLARED_GET], 0, key)
        self.log_command(reads=[f"description:{key}", f"vlan:{key}"])

    def run_lua_partly_declared(self) -> None:
        key = self.choose_key()
        self.client.evalsha(self.scripts[PARTLY_DECLARED], 1, f"description:{key}", key, self.choose_text())
        self.log_command([f"errors:{key}"], [f"description:{key}", f"errors:{key}"])

    def run_replica_get(self) -> None:
        self.read_key(self.replica.get, self.choose_name(self.random.choice(["description", "vlan"])))

    def run_replica_counter(self) -> None:
        self.read_key(self.replica.get, self.choose_name("errors"))

    def ask_device(self, line: str) -> None:
        print(line, file=self.device, flush=True)
        self.device.readline()

    def choose_mtu(self) -> int:
        return self.random.choice([1500, 9000, self.random.randrange(1000, 9000)])

    def run_device_set(self) -> None:
        key, mtu = self.choose_key(), self.choose_mtu()
        self.ask_device(f"set mtu{key} {mtu}")
        self.log_command(writes=[f"device:mtu{key}"], values={f"device:mtu{key}": str(mtu)})

    def run_device_show(self) -> None:
        key = self.choose_key()
        self.ask_device(f"show mtu{key}")
        self.log_command(reads=[f"device:mtu{key}"])

    def run_get_device_setting(self) -> None:
        self.read_key(self.client.get, f"device:mtu{self.choose_key()}")

    def run_set_device_setting(self) -> None:
        self.set_key(f"device:mtu{self.choose_key()}", self.choose_mtu())


run_actors(RedisActor)
