"""Sends the same request twice, and gets different replies."""

import fleet

store = fleet.connect_to("STORE")
device = fleet.connect_to("DEVICE")
for value in fleet.create_stamp(), "mtu-9000":
    fleet.send_line(device, f"set key {value}")
    store.sendall(b"*2\r\n$3\r\nGET\r\n$10\r\ndevice:key\r\n")
    print(store.recv(1000), flush=True)
# end
