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
| A damaged buffer length in a ring looked like a record that a kill had cut short. About 2,000 later accesses vanished with no gap, and the replay said `reproduced` | `TestDamagedRingIsReported`, on its first run. The ring's fuzz target checks only that indexes are contiguous |
| A kill during a record that ended an overflow and spanned chunks hid that overflow | Reading the same function; `TestKillDuringRecordThatEndsOverflowKeepsGap` fails without the fix |

## Where the check itself was wrong

- The witness read a socket and wrote its disk in one goroutine. With 8 KB payloads a script's `sendto` blocked for 119 ms, with 7 MB
  unanswered, and counted as the recorder's delay. The witness now queues messages in memory. No limit changed.
- The 768 MiB disks of the `full-*` scenarios filled up with those payloads, so the stores could not recover. Their size now grows with the load.
- With twelve scenarios at once and a load average near 150, two with 8 KB payloads failed on delays of up to 833 ms and on overflow gaps.
  Every stall had 30 or more batches unanswered by the witness, and unrecorded scripts stalled as long. Run without the other ten, both
  passed. The check still cannot tell a starved witness from a slow recorder.

## A second review of the check

**The two corrections are as strict.** The queue drops no message and changes no clock reading. A disk of any size is still filled to `ENOSPC`.

**The overflows were a starved agent.** `agent` with `-seed 2 -scripts 3 -filler 8000 -launch-interval 100ms` makes about 50 MB/s of events.

| The agent's processors | Its CPU | Result |
|---|---|---|
| Any of 32, at a load average near 120 | 0.55 cores | No overflow |
| Two, shared with 16 busy loops | 0.25 cores; its threads waited 11 times as long as they ran | 128 overflow gaps, the first at access 51,348 |
| The same, with the systemd unit's `Nice=-10` | 0.3 to 0.6 cores | No overflow |

The original failure began at access 53,304, which is likewise one ring of 128 MiB plus the little that was drained. Its evidence had been
deleted, so this is a reproduction of the symptom, not a trace of that run. The kernel's autogroups explain why the nodes starved before the
scripts: each script has a session of its own, and all nodes and witnesses of twelve scenarios shared one.

**A tail limit of 2.25 s for the partitioned host was too loose.** The 2 s spool delay applies only until the agent notices that the stores are
down, and that host had been cut off for 5 s. A flush after 200 ms, a spool delay of 250 ms and a sync give 500 ms, which is now its limit.

**The first fault had no precondition.** Under the load of the whole test suite, `lost-host` destroyed the host about 600 ms after the
scripts connected and before any greeting was saved, so the check ended with an error instead of a verdict. The first fault now waits until
every long script has 50 saved accesses. No limit, seed or load changed, and short scripts still start during every fault.

**Other tests that were relaxed:**

| Change | Finding |
|---|---|
| The causal index's heap bound, from 48 to 96 MiB after a failure at 52 MB, blamed on floating garbage | Not justified. With `gcstoptheworld=1` the heap was still 50 to 52 MB, and 187 MB at four times the size. The number of compilers ignored `MemoryBudget` and their counters per effect. Counting both gives 22 MB, and the bound is 48 MiB again |
| `admission_timeout` of 30 s or 1 min in tests, after a refusal under load | Justified where a test is about something else, but it also hid that the default refused scripts on a busy host. The refusal tests and the timed fault check keep 200 ms and 1 s |
| The default `admission_timeout`, from 200 ms to 2 s | A change of the product, with a cost: a frozen agent delays each start by 2.3 s instead of 0.5 s |
| Fewer simulation schedules (100 to 60), plan cases (1,000 to 300) and live replays (5 to 3) | No sign of a preceding failure, and all three pass at the original counts |

## Children, threads, two groups, workers and retention

**Problem.** After batched appends, tombstones, upload leases, a new compressor and new fork and exec paths, the ten scenarios still passed
(`ad03ceb`). But their scripts never forked or started a thread, and nothing independent raced an expiry.

