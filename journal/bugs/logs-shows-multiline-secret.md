# A private key was shown if it was printed indented

**Found by** an independent test of the operator's tools.

**Symptom.** `logs` and `replay` showed most lines of a known key.

**Cause.** Output is masked line by line, but the value was known only whole and in pieces that span lines.

**Fix.** Each line of 8 or more characters is also known.

**Cost.** None was measured.

**Test.** `TestPartOfARecognizedValueIsMaskedWhereItRecurs`.
