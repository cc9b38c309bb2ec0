# A script that waited with ps replayed before the end that it saw

- **Found by:** an independent test of a fleet.
- **How it showed:** a loop over `ps -p` or `pgrep` ended in replay before the awaited script had run.
- **Cause:** those programs list `/proc`, and no rule read that as a check of a process.
- **Fix:** the access after such a listing follows the starts and ends on its host. These edges are inferred, so `why` dismisses no race because of them. Changes that an earlier listing of the same process, or of an awaited child, has shown are left out.
- **Limits and cost:** one listing follows at most the last 256 changes. Scripts that saw one another [need more memory](process-listing-multiplies-replay-memory.md) to replay. A gap in one can also hold those that listed later.
- **Test:** `job_control_test.go` in `analysis/causal`.
