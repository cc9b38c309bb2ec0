# check injected another fault than the recorded one

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** after a harmless 503, the recorded timeout became a 503 too. The timeout of a read moved to the writes if the edit added a header. False fixes passed, and a true one failed.
- **Cause:** a scenario had one symptom, and a request without the recorded signature was taken for a write.
- **Fix:** each symptom has a search of its own. A changed request is matched by its target and by whether it reads. `fixed` needs an attempt in which the script lost a reply.
- **Failed attempt:** matching by the target alone. A second independent test moved an increment to another key, and got `fixed` where 0.5.0 was right. It also found that a write which the edit wraps in a transaction never lost the reply to its commit. Added requests and such commits now get the fault too.
- **Cost:** the orders without a fault run once for each symptom.
- **Tests:** `TestEachRecordedFaultKeepsItsSymptom`, `TestTimeoutOfAnEditedReadStaysAtThatRead`, `TestFaultFollowsAWriteThatTheEditHasMoved`.
