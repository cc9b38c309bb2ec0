# A cost cap that keeps recording

## The problem

At `disk_quota`, week-old passing runs stayed and the next failure went unrecorded. A script that failed every minute filled the disks with copies of one failure, and refused runs never expired.

## Options

| Option | Why not |
|---|---|
| A full store deletes its oldest runs | One store's wrong quota would delete data that `ls` had promised |
| Lower `retention` automatically | The time that `ls` showed yesterday would no longer hold |
| **A second period, `minimum_retention`, which `ls` shows** | Chosen. Between the two periods, the oldest passing runs give way while the disk is nearly full |

An early expiry is an ordinary one with a later deadline, so it still needs two stores. One proposes from 85% usage until it is back at 83%, and a peer agrees from 70%: their usage differs a little, and equal
thresholds would leave the fullest store without a second signature. Each pass advances the deadline by as many runs as the excess amounts to, since expiring all that is older than the minimum would discard days to free a few percent.

## A limit on failures

`max_failures_per_group` keeps the first failure with a fingerprint, which shows when it began, and the newest. It is counted in each group of stores, because a fleet-wide count would need the
cross-group index that [per-group maintenance](fleet-scale.md) removed. A failure without a fingerprint, or with a gap, is never surplus. Before an expiry, the runs that justify it are listed again:
the index may still have runs that were removed, and counting those could expire the last failure.

The first version of the limit released nothing in the cases that it is for. With a limit of 3, 40 of 40 timeouts on one peer stayed, since each held its neighbors, and so did 40 of 40 failures of a job that reads
and writes a state file. Ignoring all holds between failures would take the causes from a failure that stays. A hold on a failed run therefore ends once its owner is surplus and past the retention period.
An owner in another group of stores is ranked among this group's failures, which is exact for the first and the newest of the fleet.

The holds of a running script, and those for late events, were saved after half of `retention`. With a `minimum_retention` below that half, their runs could expire first. They now follow the shorter period.
