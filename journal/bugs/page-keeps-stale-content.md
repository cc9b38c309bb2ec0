# The page kept stale content, and hid errors and gaps

- **Found by:** An independent test of the page.
- **Symptom:** An error had no width, beside an earlier "Exported". The cut moved into a gap, and scripts outside the replay looked replayed. A refused command in a pipeline was a successful write, and a fork had the label of a `stat`. Matches stayed after the search for a lane, a payload ended before its match, zooming lost the selection, a second move was dropped, and nothing led back to the failure's explanation.
- **Cause:** Each part of the page kept its state until the same action replaced it. A mark kept only its last request, and a check has the number of the next access.
- **Fix:** An error has its own row and clears the notice. The cut stops at a gap, and other lanes say "not replayed". A mark fails if any of its requests does. An access shows a later match, moves queue, and Cause and Escape return to the failure.
- **Test:** `testPageDropsStaleContent`, `testPageMarksWhatIsNotReplayed`, `TestMarkShowsItsOwnRequests` and `TestResponses`.
- **Cost:** None known.