**Choice.** Each child and thread opens its own connection to the witness, so the account and the comparison stay the same. A child is
identified by the greeting in its payload, not by its name, which a fork inside a gap can shift. No account determines the order of a shared
standard output, so the launcher sends the witness what the real pipe received. The new scripts are added to the old load, not substituted.

| Found | How it showed |
|---|---|
| A child whose fork and events were all inside a `data_loss` gap was in no gap and not in `ps` | `lost-spool`, on the first run with children: 30 of 178 were absent, and the parent's gap counted only its own accesses. Since `4acc88c`, `NAME/lost` stands for them |

The check accepts `NAME/lost` only beside another gap of the same kind in that script. It also appears for a script that never forked, which the
recording cannot know, and its size is unknown, so the check cannot count the children behind it.

The first run of `retention` gave no verdict: a frozen store died of `SIGHUP` when the shell that had started the check in the background ended.
A stopped `sleep` died in the same way, and the product was not involved. Run the check in the foreground.

### Review of the fault tests that changed since `58cac1f`

| Change | Finding |
|---|---|
| `99e1110`: the damage tests wait until the agent has stopped or the stores have died | As strict. The damage, the 2,000 writes and the assertions are the same. The events are now certain to be in the ring or the spool when it is damaged |
| `TestDamagedStoreRequestIsRefused` names the stream `agent s` | As strict. The old name would now be denied for its owner |
| `TestLostWorkerIsNamed` became cases of `TestFaultGivesSameResultOrNamesItsCause` | Stricter: 16 faults, and a failure if the replay ends before the fault |
| `TestWorkersOutliveOneStore` injects its faults during the replay | Was weaker: no replay started with a store down and an empty cache. `e5a33d7` restored that case beside it |
| The simulation lets an expired run exist if a cancellation had started | Was weaker than needed. Since `8896cbe` the cancellation must start before the expiry returns, and the run must be pinned or gone. The deletion of its blob is still not checked in those schedules |
| The simulation's delayed tombstones, interrupted expiries, reused run, shared requests and restarts on a full disk | Stricter. A pinned run must now have its stream and record. Old seeds give other schedules |
| `TestShortestCopyComesBackFirst` closes its writer before the power loss, after failing 3 times in 150 | As strict. A queued append lengthened the copy that the test needs to be short, which is correct behavior. The assertions are the same |
| The agent's loss tests | Stricter: one was split into a helper with the same assertions, and three are new |
| The agent's `TestLoad` was deleted | It ran only on request. `recordload` compares the stores with the agent's own count, which is weaker than the writers' count; this check still makes that comparison, at a lower rate |
| The roles test lets a store append to a stream | A change of the product, for the copy of an interrupted expiry. Appends under another owner's name are newly denied to agents |

### Results, including the failures

| Run | Result |
|---|---|
| Twelve local scenarios at `0d5a31a`, on two machines of 8 vCPUs | All `ok` |
| The same at `2d43a94`, on the same machines | `delay` failed in `outage`: 97 ms in one second |
| The same at `2d43a94`, on the development machine | All `ok` |
| Separate machines at `0d5a31a`: one store of each group | All `ok` |
| The same: outages | `delay` failed for 25 processes |
| The same: lost hosts | `accounting` failed for 7 scripts, and `delay` for 12 processes (64 ms in one iteration, 270 ms in one second) |
| Lost hosts at `b740dbf`, on new machines | `accounting` failed for 2 scripts; `delay` was `ok` |

**Lost refusals.** A host that was cut off from the stores lost power, and the scripts that it had refused in its last 2 s were in the run neither as
accesses nor as a gap. Their files were on a disk but not synced, so they came back empty and the agent discarded them. Their streams also waited the full
spool delay of 2 s. `b740dbf` spools a refusal at once. The two that were still lost had started 101 ms before the last message of their host, inside
the agent's scan interval. Closing that window needs a sync before the script starts. The check was not relaxed, so it fails whenever a refusal falls there.

