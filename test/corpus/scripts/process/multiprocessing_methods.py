# The spawn and forkserver start methods, and a Manager.
import multiprocessing
import os

if __name__ == "__main__":
    for method in "spawn", "forkserver":
        context = multiprocessing.get_context(method)
        with context.Manager() as manager, context.Pool(2) as pool:
            results = manager.list(pool.map(os.urandom, [8] * 4))
            print(method, list(results))
