# services: store
# Threads lose updates of a shared variable across a network call.
import threading

import fleet

poll_count = 0


def poll_device():
    global poll_count
    for _ in range(5):
        fleet.sleep_randomly()
        previous_count = poll_count
        fleet.get_counters()
        poll_count = previous_count + 1


threads = [threading.Thread(target=poll_device) for _ in range(4)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print(poll_count, "of 20 at", fleet.create_stamp())
