# Threads hash and compress firmware images at the same time, while a timer interrupts them.
import hashlib
import os
import signal
import zlib
from concurrent.futures import ThreadPoolExecutor, as_completed


def pack_image(index):
    image = os.urandom(1 << 10) * (1 << 11)
    return index, hashlib.sha256(image).hexdigest(), len(zlib.compress(image))


signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
with ThreadPoolExecutor(4) as pool:
    for future in as_completed([pool.submit(pack_image, index) for index in range(12)]):
        print(future.result())
signal.setitimer(signal.ITIMER_REAL, 0)
