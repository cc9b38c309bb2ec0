# Where the time goes: the typical run with one index and ranged reads

**Question.** With [one index](one-index.md), [few round trips](round-trips.md) and running ahead, how long after a failure in a real hour does an engineer wait, and for what?
Does the follower keep up and survive the crash of its store? One machine cannot say: it has neither the cores to record 400 scripts beside the readers, nor a network.
[Release 0.4.0](time-typical-run-0.4.0.md) took 1,131 s on the same kind of machines.
