"""What all workloads share: the settings, the seeded choices, the log and the main loop."""

import itertools
import json
import os
import random
import re
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

SETTINGS = json.loads(sys.argv[1])
VARIANT: str = SETTINGS["variant"]
ADDRESSES: list[str] = SETTINGS["addresses"]
KEY_COUNT: int = SETTINGS["key_count"]
ZIPF_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, KEY_COUNT + 1)))
VLANS = [10, 20, 30, 40]
STATUSES = ["up", "down", "draining"]

Selector = dict[str, Any]


def select_rows(table: str, columns: str = "", **where: Any) -> Selector:
    """Describe the columns that a statement reads in the rows that have one of the values in where."""
    lists = {name: values if isinstance(values, list) else [values] for name, values in where.items()}
    return {"table": table, "columns": columns.split(), "where": {name: list(map(str, lists[name])) for name in lists}}


def describe_value(table: str, key: Any, column: str, value: str | None) -> list[dict[str, str]]:
    """Describe a value in a reply, against which the true order is verified."""
    return [] if value is None else [{"table": table, "id": str(key), "column": column, "value": value}]


class Actor:
    """One thread of a script. Subclasses define a method run_KIND for each kind of operation in WEIGHTS."""

    WEIGHTS: dict[str, float] = {}

    def __init__(self, thread_index: int) -> None:
        self.name = f"w{SETTINGS['index']}t{thread_index}"
        self.random = random.Random(f"{SETTINGS['seed']} {self.name}")
        self.counter = itertools.count()
        self.kind = "connect"

    def choose_key(self) -> int:
        return self.random.choices(range(KEY_COUNT), cum_weights=ZIPF_WEIGHTS)[0]

    def choose_keys(self) -> list[int]:
        return sorted({self.choose_key() for _ in range(self.random.randint(2, 4))})

    def choose_text(self) -> str:
        """Return a unique value or, one time in four, a repeated one that may be the initial value."""
        if self.random.random() < 0.25:
            return self.random.choice(["spare", "uplink"])
        return f"chg-{self.name}-{next(self.counter)}"

    def log_requests(self, **entry: Any) -> None:
        """Describe the requests since the last call. The entry holds only what the script itself knows."""
        os.write(1, f"done {json.dumps({'kind': self.kind, **entry})}\n".encode())

    def run_operation(self, operation: Callable[[], None]) -> None:
        operation()

    def close_connections(self) -> None:
        pass

    def run_workload(self) -> None:
        weights = {kind: weight for kind, weight in self.WEIGHTS.items() if re.search(SETTINGS["kinds"], kind)}
        self.log_requests()
        time.sleep(max(0, SETTINGS["start_time"] - time.time()))
        for self.kind in self.random.choices(list(weights), list(weights.values()), k=SETTINGS["operation_count"]):
            self.run_operation(getattr(self, "run_" + self.kind))
            if SETTINGS["mean_pause"]:
                time.sleep(self.random.expovariate(1 / SETTINGS["mean_pause"]))
        self.close_connections()


def run_actors(actor_class: type[Actor]) -> None:
    if SETTINGS["thread_count"] == 1:
        actor_class(0).run_workload()
        return
    with ThreadPoolExecutor(SETTINGS["thread_count"]) as pool:
        list(pool.map(lambda index: actor_class(index).run_workload(), range(SETTINGS["thread_count"])))
