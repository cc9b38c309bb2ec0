# Passwords in common literals and credential files were shown

**Found by** an independent test of the operator's tools, and a review of the patterns.

**Symptom.** `dump` and `logs` showed the value in `{b'password': b'...'}`, `os.environ['DB_PASSWORD'] = '...'`, `password: str = '...'`, a block scalar of YAML, `.netrc` and `.pgpass`.

**Cause.** The pattern for assignments expected the quote directly after the operator, and the operator directly after the name.

**Fix.** One pattern covers string literals with a prefix, a subscript, a type or a list, and others the credential files. Only the first element of a list and the first line of a block scalar are recognized. The bare name `pass` was tried and withdrawn, since it hid the labels of test results.

**Cost.** Lists of secrets that were cached or published are built again.

**Test.** `TestSecretsOfLiteralsAndCredentialFilesAreMaskedAndLearned` in `internal/model/display`.
