# Comparing a failure with passing starts

## Problem

`why` named a writer only through a decoded conflict, or a one-line command with a known verb. At memcached, LDAP, MQTT, MongoDB, beanstalkd or a device's own protocol it gave the symptom or nothing.
A decoder for each protocol does not scale, but a cron job has many starts that passed.

## Design

The pairing of requests, the adaptation of replies and the three comparisons that name a writer are those of commit 37dadcc8, whose journal has the rules that failed.
That commit fed the passing starts to every detector of a rewritten `why`. Here they are a last stage, which runs only if the cause has no other side, or is a single dependency that no replay has decided.
So a confirmed race costs what it did, and a failure without passing starts gets the same explanation as before.

- **A deviation is a missing invariant.** Replies differ between any two starts, so a new word means nothing.
- **A reply that a passing start also got is never tested.** Nearly any script exits with 0 if its list of work is empty.
- **An error or a timeout that is already linked to the failure stays the symptom.** Any earlier reply that makes the script skip that request would pass.
- **A writer is named only for a result that is linked to the failure,** by the replay or by an earlier detector.

## Results

`testbed/whycheck/across_runs` was recorded once with `PASSING_COUNT=6`. Its expected causes are model-labelled patterns, and commit 37dadcc8 was developed on them, so these are no first tries.

| Version | Right, of the 36 from a to l | Right, of all 102 |
|---|---|---|
| Without the comparison | 14 | Not run |
| Single replies that lack an invariant | 25 | 68 |
| Also inputs that vary, joint trials, earlier replies that change later requests, and the last users of a decoded peer | 35 | 88 |

The patterns forbade none of the answers, but reading them showed three wrong causes, which were then fixed: a decoded write whose value the reply did not have, an old `FLUSHDB`, and another run's timed-out request of unknown effect.

## Time

Single runs of `why` on 4 cores of a shared machine, over loopback:

| Change | Case | Before | After |
|---|---|---|---|
| A copy shares a core with the thread that answers its calls, after 256 calls | An audit of 6,000 keys with redis-py, whose lost update is in other runs | 14.5 s, unconfirmed | 4.2 s, confirmed |
| The stages of one explanation share their replays, and other runs are read during the experiments | 1.1 million accesses, with the writer in another run | 10.4 to 11.4 s | 6.5 to 6.6 s |

In the second case 2.9 s go to three widening searches, each of which decodes the failed script again, because a run of 10 s has one section. 3 s go to indexing the combination.
