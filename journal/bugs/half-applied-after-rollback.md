# `why` said that a device had a change which was rolled back

An independent test of the on-call commands found it. It reported a confirmed half-applied change, and omitted the rollback.

**Cause.** Any acknowledged write counted as the final state of its peer. An HTTP 5xx counted as "does not have it", and an uncommitted statement as "has it".

**Fix.** `changes.go` follows the footprint through every later request to each peer, and the three sentences on partial changes share that state. A later write is named, and an undecoded command makes the state unknown.

**Tests.** `TestHalfAppliedChangeFollowsLaterRequests`.
