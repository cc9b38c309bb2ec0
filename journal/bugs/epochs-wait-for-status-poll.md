# Tests with short epochs timed out

Found by CI, which failed one run in three: `TestTwoRestoredBackupsRejoinTheThirdStoreWithWhatTheySavedMeanwhile` had not reached epoch 8 after 30 s, with epochs of 20 ms.
`TestTombstonesAreForgottenAndAnOlderDiskIsEmptied`, which had failed once, waits for the same epochs.

**Cause.** A store needs its peers' epochs to enter the next one, and asked for them every 2 s whatever the epoch length. It then synced 17 directories in sequence.
With each sync delayed by 250 ms (`strace -e inject=fsync,fdatasync:delay_exit=250000`), both tests failed, the first with the message from CI.

**Fix.** The status is requested at least once per epoch length, and the directories are synced concurrently. The tests are unchanged, and pass with that delay.
