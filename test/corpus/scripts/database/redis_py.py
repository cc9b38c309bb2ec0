# services: redis
# redis-py: a transaction, a pipeline and a blocking pop that times out.
import redis

import fleet

client = redis.Redis(*fleet.get_address("REDIS"))
key = fleet.create_stamp()
with client.pipeline() as transaction:
    transaction.watch(key)
    transaction.multi()
    print(transaction.set(key, fleet.create_stamp()).get(key).incr("change_count").execute())
print(client.blpop(f"queue:{key}", timeout=0.02), client.time())
