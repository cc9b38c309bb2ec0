# Open: `long-dated-command-line-expires-late`

- **Found by:** Independent test of the changes to retention.
- **Symptom:** Cron runs a command line of 20 KiB that ends in a date. Its starts stay for ten retention periods instead of one. Earlier releases expired them on time.
- **Cause:** [The hash of the omitted part](truncated-command-line-expires-step.md) covers its dates, so `GetPattern` cannot remove them.
- **Rejected:** Without the hash, or with one that omits the dates, steps of a failed job expire. Here the growth is bounded and nothing is lost.
- **Lead:** Hash the omitted part without its dates, and append those as text.
- **Test:** `TestAbridgedCommandLinesThatDifferInADateHaveOnePattern` is expected to fail.
