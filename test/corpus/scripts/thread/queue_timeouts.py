# A consumer with timed waits, a producer and a timer.
import queue
import threading

import fleet

alarms = queue.Queue(maxsize=2)


def produce_alarms():
    for _ in range(10):
        fleet.sleep_randomly(0.006)
        alarms.put(fleet.create_stamp())
    threading.Timer(0.01, alarms.put, [None]).start()


threading.Thread(target=produce_alarms).start()
alarm, timeout_count = "start", 0
while alarm:
    try:
        print(alarm := alarms.get(timeout=0.003), timeout_count)
    except queue.Empty:
        timeout_count += 1
