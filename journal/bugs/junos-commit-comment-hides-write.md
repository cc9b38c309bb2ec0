# `commit comment check` counted as a check

**Found by** an independent test of the clients and connectors.

**Symptom.** That commit's changes had no edges, while the abbreviation `commit ch` counted as a commit.

**Cause.** The options were searched for the exact word at any position.

**Fix.** They are parsed in order, with abbreviations.

**Test.** `TestCommentOfJunosCommitIsNoOption` in `internal/analysis/causal`.