**The delays.** In the lost-hosts run, 442 of the 455 iterations over 10 ms contained the script's own `nanosleep`, and 440 were on one host. They began before the first fault.
Unrecorded scripts on that host stalled at the same instants, and in the outage run for up to 55 ms. The starts over 600 ms that were examined were all on that host. It was destroyed before
its steal time was read; the other two hosts had 41 s and 8 s, against 0.4 s on the new machines that passed. The local failure was on a machine with 63 s, against 18 s
on the one that passed. This points to the hypervisor, but no run measured steal time per second. An unrecorded long script on each host would be the control.

**Workers are slow on this load.** The first run's replay (16 million accesses, 6,703 processes) took about 21 s on 8 vCPUs and 148 s on three workers of 2 vCPUs with
`--all-workers`, of which one had 4,885 processes. The outputs were identical. That judge was then cut off by the operator's timeout during its exports, and the same record was judged again without workers, after the
faults of the other two runs.

## The cause of the `delay` failures

**Experiment.** On each of 14 virtual machines of 2 vCPUs, four recorded and four unrecorded copies of the script ran side by side for 40 to 45 s. Each
iteration also reported its voluntary context switches, and `/proc/stat` was sampled every 10 ms. In half of the runs a `SCHED_FIFO` thread on each processor
slept for 1 ms at a time and logged its own lateness.

| Other load | Scripts | Iterations | Over 10 ms | Of those, in the script's sleep | Within the steal time, to one tick | Machines over 70 ms in a second |
|---|---|---|---|---|---|---|
| None | Recorded | 7.4 million | 2 | 2 | 0 | 0 of 28 runs |
| None | Unrecorded | 7.5 million | 5 | 5 | 0 | 0 |
| Two loops of `dd conv=fsync`; on half of the machines also two busy loops | Recorded | 6.3 million | 1,163 | 1,142 | 1,151 | 6 of 28 runs |
| The same | Unrecorded | 6.4 million | 1,162 | 1,145 | 1,157 | 6 |

No iteration of a recorded script blocked outside its own sleep. The real-time threads were stalled during all 979 long iterations of their runs, often on both
processors at once, for up to 101 ms. So the hypervisor stops the machine, mostly when it writes to its disk. The stalled time is in neither the
thread's CPU time nor the run queue, so the check charged it to Reprise.

The first guess, that the machines with the most steal time would fail, was wrong: one with 45 ms/s on each processor never waited over 23 ms in a second.
The length of single stalls matters. Seven stalls of 10 to 14 ms showed no steal time at all; they are within the tolerance, and are still charged.

| Option | Finding |
|---|---|
| Subtract the host's steal time | Too loose: 45 ms/s on any processor would excuse as much waiting in the shim |
| Subtract the steal time of the script's processor | Some stalls appeared only on the other processor |
| Subtract the stalls of a real-time thread on each processor | It explained every long iteration, but needs root, and 1,000 wake-ups per second on each processor change the load |
| Charge only iterations that blocked | Blind to a recorder that lengthens the script's own sleep |
| Excuse time only if the iteration did not block and steal time grew by as much | Chosen. Without steal time it equals the old check |

The first version also excused timer slack, 9 ms per second on a machine of 32 processors, which would have raised the tolerance. Iterations below 1 ms are now
never excused. getrusage(2) and proc(5) of man-pages 6.03 define the two counters.

**Mutants of the shim**, in `overflow` on machines of 4 vCPUs with busy disks:

