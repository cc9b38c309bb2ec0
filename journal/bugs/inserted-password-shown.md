# A password in an INSERT was shown

**Found by** an independent test of the page.

**Symptom.** `dump` and the page showed the password of `insert into users(name,password) values(...)`. A shortened summary showed up to three characters of a known secret.

**Cause.** Patterns need the name next to the value. A cut secret was recognized from four characters on.

**Fix.** The strings of an `INSERT` are paired with its columns. A summary is cut before any start of a known secret.

**Test.** `TestSecretsAreMaskedAndLearnedWhole` and `TestCutSummaryShowsNoStartOfSecret` in `internal/model/display`.
