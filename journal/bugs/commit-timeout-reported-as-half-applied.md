# `why` called a timed-out commit half applied

An independent test of the on-call commands found it. One NETCONF setting on one device was a confirmed half-applied change.

**Cause.** The same setting in the candidate datastore counted as another target that had the change.

**Fix.** `isApplied` excludes the candidate. Two keys of one peer are half applied only if the first still has the value, and the text says "may be" unless a read shows that the second lacks it.

**Tests.** `TestCandidateEditIsNotApplied`, `TestHalfAppliedChangeFollowsLaterRequests`.
