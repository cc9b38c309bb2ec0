"""allocate_vlan.py over redis-py. Usage: allocate_vlan_redis.py STORE CHANGE"""

import sys

import redis  # type: ignore[import]

from allocate_vlan import serve_rollout

serve_rollout(redis.Redis.from_url(f"redis://{sys.argv[1]}", decode_responses=True), sys.argv[2])
