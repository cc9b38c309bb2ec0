# services: faults
# SIGALRM raises an exception out of a blocked recv.
import random
import signal
import time

import fleet


def raise_timeout(signal_number, frame):
    signal.signal(signal_number, signal.SIG_IGN)
    raise TimeoutError(f"signal {signal_number}")


signal.signal(signal.SIGALRM, raise_timeout)
with fleet.connect_to("SILENT_DEVICE", timeout=None) as connection:
    start_time = time.monotonic()
    try:
        # The timer repeats, because Python misses a signal that arrives just before recv blocks.
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.02, 0.05), 1)
        connection.recv(100)
    except TimeoutError as error:
        print(error, time.monotonic() - start_time)
