# The periods kept the file reads of every process

- **Found by:** an independent test of a fleet.
- **How it showed:** a run with 17,823 processes exceeded the limit of the history after 6.5 minutes, and got the undivided index.
- **Cause:** each process's reads of the same libraries were kept. After one rename on a host, all of them were ordered again in each period.
- **Fix:** a path keeps its latest operations on each host, and is loaded only when it is used again. For generated children that read 50 files, the state fell from 14.7 to 2.1 kB each.
- **Limits and cost:** the rest still grows with the processes. An idle, undecoded connection still selects the undivided index: ending its last request after a pause would take an echo for the reply of a slow device, and so give wrong edges.
- **Test:** `growth_test.go` in `analysis/causal`.
