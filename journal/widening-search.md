# A search that widens from the failure

`why` and `races` decoded most of a run before they looked at the failure, so their time grew with the run. Most causes are within a few requests of it.

In a run of over 1 million events they now search in steps (`graph/reach.go`), and use the key index to decode only the sections that have the failure's keys:

| Step | Requests before the failure | Periods | Accesses at most |
|---|---|---|---|
| 1 | 4 | 1 | 200,000 |
| 2 | 32 | 8 | 1 million |
| 3 | All within the limits | All | |

A narrow step lacks writers, so it could mistake a race for an external write. `why` therefore stops early only at a confirmed cycle or lock wait, or an error in the script.
A failure with any other cause still pays for all steps.

## Result

An export of the mixed run with 7 million events, on 4 cores of a busy machine, with its index cached:

| Command | Before | After |
|---|---|---|
| `why`, `confirmed` | 13.6 s, 1.15 GB | 4.5 to 5.6 s, 0.5 GB (3 runs) |
| `races` | 15.1 s, 1.25 GB | 3.9 to 4.2 s, 0.4 GB (2 runs) |

The index's sections changed in between too. The first command on that file also builds the index: `why` then took 30 s and 1.4 GB, beside another load on those cores.

Right after a mixed run of 640,000 accesses, the first `why` took 9.6 s, and 12.3 s in another run. In the former, 5.4 s went to opening and indexing the run, and a second `why` took 2.6 s.
