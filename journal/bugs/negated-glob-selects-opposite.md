# A glob with `[!k]` selected the opposite

**Found by** an independent test of the operator's tools.

**Symptom.** `export -p '[!k]*'` exported only the scripts that start with `k`. `ls --runs` and the recording policy were inverted too.

**Cause.** Go's `path.Match` negates a class only with `^`, and takes `!` as a member.

**Fix.** Package `base/glob` accepts both, and serves every glob of scripts, runs, hosts and the policy.

**Cost.** A class that should start with a literal `!` needs `[\!...]`.

**Test.** `TestSelectProcesses` in `internal/recording`, and `TestMatchText` in `internal/base/glob`.