| Mutant | Longest wait: in an iteration, in a second | `delay` |
|---|---|---|
| None (two machines) | 6.5, 13 ms. In `store`: 1.5, 9 ms, and with steal time 24, 60 ms | `ok` |
| One sleep of 25 ms | 25.1, 32 ms, with and without steal time in the iteration | Failed |
| A sleep of 4 ms per chunk | 15, 152 ms | Failed |
| Bounds of 100 ms per event and 200 ms per second | 71, 77 ms | Failed |
| Bounds of 30 ms per event and 62 ms per second | 16.9, 25 ms, with and without steal time in the iteration | `ok`: it stayed within the 22 ms that the old check also allowed |

## Racers

**Problem.** Nothing independent checked the two promises about order, a signal handler, `unpin` or a combination.

**Choice.** The witness is also the hidden service, so its log is the true order and survives the hosts. Racers report each message and signal that they
receive as a `SET` of a private key, which the decoder understands and which conflicts with nothing. The check requires only orderings that the traffic
reveals: two overlapping writes that nobody reads have a true order that no recorder can know. Their edges are guesses. Up to 70% of a run's guesses were wrong (14 of 20), and no other edge was.

| Found | How it showed |
|---|---|
| A spool file that was still being written when its stream was saved stayed until the agent's next start | `overlapping`: `spool_bytes` stayed at 4096. The test had deleted its evidence; it now keeps logs, rings and goroutine stacks |
| The first fix for lost refusals kept them only on the spool's disk | `lost-spool`: 4 scripts absent |
| A store crashed on a nil response after a change to its timeouts | `retention`, on a saturated machine of 8 vCPUs |
| A passing run expired after its combination with a failed run was confirmed | `retention`: the new `combine` action |
| Catch-up copied about 16 objects per sync | `retention`: a store had not caught up after 2 minutes at a load average of 600 |

**Refusals and power loss** (`8164e28`). Three hosts each launched 40 scripts per second and lost power six times, with the agent alive, frozen and dead in turn, and
the stores unreachable in half of the cycles. All 4,710 refused scripts that reached the witness were gaps. On a fourth host, a build that skips the
refusal's `fsync` lost 1,101 of its 1,729 scripts. The judge took 8 minutes, because it runs two commands per script and each reads the whole manifest.

## The quick subset was an open loop

**Problem.** In `make test` on a busy machine, `no-loss` failed in up to four scenarios at once, each time with an overflow after a full ring of 128 MiB. Scripts
sleep most of the time and each has a session, so the scheduler gave them their full rate (sched(7), autogroups), while the agent, the stores and the witness shared one session.
A slow scenario also recorded more, which slowed it further: ten copies on 8 processors wrote 51 GB in 8 minutes and filled the disk.

| Option | Finding |
|---|---|
| Permit `overflow` | Weaker: it accepts a ring that drops events too early |
| Raise the agent's priority, as its systemd unit does | Needs root, and only makes the failure rarer |
| Block the scripts while a ring holds over 32 MiB | Chosen, for runs without timing checks. With a frozen agent and `-pause 300us`, it turned 3 overflow gaps into none |
| A session for each node | Also chosen. It was not measured by itself |

On 8 vCPUs, the scenarios and mutants took 139 s two at a time and 107 s three at a time. Eight at a time, the whole package took 138 and 166 s. All four runs passed. One now runs per six processors.

Reading the check found four more races: it cut off a script 15 s after the end of the run, erased a destroyed host's disk before its scripts were dead, failed if a file
was created during a wipe or truncated during a corruption, and one test did not wait for the agent to stop.

### Review of the fault tests that changed since `80cb96d`, and of four earlier commits

