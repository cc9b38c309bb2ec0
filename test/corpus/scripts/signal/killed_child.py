# A child that loops on the clock and write dies by SIGKILL at an arbitrary point.
import os
import signal
import time

import fleet

reader, writer = os.pipe()
pid = os.fork()
while pid == 0:
    os.write(writer, b"%d\n" % time.time_ns())
os.close(writer)
with open(reader) as lines:
    print(lines.readline().strip())
    fleet.sleep_randomly(0.003)
    os.kill(pid, signal.SIGKILL)
    print(len(lines.readlines()), "more lines;", os.waitpid(pid, 0))
