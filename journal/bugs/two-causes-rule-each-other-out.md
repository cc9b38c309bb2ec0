# Two raced values in one reply, or two refused connections, ruled each other out

**Found by** an independent test of `why`, as a lead.

**Symptom.** `why` blamed the script's own code, since it still failed when only one of the two was changed.

**Cause.** The joint trial took one change for each reply, and knew only errors that had a request.

**Fix.** The changes of one reply are applied one after the other. If that is not possible, none of its races is ruled out. A refused connection is also
tried together with the last attempt at each other peer that the script never reached. The other suspects of a joint trial are listed.

**Tests.** The scenarios `check_needs_two_values_of_one_reply` and `two_connections_are_refused` of `test/why`.
