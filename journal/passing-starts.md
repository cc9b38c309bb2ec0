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
