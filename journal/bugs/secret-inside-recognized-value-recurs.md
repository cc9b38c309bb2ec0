# A token or password within a masked value was shown where it recurred

**Found by** an independent test of the operator's tools.

**Symptom.** The X of `Authorization: Token X`, `Cookie: name=X` and `curl -u user:X` was shown if the script printed it.

**Cause.** Only the whole value was learned.

**Fix.** The password after a colon, the token after `Token`, and other parts of 16 or more characters with a digit are learned too.

**Cost.** None was measured.

**Test.** `TestPartOfARecognizedValueIsMaskedWhereItRecurs`, `TestPasswordOptionsOfRelatedPrograms`.
