# Threads that compute for longer than the interpreter's switch interval, also outside the GIL.
import concurrent.futures
import hashlib
import os
import random

completion_order = []


def compute_digest(index):
    total = sum(number * number for number in range(random.randrange(100_000, 200_000)))
    digest = hashlib.sha256(os.urandom(16) * 65536).hexdigest()
    completion_order.append(index)
    return total, digest[:8]


with concurrent.futures.ThreadPoolExecutor(4) as executor:
    print(list(executor.map(compute_digest, range(8))), completion_order)
