# A passing run whose clock was set back expired beside its failure

- **Found by:** A review of [the fix for a failure's clock](clock-step-expires-race-neighbor.md).
- **Symptom:** The other side of a race expired if its own host's clock was set back while it ran. A marked run with such a clock did not keep its neighbors either.
- **Cause:** The step shortens the recorded lifetime, and the offset that the stores measure at its end only moves it.
- **Fix:** If the stores got the streams of a run or start over a longer period than it recorded, that period counts as one more lifetime. A step forward only lengthens the recorded one.
- **Cost:** A script whose events waited in a spool looks the same, and can be kept with a failure during that outage. Each store rebuilds its index once.
- **Test:** `TestPassingRunWhoseClockIsSetBackOverlapsOthersByTheStoresTimes`.
