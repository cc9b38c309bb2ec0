# services: faults
# exit status: 137
# The script dies by SIGKILL while it waits for a reply.
import os
import signal

import fleet

connection = fleet.connect_to("SILENT_DEVICE", timeout=None)
print("waiting since", fleet.create_stamp(), flush=True)
if os.fork() == 0:
    fleet.sleep_randomly(0.03)
    os.kill(os.getppid(), signal.SIGKILL)
    os._exit(0)
connection.recv(100)
