# Selecting, keeping and exporting a causal set

## Problem

`why` read 32 overlapping runs, and retention kept 64, both chosen by peer. At 50 starts/s on one database that is 1.4 s of the fleet. A lost update that an audit noticed a minute later
was neither found nor kept. The ranking was recomputed by each listing, so `ls` had to write holds, and replaying both sides needed a `seal` whose runs the user had to guess.

## Selection

| Option | Result |
|---|---|
| The last writer of each key that the failure read | Misses a lost update: every later writer copies the damaged value |
| All writers of those keys | Unbounded. A hot key has thousands |
| Also pairs of which one wrote between the other's read and write | Finds it from intervals alone, but not among many such pairs: a test with 601 on one key gets only the last four |
| Also the writers that added a word of the failure's message | Finds that pair. A write's words are those that its own earlier read lacked, so only the writer that added VLAN 3133 has `3133` |
| Follow the reads of those writers too, with a score that decays | Finds a value that was copied through a cache. Chosen, with the two above |

Words and nearness are no evidence, so they only decide what is opened. A wrong score costs time or a miss, and the omissions say what was left out.

Wrong guesses:

- A script's reads were ranked in one list. A thousand keys pushed its one peer past the limit, and a traceback's file reads would have pushed out the deciding request. Keys, files and peers now have separate limits,
  and only a use that another start may have influenced takes a rank.
- The last holder of a `flock` file counted as its last writer, and was followed in turn. A write without a read now gives earlier writers a fifth of the score.
- A runner's `ssh` is undecoded, so all other clients of that sshd came in: 33 to 45 runs, and `why` blamed one. With the link through `SSH_CONNECTION`, the same three failures open 9 to 16 and get their job's cause.

On the cron fleet with two keys and two groups (1,154 starts), each of 10 failures kept a start of its true other side, in sets of 3 to 37. With a retention of 100 s, 32 failures among 2,160 jobs kept 423 passing runs, 13 each.
All five audits still had the overwritten start after everything else had expired. `why` took 0.2 to 2.2 s on those, and each of 22 exports replayed its printed command in another home.

## Keeping

| Option | Result |
|---|---|
| Select at expiry | Every store needs all failures of all groups, and the answer changes as runs expire |
| Select once, at the failure | Misses a writer whose host was cut off |
| Select at the failure and again after half the period, and only add | Chosen. An expiry reads only the run's own holds |

An expiry must not overtake a failure that has no holds yet, so it runs on the clock "all failures before this have their holds". With 100 failures/s across three sites that clock stayed 26 to 28 s behind, of which 26 s is the third store's delay.

Release 0.2.0 saved no holds. Keeping everything that overlapped its failures would have kept every run of a busy fleet, so its rule survives as `recording/neighbors`, and runs once for each of its failures.

## Naming both sides

| Option | Result |
|---|---|
| `why` seals a combination | Writes to the stores, renames the scripts, and repacks a large run whole |
| A list of runs as `RUN` | A new syntax for every command |
| `-p NAME@RUN` | Chosen. It is the name that `why` already prints, and the combination only forwards reads to its parts |

An export as one combined recording would change the run's ID, and `replay FILE` would halt at the gap of any writer that was still running. So the other recordings follow the first in the file, and share its blobs:
a set of up to 46 starts made files of 28 to 57 MB, most of it the interpreters.

`seal --runs` still builds its own manifest from all streams of its runs. Its IDs and names are a released format.
