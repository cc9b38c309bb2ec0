# The independent fault check

**Problem.** The product's own fault tests share its authors' assumptions. The check needs an account of what each script did that does
not pass through Reprise and that survives the script's host.

**Choice.** The script sends its previous results to a witness on every iteration, so the byte stream at the witness determines every
access, and the final gap of a destroyed host can be measured on the script's own clock. A log file on the host would die with it.
The delay is wall time less CPU time, sleeps and the run queue time from `/proc/self/schedstat`, because on a machine with a load average
near 100 raw wall time says nothing about the recorder.

## What it found

Ten local scenarios with the default load and three runs on separate machines found nothing. Each of these needed another load or a control:

| Bug | How it showed |
|---|---|
| A refusal file was deleted once it was spooled, so a lost spool hid 12 refused scripts | `lost-spool` with 8 KB payloads and a launch every 100 ms |
| After all stores lost a stream's prefix, the agent retried forever and refused the run's new scripts | The control with stores that skip `fdatasync` |
| Just after `cluster revoke`, the third store still served the revoked reader | `TestOnlyValidReadersRead` |
| Children forked into a full ring were marked `lost_tail` instead of `overflow` | A shell loop of 300 forks with the agent frozen |

## Where the check itself was wrong

- The witness read a socket and wrote its disk in one goroutine. With 8 KB payloads a script's `sendto` blocked for 119 ms, with 7 MB
  unanswered, and counted as the recorder's delay. The witness now queues messages in memory. No limit changed.
- The 768 MiB disks of the `full-*` scenarios filled up with those payloads, so the stores could not recover. Their size now grows with the load.
- With twelve scenarios at once and a load average near 150, two with 8 KB payloads failed on delays of up to 833 ms and on overflow gaps.
  Every stall had 30 or more batches unanswered by the witness, and unrecorded scripts stalled as long. Run without the other ten, both
  passed. The check still cannot tell a starved witness from a slow recorder, and the cause of those overflows was not established.
