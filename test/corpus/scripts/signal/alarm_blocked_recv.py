# services: faults
# SIGALRM raises an exception out of a blocked recv.
import random
import signal
import time

import fleet


def raise_timeout(signal_number, frame):
    raise TimeoutError(f"signal {signal_number}")


signal.signal(signal.SIGALRM, raise_timeout)
with fleet.connect_to("SILENT_DEVICE", timeout=None) as connection:
    start_time = time.monotonic()
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.02, 0.05))
        connection.recv(100)
    except TimeoutError as error:
        print(error, time.monotonic() - start_time)
