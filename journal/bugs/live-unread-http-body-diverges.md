# An HTTP body that the script did not finish reading diverged

**Found by** an independent test with real programs.

**Symptom.** `urlopen(URL).status` with a body of 32 kB diverged on an identical server.

**Cause.** The recorded prefix was compared with the whole body.

**Fix.** It must be a prefix of it.

**Test.** `comparison_test.go` in `internal/replay/live`.
