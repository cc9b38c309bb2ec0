# services: store
# Closes every descriptor above 2, then connects.
import os

import fleet

print(fleet.get_counters())
os.closerange(3, 2**31 - 1)
with fleet.connect_to("DEVICE") as connection:
    assert connection.fileno() == 3, f"descriptor is {connection.fileno()}, expected 3"
    print(fleet.send_line(connection, "counters"), fleet.create_stamp())
