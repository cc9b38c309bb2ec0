# A short secret counted as a flag

**Found by** a review of the fix for [ordinary words](ordinary-words-masked.md).

**Symptom.** After `REQUIRE_PASS=foobared` or `VERIFY_TOKEN=foobared` in a shell script, the word was shown elsewhere.

**Cause.** `IsFlag` accepted any short word under a name that starts with one of 14 verbs.

**Fix.** Only `has`, `have`, `ask`, `need`, `needs` and `skip` have that effect. Under any other name the value must be a known word of a flag.

**Cost.** An unusual word under a name such as `USE_TOKEN` is masked.

**Test.** `TestWordUnderANameWithAVerbIsASecret`.
