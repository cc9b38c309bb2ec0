"""One thread loops on timed waits while another creates condition variables."""

import ctypes
import threading

import fleet

is_finished = threading.Event()


def count_timeouts():
    timeout_count = 0
    while not is_finished.wait(0.0001):
        timeout_count += 1
    print(timeout_count, "timeouts")


waiter = threading.Thread(target=count_timeouts)
waiter.start()
libc = ctypes.CDLL(None)
condition = ctypes.create_string_buffer(64)
for _ in range(2000):
    assert libc.pthread_cond_init(condition, None) == libc.pthread_cond_destroy(condition) == 0
print(fleet.get_counters())
is_finished.set()
waiter.join()
