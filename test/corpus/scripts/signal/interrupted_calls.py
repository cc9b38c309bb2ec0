# services: store
# A periodic timer interrupts sleeps and reads with EINTR, and Python retries them.
import signal
import time

import fleet

signal_times = []
signal.signal(signal.SIGALRM, lambda *_: signal_times.append(time.monotonic()))
with fleet.connect_to("DEVICE") as connection:
    connection.settimeout(None)
    signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
    time.sleep(0.02)
    replies = [fleet.send_line(connection, "counters") for _ in range(10)]
    signal.setitimer(signal.ITIMER_REAL, 0)
print(replies[-1], len(signal_times), signal_times[-1])
