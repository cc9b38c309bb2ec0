"""Two pool workers send one request each, at the same time."""

import concurrent.futures
import threading

import fleet

barrier = threading.Barrier(2)


def query_device(index):
    with fleet.connect_to("DEVICE") as connection:
        barrier.wait()
        return fleet.send_line(connection, f"show worker{index}"), fleet.create_stamp()


with concurrent.futures.ThreadPoolExecutor(2) as executor:
    print(list(executor.map(query_device, range(2))))
