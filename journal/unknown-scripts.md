# The fleet knows what it has not heard

[The first leases](leases.md) showed a lost host only after 10 s of silence, for 15 minutes, and only in runs whose names did not look generated. The window also ended with the first renewal, while the spool was still on its way.
Independent tests found four ways to a failed script whose run was `succeeded`.

## Options

| Question | Option | Result |
|---|---|---|
| When does a window end? | After 15 minutes | Removed. It hid each later script of a host that was cut off |
| | When the agent stops admitting scripts | Not built. An outage would turn recording off |
| | When the backlog has arrived, the host opens another lease, or an operator retires it | **Kept.** One dead host makes all later named runs `unknown` until someone acts |
| Where does a script with a run of its own show? | As a row of `ls` | Not built. Every program that reads `ls --json` would get a run that it cannot open |
| | As a gap in every run of that time | Not built. Those runs are complete |
| | As a notice of each listing and search, with the host and the time | **Kept** |
| What does a clean stop mean? | Nothing, as before | Removed. The host can refuse scripts, or boot without a network |
| | A window | Not built. Each host that is switched off, and each container with an agent, would make all named runs `unknown` |
| | A notice, which becomes a window if the host returns without its lease | **Kept** |
| Whose name is a default one? | A new field of the registration | Not needed: the name ends with a part of the script's ID, also in saved data |

## What cannot be marked

A mark is a function of what the stores have received. If two histories give them the same messages, and a script is missing in only one, a mark is false in the other or absent in both.

- **A host that no store has heard of.** The other history has no such host. A mark would have to be on every listing for ever. So `record` warns there, and `--required` refuses.
- **The last seconds.** A start waits for no round trip, so until its registration is due, the other history is an idle host. The bound is at least the interval of the renewals plus a round trip. It is 10 s, since a shorter one would mark healthy hosts on slow links.
- **A host that stopped cleanly and never reported again** gives the messages of one that stays off. It has a notice in both histories, but its runs have no gap. The simulation found this case: the host booted while cut off, recorded, and was destroyed.

## Still open

- A lease keeps only the latest error of its host's clock. A run from the time of an earlier one can lack the gap, though not the notice.
- Leases are in no backup.
- A script whose end is in a spool has a `lost_tail` gap meanwhile. Only `ls` shows it as `unknown`.
