# `diff` called two runs equal if one set a key and the other deleted it

An independent test of the tools found it. It also saw that sentence for a key that only one run found, and for a run with a gap.

**Cause.** Of what a request did, only "read" or "change" was compared. Gaps and undecoded requests without a key were left out silently.

**Fix.** The kind of each change, the verb of an undecoded one, and whether a read found its key are compared. Notes say what was left out.

**Tests.** `TestDiffComparesEachDeviceAndEachChild`, `TestDiffSaysWhatItDidNotCompare`.
