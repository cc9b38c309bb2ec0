# One odd read made hundreds of others stale

- **Found by:** The typical run on separate machines, with 2,507 `stale_read` edges on a Redis without a replica. The recording was not kept.
- **Reproduced:** By a simulated server that answers one read with an old value, with clocks 4 ms apart. That gave 67 to 203 stale reads in 4 s, with or without periods.
- **Cause:** Once an address may be stale, the search excused any read that did not fit its first guess. Every later period inherited the finding.
- **Fix:** A read that the times allow to be current is excused only by a forced step, and later reads order overlapping writes even at such an address. Periods inherit the finding for good only from its second occasion.
  A read that is stale by less than three times the clock error, which an undetected correction can explain, marks no address.
- **Failed attempts:** Excusing reads at the level that uses the clock error, before its backtracking, left up to 13 false ones.
- **Not established:** What made the first read of the real run odd. The typical run was not repeated for this entry.
- **Test:** `TestOneStaleReadChangesNoOtherOrder`, `TestClockBeyondItsBoundMarksNoServerAsStale`.
