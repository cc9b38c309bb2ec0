# `add-group` failed at once while two stores restarted

- **Found by:** The fault scenario `add-group`, in two of three runs on a busy machine.
- **Symptom:** "every group must answer before one is added", within seconds of a `--timeout` of two minutes.
- **Cause:** The command waited only for an unverified answer, and not if no store of a group answered. Since `store.reads_need_peer` is the default, two stores that are down suffice for that.
- **Fix:** It waits after any failure of that request but a denial.
- **Test:** `TestAddGroupWaitsForAGroupOfWhichNoStoreAnswers`.
- **Cost:** With wrong addresses or certificates, the command prints the error and then waits for its timeout.
