# Stops, continuations and checks of a group ordered nothing

- **Found by:** an independent check of the edge rules.
- **How it showed:** a stopped script replayed past its stop before the `SIGCONT`. So did `waitpid(WUNTRACED)` and a poll with `kill(-pgid, 0)`.
- **Cause:** only handlers and fatal signals were matched.
- **Fix:** a `SIGCONT` after a recorded stop precedes the target's next return, a stop precedes the wait that reports it, and the ends of a group's members precede `ESRCH`. All are inferred.
- **Test:** `job_control_test.go` in `analysis/causal`.
