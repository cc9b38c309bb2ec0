# A reused run name hid the scripts of a lost group

- **Found by:** A review of the documented limits.
- **Cause:** Only a sealed run that had failed had a witness in a second group. After the loss of its group, a later script of the same name looked like a complete run.
- **Fix:** The agent saves a witness of each registration stream of a named run in a second group.
- **Test:** `TestReusedNameHasAGapAfterItsGroupIsGivenUp`.

A load with failing groups then found three more runs without a witness:

| Run | Effect | Fix | Test |
|---|---|---|---|
| Generated, and moved to another group | It was `succeeded`, with a gap, after the first group was lost | A stream that moves leaves a witness | `TestGeneratedRunIsLostWithTheGroupOfItsFirstPart` |
| Named like `job-20270131-021500-weekly` | The agent took the name for a generated one | It compares the suffix with the script's ID | `TestReusedNameOfTheGeneratedFormHasAGapAfterItsGroupIsGivenUp` |
| Saved while its group was the only healthy one | The stores added the witness over 12 s after the other had returned. If the first failed before that, a failed run was `succeeded` | The agent waits for a second group | `TestWitnessIsSavedOnceASecondGroupHasReturned` |
| The same, and its agent was restarted or had over 1,024 such streams | The witness was only in memory | The agent spools it before the admission | The same test |
| Still running, on a host that was lost at its start | The stores added witnesses only to sealed runs | They do so at their second look | `TestStoresSaveTheWitnessOfANamedRunThatGoesOn` |