| Change | Finding |
|---|---|
| `9a204c1`: a test of expiry closes its uploader | Same assertions, but not free of races, and it avoided a real fault. `c911cb4` fixed the store and restored the test |
| `362b5e5`, `3056fab`: six worker fault cases at once | No case or check changed, but the lower load hid a speed probe that saturated the machine. `a1d15cb` removed the limit |
| `e59ddb4`: six packages at once | No test changed. It hid a handshake timeout of 5 s, which `7a901a6` replaced |
| `2a72e5b`: a long admission timeout and a synchronous pause in every test cluster | As strict. Tests of admission keep their own timeout |
| `7a901a6`: timeouts of the store tests count only running time | As strict. The wait for replication now compares objects instead of counts |
| `c911cb4`: stores refuse a stalled expiry | As strict. Two thirds of the simulation's seeds turn the refusal off |
| `d1887ff`, `c969e09`: tests await an empty spool, a flush or a replicated pin | As strict. The end states are the same |

The two changes to this check, `968d296` and `25d9429`, had a separate review.

## Results at `9299ed6` and `268b27b`, including the failures

| Run | Result |
|---|---|
| Separate machines at `8164e28`: outages with retention, and lost hosts | All `ok` |
| The same: one store of each group, with skewed clocks | No verdict: the operator's timeout ended the judge during its exports. The recording had no gap |
| Twelve local scenarios at `cf089db`, with seed 1 and with `-seed 2 -racers 10 -scripts 3 -pause 3ms -fault-duration 1s -launch-interval 150ms` | All `ok` |
| Twelve local scenarios at `9299ed6` | All `ok` |
| Separate machines at `9299ed6`: one store of each group; outages with retention; refusals | All `ok`. The old check would have failed the first, with 105 ms in a second |
| The same: lost hosts | `delay` failed for 1 of 2,665 processes. It was not run again |
| Twelve local scenarios, and outages with retention on separate machines, at `268b27b` | All `ok` |

**The late start.** While that host's agent was frozen, the 21 earlier starts took 334 to 400 ms. The next took 714 ms and spanned the moment at which the agent resumed
and drained its rings. Its refusal names the timeout of 300 ms. Steal time grew by 660 ms on two processors, and the script's first `schedstat` showed 22 ms of CPU time
and 149 ms in the run queue. Subtracting the run queue at a start, as for an iteration, would give 565 ms and pass. That was not done, because the only reason for the
change would have been this failure. A later change needs its own mutant and review.

**The check missed a bug.** `268b27b` fixes a confirmed pin that lost to an expiry whose tombstone was on one store only. The simulation found it. `retention`
passed at `9299ed6`, locally and with power loss, so its random timing does not reach windows that narrow.

**Workers with `--all-workers` are still slow on this load.** The outage run's replay (16 million accesses, 9,761 processes) took 257 s on three workers of 4 vCPUs, close to
the check's timeout of 5 minutes. The workers were over 80% idle in one sample, and the output kept growing. Another replay used the same workers for part of that time.

## Groups, clocks, removal and upgrades

**Problem.** The group list, expiry and `rm` were rewritten. The check had no scenario that changed a file, a setting or a binary. With a retention of 3 s it could not see an
early expiry either, and it judged `rm` only by `ls`, which showed nothing of the payloads that a pack's upload left behind.

| Need | Choice | Rejected |
|---|---|---|
| A clock jump on one machine | Move the times of a stopped store's files by 40 days, and shorten its retention. Real jumps are made on separate machines | A time namespace has no offset for the wall clock, and a static Go binary ignores a preloaded library |
| Proof that a run's bytes are gone | A random marker in every 4 KiB of a random payload, and a search of all store files. The script and seal races first wait until the search finds it | The stored bytes metric, which the load changes too |
| `rm` during an upload | Wait for the pack in `repack/`, or for the log line after which the index is built | Random timing: the upload is a small part of a run's life |
| A rolling upgrade | Each home runs a symbolic link that is replaced before its node restarts, as a package does | |

Release 0.1.0 is the control. It lost 4 runs in one fault of `early-expiry`, kept 5 of 10 removed runs in `removal` (the pack and the four running scripts), and had 254 violations of `retention` in `edit-groups`.
It won the races with a seal and an index, so those two are not shown to be sharp. It has no `add-group` command.

