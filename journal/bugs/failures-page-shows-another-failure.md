# The page of the failures showed another failure, or a false all-clear

- **Found by:** An independent test of the pages.
- **Symptom:** The link of a group explained the first failure of its run, or a removed recording of that name, or no failure for a matched line. With the stores down the page said that no run had failed. A ninth timeline made the first answer 403.
- **Cause:** A link and an open timeline were identified by the name of the run alone. Notices went only to the terminal.
- **Fix:** A link names the script and the matched line. A timeline belongs to a recording, and is opened again on demand. The page shows the notices and the error of its own listing, and counts the runs that it omits. Still open: the timeline does not show a mark, and going back loses the position.
- **Cost:** Each click opens the run, and each listing connects to the stores.
- **Test:** `TestLinkOfAGroupShowsItsOwnFailure`, `TestPageOfFailuresSaysThatTheStoresDoNotAnswer`.
