"""A client of etcd, with python-etcd3 over gRPC or with requests over the JSON gateway."""

import base64
from typing import Any

from workload import ADDRESSES, KEY_COUNT, VARIANT, Actor, describe_value, run_actors


def encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Gateway:
    def __init__(self) -> None:
        import requests  # type: ignore[import]
        self.session = requests.Session()
        self.session.trust_env = False

    def post_json(self, method: str, **body: Any) -> Any:
        response = self.session.post(f"http://{ADDRESSES[0]}/v3/kv/{method}", json=body)
        response.raise_for_status()
        return response.json()

    def get_value(self, key: str) -> str | None:
        pairs = self.post_json("range", key=encode_text(key)).get("kvs")
        return base64.b64decode(pairs[0]["value"]).decode() if pairs else None

    def get_range(self, first: str, end: str) -> None:
        self.post_json("range", key=encode_text(first), range_end=encode_text(end))

    def put_value(self, key: str, value: str) -> None:
        self.post_json("put", key=encode_text(key), value=encode_text(value))

    def delete_range(self, first: str, end: str = "") -> int:
        return int(self.post_json("deleterange", key=encode_text(first), range_end=encode_text(end)).get("deleted", 0))

    def put_if(self, guard: str, expected: str | None, values: dict[str, str]) -> bool:
        test = {"target": "VERSION", "version": "0"}
        if expected:
            test = {"target": "VALUE", "value": encode_text(expected)}
        puts = [{"request_put": {"key": encode_text(key), "value": encode_text(values[key])}} for key in values]
        return "succeeded" in self.post_json("txn", compare=[{"key": encode_text(guard), **test}], success=puts)


class Grpc:
    def __init__(self) -> None:
        import etcd3
        host, port = ADDRESSES[0].split(":")
        self.client = etcd3.client(host, int(port))
        self.messages = etcd3.etcdrpc

    def get_value(self, key: str) -> str | None:
        value, _ = self.client.get(key)
        return value.decode() if value else None

    def get_range(self, first: str, end: str) -> None:
        list(self.client.get_range(first, end))

    def put_value(self, key: str, value: str) -> None:
        self.client.put(key, value)

    def delete_range(self, first: str, end: str = "") -> int:
        request = self.messages.DeleteRangeRequest(key=first.encode(), range_end=end.encode())
        return int(self.client.kvstub.DeleteRange(request).deleted)

    def put_if(self, guard: str, expected: str | None, values: dict[str, str]) -> bool:
        build = self.client.transactions
        test = build.value(guard) == expected if expected else build.version(guard) == 0
        return bool(self.client.transaction([test], [build.put(key, values[key]) for key in values], [])[0])


def format_key(key: int) -> str:
    return f"/ports/{key:03}"


class EtcdActor(Actor):
    WEIGHTS = {"get": 10, "put": 8, "range": 3, "prefix": 0.5, "delete": 1, "delete_range": 0.5, "compare_and_set": 3,
               "guarded_puts": 2, "lock": 2}

    def __init__(self, thread_index: int) -> None:
        super().__init__(thread_index)
        self.client: Grpc | Gateway = Grpc() if VARIANT == "etcd-grpc" else Gateway()

    def log_command(self, **keys: list[str]) -> None:
        self.log_requests(commands=[keys])

    def read_key(self, key: str) -> str | None:
        value = self.client.get_value(key)
        self.log_requests(commands=[{"reads": [key]}], observed=describe_value("keys", key, "value", value))
        return value

    def put_guarded(self, guard: str, expected: str | None, keys: list[str]) -> bool:
        is_applied = self.client.put_if(guard, expected, {key: self.choose_text() for key in keys})
        self.log_command(reads=[guard], writes=keys * is_applied)
        return is_applied

    def delete_key(self, key: str) -> None:
        self.client.delete_range(key)
        self.log_command(deletes=[key])

    def run_get(self) -> None:
        self.read_key(format_key(self.choose_key()))

    def run_put(self) -> None:
        key, value = format_key(self.choose_key()), self.choose_text()
        self.client.put_value(key, value)
        self.log_requests(commands=[{"writes": [key]}], values={key: value})

    def run_range(self) -> None:
        first = self.choose_key()
        self.client.get_range(format_key(first), format_key(first + 4))
        self.log_command(reads=[format_key(key) for key in range(first, first + 4)])

    def run_prefix(self) -> None:
        self.client.get_range("/ports/", "/ports0")
        self.log_command(reads=[format_key(key) for key in range(KEY_COUNT)])

    def run_delete(self) -> None:
        self.delete_key(format_key(self.choose_key()))

    def run_delete_range(self) -> None:
        first = self.choose_key()
        self.client.delete_range(format_key(first), format_key(first + 3))
        self.log_command(deletes=[format_key(key) for key in range(first, first + 3)])

    def run_compare_and_set(self) -> None:
        key = format_key(self.choose_key())
        self.put_guarded(key, self.read_key(key), [key])

    def run_guarded_puts(self) -> None:
        guard = format_key(self.choose_key())
        self.put_guarded(guard, self.read_key(guard), [format_key(key) for key in self.choose_keys()])

    def run_lock(self) -> None:
        key = f"/locks/{self.choose_key()}"
        if self.put_guarded(key, None, [key]):
            self.run_put()
            self.delete_key(key)


run_actors(EtcdActor)
