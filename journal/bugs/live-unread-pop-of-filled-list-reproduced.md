# A live replay ignored an unread pop of a filled list

- **Found by:** an independent test of [an earlier fix](live-unread-pop-reproduced.md).
- **Symptom:** without the search for outcomes, `RPUSH` and then a `BLPOP` whose client never received gave `reproduced`, with a job in the scratch list that the real list lacked.
- **Cause:** the pop was examined only if a later write found it open, and not for an earlier push or the initial content.
- **Fix:** after the last request, the scratch server is asked whether a source key of each remaining pop exists. If so, and no later request may have created it, the pop is examined like any unanswered write.
- **Rejected:** examining every pop after a push, which would make the usual end of a worker `undecided`.
- **Cost:** one connection and one `EXISTS` for each such pop. If the server refuses that command, the pop is not examined.
- **Test:** `TestUnreadPopWithoutASearchIsUndecidedIfItsKeyHasAnElement`.
