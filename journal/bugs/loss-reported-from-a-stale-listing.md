# A loss was reported from a stale listing

- **Found by:** A run on separate machines.
- **Symptom:** A store logged "no group has the events of a run" for three complete runs.
- **Cause:** A script starts once one store has its registration, so a verified listing can have only its link. This comes from the code, since the logs are gone.
- **Fix:** The report first asks all stores for streams, as a removal does.
- **Test:** `TestListingThatLacksAStreamShowsNoLoss`.
- **Cost:** None.
