# A timeout that interrupts a computation, at a point that shows in the output.
import signal

import fleet

line_count = 0
is_expired = False


def expire(*_):
    global is_expired
    is_expired = True


signal.signal(signal.SIGALRM, expire)
signal.setitimer(signal.ITIMER_REAL, 0.02)
while not is_expired:
    line_count += f"interface Gi0/{line_count}\n".count("\n")
print(line_count, fleet.create_stamp())
