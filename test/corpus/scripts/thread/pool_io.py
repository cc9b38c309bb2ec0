# services: store
# ThreadPoolExecutor, with results in completion order.
import concurrent.futures
import threading

import fleet


def poll_device(index):
    fleet.sleep_randomly()
    return index, threading.current_thread().name, fleet.get_counters()


with concurrent.futures.ThreadPoolExecutor(6) as executor:
    for future in concurrent.futures.as_completed([executor.submit(poll_device, index) for index in range(24)]):
        print(future.result())
