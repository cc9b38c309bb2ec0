# `dump` showed the secrets of `SETEX` and `MGET`

**Found by** an independent test of the operator's tools.

**Symptom.** It masked the time to live instead of the token, and showed the reply for a secret key that was not the last.

**Cause.** The value was taken to follow its key directly.

**Fix.** Both forms are recognized.

**Cost.** None was measured.

**Test.** `TestSecretsOfSetexAndMget`.
