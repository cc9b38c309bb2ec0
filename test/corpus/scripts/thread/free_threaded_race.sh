# programs: python3.14t
# Threads without the interpreter's lock lose updates, and replay must lose the same ones.
date +%N # on a busy machine two executions may both lose no update
exec python3.14t -c '
from concurrent.futures import ThreadPoolExecutor
next_vlan = 0
def allocate_vlans(_):
    global next_vlan
    for _ in range(20000):
        next_vlan += 1
with ThreadPoolExecutor(4) as pool:
    list(pool.map(allocate_vlans, range(4)))
print(next_vlan)'
