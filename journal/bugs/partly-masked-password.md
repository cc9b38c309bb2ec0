# A password with a delimiter was masked only up to it

**Found by** an independent test of the operator's tools.

**Symptom.** `dump` showed `password = ***&Kp2mWx9`, and `logs` showed the whole value.

**Cause.** An unquoted value ended at the delimiters of a query string in every format.

**Fix.** An assignment that starts a line extends to the end of that line or to its comment, unless it looks like a query string.

**Cost.** The rest of such a line is masked even if it is not part of the secret.

**Failed attempts.** The first version took `a&b=c` for a query string even before a line feed. An independent check of the fix found that.

**Test.** `TestSecretsAreMaskedAndLearnedWhole` in `internal/model/display`.