The quick subset runs one fault of `removal` (17 s) and of `add-group` (27 s). `early-expiry` took 62 s there and was left out. Most of that is two commands for each kept run: on separate machines,
1,470 Python runs took 11 minutes.

### What it found

| Fault | How it showed | State |
|---|---|---|
| The remainder of a removed script stayed for ever if a later script of that name joined its streams | By hand: `rm`, then `record` with the same name. `replay` of the new run exited with 3 | `4bab18f` gives new streams once the agent has seen the removal. Starts after 1 and 2 s are now clean, and **starts after 0 and 0.3 s are not** |
| A name whose starts always overlap never expired | A known limit with the same cause | The same commit gives new streams after 10 minutes. Only a unit test covers that |
| In an upgrade, an old group applied an unsigned expiry and an upgraded one refused it. Half a run stayed as `lost` for ever, and three pins could never be confirmed | `upgrade-expiring` with `-scripts 2 -pause 20ms -fault-duration 1s`. The same binary passed with the default load | Fixed in `87d17b1` |
| Two rejected guesses left reads unordered against a later write | `order` on separate machines, with 145,000 requests | Open. Adding an edge to the key's next write may fix it |

The first fix for the upgrade passed its own test and did nothing on the failed run's disks. It assumed that release 0.1.0 sends the whole tombstone to every group, as this release does, but it sends each group its own part.
The second fix removed all five leftover runs from those disks, and the scenario then passed with the same arguments.

**The saturated host.** The first run on separate machines put 15 Python scripts per second on a host of 4 vCPUs, and started its agent in the session of that load, without the priority of its systemd unit.
The agent did not answer for 27 s. That began just after the second group started, but the other host's agent had no overflow, and `schedstat` showed 672 s in the run queue against 36 s of CPU time. The run
was not repeated. The second run has other faults, a larger host and the unit's priority, so it does not show which of the last two would have been enough.

**Variants by hand** that were right: the neighbor of a failure over TCP and UDP, through a child, of an aborted, a marked and a lost run, and its release by `rm`; two overlapping combinations, one removed; a run that takes a
combination's name; a reused name on two hosts, and with one failed start; a name that is recorded again after `rm`.

### Review of the tests that the retention work replaced

| Change | Finding |
|---|---|
| `c5f5cff`: a passing run with an `overflow` gap expires | A change of policy. The test is stricter: it keeps a `data_loss` run in that role, and adds `ls --failed`. Its margin before the expiry grew from 1 s to 1 hour, and after it to 1 minute, so it would miss a smaller error |
| `b9bf943`: the merged-tombstone test restores an old disk | As strict, since all three stores must now have a tombstone before it is merged. The former scenario is a new test that uses `rm` in place of expiry |
| `c5f5cff`: the lost-segments test deletes files | As strict, with the same assertions, and closer to a real loss |
| `d6967ff`: the backdated stream of another agent | As strict for the clock: every host in the expiry test is far behind. No test still mixes a backdated and a current stream in one run, but hosts' times no longer decide an age |
| `c5f5cff`: interrupted expiries, and the takeover from a stopped store | Stricter: a full expiry follows, and the count of objects replaces the listing |

## The archive, the index of the runs, chains and followers

No scenario had the 2,000 runs from which `ls` uses the stores' index, and none showed whether it had reached the archive, a chained segment or a follower.
`archive` and `upgrade-archive` record 2,200 runs first, which takes about 10 s. Lowering the thresholds by a setting would have been faster, but would have tested
a configuration that nobody runs. They kill a store when its bundles grow, which falls between the write of a bundle and the commit of its index or shortly after.
Two counters and the stores' files prove that each path was used. The first run timed out because the check looked for the bundles in the wrong directory.

The scenarios found nothing. Reading the code found four faults, and an older external case found the fifth. Each has a test that failed before its fix.

