# A short value that passed through a device left no edge

**Found by** a review of the documented limits.

**Symptom.** `set link up` did not precede the `GET link` that returned `up`.

**Cause.** Reads of a key that nothing writes are followed only by their tokens, which need four characters.

**Fix.** A shorter value forms a token together with the name of its setting.

**Cost.** One more token for each undecoded command with a short value.

**Test.** `TestShortValueOrdersTwoComponents` in `internal/analysis/causal`.
