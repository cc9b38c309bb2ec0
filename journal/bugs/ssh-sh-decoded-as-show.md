# `ssh HOST sh deploy.sh` was decoded as `show`

**Found by** an independent test with real programs.

**Symptom.** It had no edge to the command that saw its effect.

**Cause.** `sh` abbreviates `show`, and the operands of `ping` and `dir` were ignored.

**Fix.** A line with the syntax of a shell, an unknown filter, or `sh` without a known topic is undecoded.

**Test.** `misstated_test.go` in `internal/analysis/protocol/decode`.
