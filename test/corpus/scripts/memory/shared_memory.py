# Workers return results through a block of shared memory, and a reader follows a file through its mapping.
import mmap
import multiprocessing
import os
from multiprocessing import shared_memory


def write_result(index):
    block.buf[index << 16:(index << 16) + 8] = os.urandom(8)


block = shared_memory.SharedMemory(create=True, size=3 << 16)
workers = [multiprocessing.Process(target=write_result, args=[index]) for index in range(3)]
for worker in workers:
    worker.start()
for index, worker in enumerate(workers):
    worker.join()
print([block.buf[index << 16:(index << 16) + 8].hex() for index in range(3)])
block.close()
block.unlink()

with open("status", "w+b", buffering=0) as status:
    status.truncate(9)
    mapping = mmap.mmap(status.fileno(), 0, access=mmap.ACCESS_READ)
    os.system("date +%N | dd of=status conv=notrunc status=none")
    print(mapping[:9])
