# Where the time goes: the fleet-wide run and the burst

**Question.** What fails first with 3,000 scripts, and with 2 million accesses/s: the agents, the stores, the follower, the trailing workers or the commands?
[One follower's limits](follower-limits.md) were estimated from runs of a fortieth of that size. The scripts alone need over 60 cores, so one machine cannot answer this.
