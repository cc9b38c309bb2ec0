# check said that every stopped worker hangs

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `still_fails` for each edit of a worker that exits with 0 on `SIGTERM`. One attempt with blocking polls outlasted `--timeout` twentyfold.
- **Cause:** only a killed script was a daemon, and the deadline was tested between attempts.
- **Fix:** a worker that handled the signal is a daemon if it served a script that failed. Otherwise it gets the signal once no script makes progress. The deadline also ends an attempt.
- **Tests:** `TestWorkerThatASignalStoppedDoesNotHang`, `TestFalseFixOfWorkersThatStartBeforeTheirJobsStillFails`.
