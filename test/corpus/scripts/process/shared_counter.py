# Workers that count in shared memory under a lock and meet at a barrier.
import multiprocessing

import fleet


def push_configuration(index):
    for _ in range(5):
        fleet.sleep_randomly(0.002)
        with pushed_count.get_lock():
            pushed_count.value += 1
            last_positions[index] = pushed_count.value
    print(index, barrier.wait(), flush=True)


pushed_count = multiprocessing.Value("i")
last_positions = multiprocessing.Array("i", 3)
barrier = multiprocessing.Barrier(3)
workers = [multiprocessing.Process(target=push_configuration, args=[index]) for index in range(3)]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
print(pushed_count.value, last_positions[:], fleet.create_stamp())
