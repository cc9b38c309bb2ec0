"""Lost update of a counter in a Redis that has a password. Its fix imports fleet_lock."""

import os
import time

import redis

client = redis.Redis(port=int(os.environ["PORT"]), host="127.0.0.1", password=os.environ["REDISCLI_AUTH"])


def update_count():
    count = int(client.get("count"))
    time.sleep(0.5)
    client.set("count", count + 1)


client.llen("queue")
update_count()
