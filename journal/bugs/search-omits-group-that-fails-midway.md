# A search across runs omitted starts without a warning

- **Found by:** The cron fleet with `--faults outages`. `history --since` lacked three saved starts, and exited with 0.
- **Cause:** A group was partitioned after the first query. The fetch of the summaries, the scan and the lookup of ranges discarded the omissions of their results.
- **Fix:** The source of a search reports an absent group or a lagging store for every query. A listed start without a summary is an omission too, as is a scan by a store that has not indexed all that preceded the search.
- **Test:** `TestEveryQueryReportsAGroupThatDoesNotAnswer`, `TestListedStartWithoutASummaryIsAnOmission`.