| Fault | What it needs | Fix |
|---|---|---|
| Recovery deleted a confirmed stream | The stream outgrew a tombstone that was then archived, and power failed before its file was synced | Archived tombstones apply after the journal's replay |
| A removed payload stayed on the stores | A follower finished a window, or a replay a memory checkpoint, after `rm`, and the name was reused | Each names one stream of its recording, and is garbage without it |
| Archived objects had a wrong age, which could expire starts early | The store booted with a wrong clock, which was corrected later | Only the process's own writes count from its start |
| Expiries waited for as long as a clock had been ahead | The index of the runs, which now outlasts a restart, kept the wrong times | A clock that has gone back by more than the scan's period rebuilds the index |
| Every finished run of 8 MiB got a follower for 30 s | The first look at a run counted as growth | Two looks must differ |

Suspicions that were wrong: that release 0.1.0 misses the new names of marks (it matches a prefix), that it misreads a pack in windows (it rejects the index and
builds its own), that the check of certificates accepts an expired or foreign one, and that the chained coder loses an event (5,000 random chains round-trip).

Two cases were reasoned about and not tested. If a store skips its changes after a reset, an object that only it had is missing from a search until another store that
answers has copied it, usually within a second. If all three stores crash between their first epoch and their first history, a later backup of release 0.1.0 counts as
foreign and is merged instead of emptied, which revives removed runs.

The tests that the work on these parts changed were compared with their earlier versions. The export tests moved and have the same assertions. The retention simulation
lost an exemption for a hidden neighbor, so it is stricter. It now also restarts a store that an actor has crashed after the last fault, and its checks are unchanged.

At a load average of 400, the external case for damaged caches failed once: its first `logs` ran before the agent had saved the script's end, and showed a `still_running` gap,
so the two outputs differed. A scenario's data grows with its duration, and so does its judging: `upgrade-archive` took 393 s at a load of about 150, and 1,009 s at up to 500.

## Release 0.5.0

No independent check reached this release's new paths: the workloads crashed only stores and agents, read the result only at the end, and excused a refusal while the stores were down.
They now have the schedules `all-roles` and `outage`, replays and listings during the faults, a comparison of the stores' index with a new one, and `--retention`. `lost-host-in-outage` is a new scenario.
Every run had two to five cores of a machine with a load average of up to 190, seed 1, and `-scripts 3` (2 for the first of the new scenario).

| Check | `75b7779a` | `dab147a9` | `c85c83c4`, after the last large change |
|---|---|---|---|
| `lost-host-in-outage`, `lost-host`, `lost-spool`, `outage`, `agent`, `overlapping`, `two-groups` | ok | | ok |
| `store`, `full-store`, `full-disks`, `overflow`, `full-rings`, `early-expiry`, `edit-groups` | ok | | Not repeated |
| `removal` | ok | | **Failed** |
| `retention` | **Failed** on three cores | ok on five | ok on four |
| `add-group` | | ok | Not repeated |
| `archive` | | Interrupted | **Failed** on four cores |
| Mixed run and cron fleet, `crashes` | ok | | Not repeated |
| Mixed run, `all-roles` | ok: 4.9 million accesses, 27 replays during the faults, 75 remote tasks | | ok: 2.8 million, 25, 61 |
| Cron fleet, `all-roles --retention` | ok: 266 runs expired, and 31 of 31 failures kept their other side | | ok: 286 expired, 33 of 33 |
| Cron fleet, `outage` of 603 s | | **1 of 1,588 starts refused** | ok: all 1,588 recorded, and listed within 32 s |

### On separate machines

`c85c83c4` ran on 19 virtual machines: two groups, two workers and nine hosts, with 120 scripts of the mixed run at three times their pace, and nine starts a second for 490 s.
Single stores, one group, all six stores, a worker and three hosts lost power, some with their disks. Hosts, one group and all stores were partitioned, a store and a worker were paused, agents and the follower's store were killed, and a store was replaced.

