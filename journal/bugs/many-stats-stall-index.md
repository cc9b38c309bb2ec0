# Many checks between two accesses stalled the index

- **Found by:** an independent check of the fix for unordered checks.
- **How it showed:** after `du` of 60,000 files, the index took 14 s instead of 1.6 s.
- **Cause:** that fix made every check a request. They share one interval, and the search is quadratic in overlapping requests.
- **Fix:** only the last 16 are requests again. The others follow the last creation, removal or rename of their path, which needs no search. Only the first after each change is loaded.
- **Test:** `TestOnlyTheLastChecksAreRequests` in `analysis/causal`.
