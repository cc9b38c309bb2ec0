# Open: a script that deletes all members of a set can be undecided in a live replay

- **Found by:** an independent test of the fix for [the order of a set](live-lua-hash-order-is-false-state.md).
- **Symptom:** the status is `undecided` with a correct state if the script also pushes a constant to a list.
- **Cause:** any push in the text counts as a use of the order.
- **Partial fix:** `if keys[1] then`, `if next(keys) then` and a loop up to `table.getn(keys)` no longer count. `TestIndirectChoiceOrOrderLeavesTheStateUndecided` shows it.
- **Still open:** constants that are pushed in a loop can depend on the order too, so ignoring them would bring back a false `reproduced`.
- **Test:** `TestScriptThatDeletesAllMembersAndPushesAConstant` in `internal/replay/live` is expected to fail.
