# services: store
# multiprocessing.Pool: threads, forks and semaphores in shared memory.
import multiprocessing
import os

import fleet


def poll_device(index):
    fleet.sleep_randomly()
    return index, os.getpid(), fleet.get_counters()


with multiprocessing.Pool(3) as pool:
    for result in pool.imap_unordered(poll_device, range(8)):
        print(result)
