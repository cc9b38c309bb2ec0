# A gNMI `Get` without the key of a list conflicted with no write

- **Found by:** An independent test of the reports.
- **Symptom:** Two scripts listed an empty `acl-entries/acl-entry` and created the same entry. There was no edge and no race.
- **Cause:** A list was recognized only by an English plural in its container's name, or by a returned path.
- **Fix:** A `Get` that returns nothing covers all from the first element after its last key. Before that key, and in a deletion, a list is recognized by the stem that it shares with its container; one without a container is still missed there.
- **Cost:** An empty `Get` can conflict with a write of a neighboring setting.
- **Test:** `TestEmptyGetCoversTheEntriesOfAnyListWithoutAKey`.
