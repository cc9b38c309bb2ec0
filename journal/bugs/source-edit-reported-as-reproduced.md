# Edits of unrecorded arguments, and the fix of a crash, were reproduced

- **Found by:** An independent test of replay.
- **Symptom:** With `--source`, another mode of `open`, signal disposition, timer duration or set of epoll events gave status 0. So did removing the line at
  which the script had died of `SIGSEGV`.
- **Cause:** The recording holds what a replay must answer, and not all that a call passes. What it lacked counted as equal. A process was also never resumed
  after its last call.
- **Fix:** The unedited scripts are replayed beside the edited ones, and supply those values and the fault. Recording the values was rejected: it would not help
  stored runs, and would record more secrets. The epoll events were recorded, and are now compared. Values with addresses or padding, such as socket filters,
  are still not compared.
- **Cost:** `--source` runs each script twice, and must be able to read the memory of its sandbox.
- **Test:** `TestEditOfUnrecordedArgumentDiverges`, `TestEditedScriptMayEndByASentFaultSignal`.
- **Failed attempt:** A second tester found that a looping process that was sent `SIGSEGV` halted at a gap. If the unedited process does not fault within the hang
  timeout, the signal now counts as sent.