- The mixed run had 19.3 million accesses, and no gap but the required `lost_host`. Its logs, counters, the replay of all scripts, a trace from a cut and `verify` were right.
- None of 4,376 starts was refused, and 4,351 have their true result. The other 25 were permitted: 24 on the host that lost its disk during a partition, and one in the last 3 s before a power loss. All 64 sampled replays were right.
- After both failures, `--from failure`, two scripts and `why` were right.
- **Both timed replays of all scripts on workers failed,** before they had shown any output. One exited with 4 and the cause when all stores lost power. The other had reached 79% at the check's timeout of 120 s, on the workers' four cores.

### The failures

- **`removal`.** `rm` exited with 4 and "is pinned" for a run that nobody had pinned, while `seal NAME --runs` was combining it. From the code: `rm` now saves the intent of an expiry, `ConfirmKept` answers any such intent with a pin,
  and `rm` then finds that pin. No data is lost. The name of that intent now has a tag, and `ConfirmKept` passes over it, as it did before `rm` had one (`TestConfirmationOfAKeptRunDoesNotStopItsRemoval`). It may be the earlier failure of this scenario, which was never explained.
- **`retention` on three cores.** A store that was rolled back needed 85 s to catch up, and then a wiped one 135 s, against a limit of 120. Release 0.4.0 took 26 and 33 s for those steps in one run, and a second run of this release 43 s for the first;
  both were interrupted. In a profile the stores mostly served the scenario's own listings and handshakes. The load goes on during a recovery, so a slow one makes the next slower. Whether this release is slower there is not established.
- **`archive` on four cores.** After all nodes had been killed, the scenario's wait for the use of every path did not end within two minutes, and the stores' listings timed out. An earlier release failed likewise on four cores. No verdict was reached, so `listing` has none for this release.
- **One refusal after the outage.** The agent did not answer for 2.1 s, about 2 s after the stores had returned. `add-group` was running nine stores on the same cores, and the starts of that moment took up to four times as long as usual.
  The suspicion that 256 sending runs starve the admission was not confirmed: on two idle cores, with a backlog of 300 starts, no start waited over 0.1 s. The next run had its cores to itself.
- **`replay --workers` while a group was down** failed with "no run or recording is named", since such a recording is only in the command's cache. It now says why.
- The first run with `--retention` had no failure at its low rate, and the check reported that it had checked none. `--jobs` makes failures frequent.

On their saturated cores, replays during the faults took up to 64 s, and the first after the failure 56 and 75 s.

### Review of the tests that changed

| Change | Verdict |
|---|---|
| The follower's backlog (`40e1c7d1`) | It no longer had a request that arrives while another waits for a late file. That is restored, and passes |
| The stores' first pass (`b5bca864`) | Stricter: one pass in place of five |
| The trailer's simulation (`0d82b70f`) | Stricter bounds. Its lower growth keeps the run on one worker, and a new case has the larger run |
| The memory test (`5dd4212a`) | It skips 32 bytes that the kernel reads, and failed without Reprise |
| The free-threaded race (`75b7779a`) | The test of varying output is now met by `date`, and so no longer shows that an update was lost. That could not be required of a busy machine. The replay must still print the same counter |
| The trace checker's boundaries (`e3a1f171`) | Only an inferred edge can move to a reply, and a recorded one is compared as before. The manual now says "inferred" |
| The tests of release 0.1.0's protocol (`17069f5d`) | They had only clients and unsigned tombstones of that release, which can no longer run beside this one |
| `test/faults`, and `faultcheck/removal.go` | A renamed helper, an added `--strict`, and a narrower excuse |
| 26 test names of `982a2ad5` that are gone | Eight were compared with their successors, and each follows a documented change of behavior or has an equivalent. The others tested the tracing of SQL columns, the patterns of Lua scripts and the search of related runs, which were replaced, and were matched only by their commits |
