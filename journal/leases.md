# A start that needs only its host

Admission waited until two stores had the registration. An outage therefore turned recording off, and the wait separated scripts that start together in different sites, so their races vanished.
Without the wait, a host can be lost with scripts that no store knows. The question was how to show that.

## Options

| Option | Result |
|---|---|
| Start after one store's confirmation | Built earlier, in 37dadcc8. It still needs a round trip and a store |
| Sync the registration to the host's disk first | Not built. It adds a sync to each start, and shows nothing if the disk is lost |
| A lease as a stream in a reserved run | Not built. 5,000 hosts would append without end, and maintenance would seal and expire that run |
| Maintenance writes a gap into each run that overlaps a silent host | Not built. A partition of one site would write into every named run, and take it back afterwards |
| A table on each store, merged without a quorum, and compared with a run when that is sealed or listed | **Kept.** A renewal writes nothing, and a gap ends by itself when the host returns |

- **Only named runs get the gap.** No other host can join a default name, and those are the bulk of a cron fleet.
- **The window ends after 15 minutes of silence.** The stores cannot tell a dead host from one that is cut off and still starts scripts. Without an end, one dead host would mark all later runs.
- **The gap is `unverified`, not `lost_tail`.** `lost_tail` would list every overlapping run under `--failed`, keep its neighbors, and make the index assume that anything may have happened.
- **The gap keeps no run.** At first it did, and `ls` showed `never`. The stores removed the run all the same, since their index had the summary from before the gap. Making them keep it would have kept every named run of 16 minutes for good at each loss of any host, and `never` could not be promised for a gap that ends by itself.
- **A local cluster has the lease host `localhost`.** A container that booted under another name did not end its previous window, so its next 15 minutes of named runs had the gap.
- **A spooled registration was not enough.** A short script's ring is deleted once its events are spooled, so a wiped spool would hide it without a reboot. A hard link in the ring directory costs no write.
- **A restart is a wait, not a ring without an agent.** A ring that the client creates has no trusted credentials, and no search for instruction sites. An agent that is down for over 2 s still costs refusals.

## Measurements

One host's stores were 30, 60 and 80 ms away and the other's 60, 80 and 80, through `testbed/delayproxy`. Everything shared 4 cores of a machine with a load average of 45. Each figure is one execution.

| Measure | Before (5ab57e29) | After | Target |
|---|---|---|---|
| Added to `/bin/true`: p50; p99 | 70; 80 ms | 7.5; 13 ms | 4; 10 ms: **missed** |
| Collisions of two simultaneous bash starts, recorded ÷ native: `redis-cli` | 2 ÷ 60 | 263 ÷ 272 | 0.8 |
| `touch` | 0 ÷ 42 | 178 ÷ 204 | 0.8 |
| A builtin | 0 ÷ 18 | 24 ÷ 68 | 0.8: **missed** |
| Unrecorded of 3,000 starts in 60 s without stores; time until all were saved | | 0; 3.9 s | 0; 2 minutes |
| The same for 5,100 starts in 170 s | | 0; 7.6 s | |
| Unrecorded of 540 starts during 8 restarts of the agent | | 0; the longest wait was 1.2 s | 0 |

What remains of a start is the Go runtime, the ring and the shim. Their jitter exceeds the window of the builtin's race, as it does over loopback.
The outage of 10 minutes was not run. The agent had 207 MB of RSS with 5,100 spooled starts.

**Upgrades from 982a2ad5,** under 15 starts/s, one store at a time: both orders saved every admitted script. With the stores first, 1 of 330 starts was refused, by the old agent as it stopped.
With the agent first and the old `record`, which waits for no restart, 12 were, and starts took a round trip until two stores were upgraded.

## Found afterwards

- The shutdown canceled the probes of the stores, which then counted as down, so a clean stop could leave its lease open.
- The simulation lost whole tables in 8 of 150 schedules. Its disk does not make a truncation durable, so a shorter table failed its checksum. The file now needs no truncation. Reading that code showed that the table's directory was never synced.
