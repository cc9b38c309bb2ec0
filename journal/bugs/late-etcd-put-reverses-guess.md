# Open: `late-etcd-put-reverses-guess`

- **Found by:** the fault fuzzer.
- **Symptom:** an unanswered put takes effect after an answered put of the same value and its read. A `guess` edge puts it before that read, although the read has the answered put's revision.
- **Likely cause:** the guess compares only the values.
- **Not attempted.**
- **Test:** `TestLateEtcdPutFollowsTheReadOfAnEarlierRevision` is expected to fail.
