# services: store
# The same fan-out over select, poll and epoll.
import selectors

import fleet

for selector_class in selectors.SelectSelector, selectors.PollSelector, selectors.EpollSelector:
    with selector_class() as selector:
        for index in range(5):
            connection = fleet.connect_to("DEVICE")
            connection.sendall(b"counters\n")
            selector.register(connection, selectors.EVENT_READ, index)
        timeout_count = 0
        while selector.get_map():
            ready = selector.select(0.001)
            timeout_count += not ready
            for key, _ in ready:
                print(selector_class.__name__, key.data, timeout_count, key.fileobj.recv(100))
                selector.unregister(key.fileobj).fileobj.close()
