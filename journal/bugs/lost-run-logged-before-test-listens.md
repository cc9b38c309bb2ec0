# A test missed the warning about a lost run

- **Found by:** one failure of `TestRemainsOfALostRunLeaveTheQueueAndCanBeRemoved`, which had taken 268 s on a loaded machine.
- **Cause:** a store warns once, a minute after it first misses a run's streams. The test installed its logger only after a round of maintenance. If that round took over a minute, the warning went to the discarding logger, while the count of lost runs stayed right. The product was not at fault.
- **Fix:** the test stops the stores' clocks until it advances them, and requires no earlier warning. A first attempt only listened earlier, which an independent review judged weaker.
- **Check:** with a delay of 1 ms, the old test fails with the same message.
