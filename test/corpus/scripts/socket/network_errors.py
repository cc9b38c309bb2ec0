# services: faults
# Refused, reset, timed-out and intermittently failing requests, and EPIPE.
import time

import fleet

for variable in ["REFUSED_ADDRESS", "RESET_DEVICE", "SILENT_DEVICE"] + ["FLAKY_DEVICE"] * 6:
    try:
        with fleet.connect_to(variable, timeout=0.04) as connection:
            print(variable, fleet.send_line(connection, "counters"))
    except OSError as error:
        print(variable, repr(error), time.monotonic())
with fleet.connect_to("RESET_DEVICE") as connection:
    for _ in range(2):
        try:
            fleet.send_line(connection, "counters")
        except OSError as error:
            print(repr(error))
