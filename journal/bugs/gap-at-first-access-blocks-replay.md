# A gap at the first access of a child blocked every replay of its run

- **Found by:** An independent test of replay, with `rm *` over 6 MiB of arguments.
- **Symptom:** "A recorded edge contradicts the clocks of their hosts", on one host.
- **Cause:** A period numbers accesses from the first recorded one, so the edge from the fork to access 1 seemed to lead into an earlier period.
- **Fix:** An edge into such a gap holds the entry of the next access.
- **Test:** `TestChildWhoseFirstAccessIsLostFollowsItsFork`.
