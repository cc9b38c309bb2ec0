# services: store
# Forked workers that report through pipes, in completion order.
import multiprocessing
import multiprocessing.connection
import os

import fleet


def poll_device(results):
    fleet.sleep_randomly()
    results.send((os.getpid(), fleet.get_counters()))


readers, workers = [], []
for _ in range(3):
    reader, writer = multiprocessing.Pipe(duplex=False)
    readers.append(reader)
    workers.append(multiprocessing.Process(target=poll_device, args=(writer,)))
    workers[-1].start()
while readers:
    for reader in multiprocessing.connection.wait(readers):
        print(reader.recv())
        readers.remove(reader)
for worker in workers:
    worker.join()
