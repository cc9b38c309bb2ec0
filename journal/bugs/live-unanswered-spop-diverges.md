# Open: `live-unanswered-spop-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay diverges after an `SPOP` that lost its reply, although a later read shows which member is gone.

**Cause.** Not traced. The adapter seems to take the member only from the reply, so the scratch service pops a random one.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-unanswered-spop-diverges` in `test/reproducers` is expected to fail.
