import threading
import time

thread = threading.Thread(target=sum, args=[range(20_000_000)])  # before
print("starting", flush=True)
thread.start()
while thread.is_alive():
    time.sleep(0.001)
print("done")  # after
