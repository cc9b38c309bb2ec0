# Open: a Lua script can store the order of a set in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a script that took five hosts from `SMEMBERS` or `KEYS` was `reproduced` with five others.
- **Cause:** the order depends on the hash seed of the server, and only random commands counted as choices.
- **Partial fix:** the status is `undecided` if the script has no `table.sort`, and pushes to a list, takes an element by its index, joins the elements or ends a loop early. `TestIndirectChoiceOrOrderLeavesTheStateUndecided` shows it.
- **Cost:** such a script is also `undecided` if its set had one member or only integers, or if the push does not depend on the order.
- **Still open:** the text does not show every use, such as a counter in a loop. Counting every unordered read would make the common loop that deletes all `KEYS` undecided. A complete fix needs an analysis of the data flow.
- **Test:** `TestScriptThatNumbersMembersIsUndecided` in `internal/replay/live` is expected to fail.
