# OPENBLAS_NUM_THREADS above 1 made a recorded script crawl

It was a documented limit. OpenBLAS's threads spin for each other, and recorded threads take turns, so each wait cost 100 ms. The shim gave the variable a default of 1, but obeyed a value that was set.

OpenBLAS now always gets 1, under a feature bit. The shim recognizes it by its lookup of `OPENBLAS_THREAD_TIMEOUT`, since its file and symbols have many names. The script's own lookups get the real value.
Still open: a script that calls `openblas_set_num_threads`, and any other code that spins without a call.

Test: `TestOpenBLASGetsOneThread`.
