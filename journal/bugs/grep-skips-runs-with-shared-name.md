# `grep` skipped runs that share a name

**Found by** an independent test of the operator's tools.

**Symptom.** With two imports of one name, or a run under the name of a combination, it searched one twice and could report no match.

**Cause.** It opened each listed run by its name.

**Fix.** It opens the listed run itself, and shows its ID.

**Cost.** None was measured.

**Test.** `TestGrepSearchesEachRunOfASharedName`.
