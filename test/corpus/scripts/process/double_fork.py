# services: store
# A daemon that forks twice and starts a session; the script reads its report.
import os

import fleet

reader, writer = os.pipe()
if os.fork() == 0:
    os.setsid()
    if os.fork() == 0:
        os.chdir("/")
        null_device = os.open(os.devnull, os.O_RDWR)
        for descriptor in range(3):
            os.dup2(null_device, descriptor)
        fleet.sleep_randomly()
        os.write(writer, f"daemon {os.getpid()} of session {os.getsid(0)}: {fleet.get_counters()}".encode())
    os._exit(0)
os.close(writer)
print(os.wait())
with open(reader) as report:
    print(report.read())
