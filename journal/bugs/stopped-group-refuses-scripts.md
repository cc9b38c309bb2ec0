# Half of the new scripts were refused while one of two groups was down

- **Found by:** A review of the documented limits.
- **Symptom:** About half of the new scripts ran unrecorded, although the other group had room.
- **Cause:** The selection of a group avoided a full one, but not one that was down.
- **Fix:** An agent's new streams and links avoid a group of which two stores have failed their latest probe. A registration that waits for such a group is repeated in a new stream, as after a rejection. Other clients select as before.
- **Rejected:** Moving streams of events too. They can wait in the spool, and each move may leave an unconfirmed copy behind.
- **Cost:** The other groups take the load and the code. The agent reports itself healthy meanwhile; `doctor` still fails.
- **What remains:** A group that is frozen or cut off is noticed within a second plus half of `admission_timeout`, and a script can be refused before that. Commands that list or seal need all groups.
- **Test:** `TestScriptsAreAdmittedWhileOneOfTwoGroupsIsDown`.
