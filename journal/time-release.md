# Where the time goes in release 0.5.0

**Questions.** They need the full size, a real network and machines that lose power, so one machine cannot answer them.

1. Does the typical run keep its figures for a real hour on the divided follower, also 40 ms from the stores and for five engineers? Do [the four violated edges](time-fleet-run.md#the-typical-run-on-this-follower) recur?
2. Does the index keep up with the fleet-wide run and with the burst?
3. How many starts a second does one group sustain?
4. Do the promises hold with power loss?
