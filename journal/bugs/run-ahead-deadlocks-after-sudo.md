# Relayed output had no position in a replay

- **Found by:** independent tests of replay and of the client.
- **How it showed:** `--run-ahead` stalled after a `sudo` that printed, workers that ran ahead dropped its output, and `--from` omitted it. It was shown past a gap or a divergence,
  and before another script's line that had caused it. With a stalled reader, `output_exact` was true although the order differed.
- **Cause:** all of it was queued at the exec, under the number of that access or as an access 0, so each mode mistook it for something else. The relay had not recorded when a write ended.
- **Fix:** a chunk takes effect once every process of its script has passed its time, or its parent has reaped the program. What follows a halt is dropped. `--from` loads what follows the checkpoint,
  and reports the streams of any unrecorded program that is still running. A write whose wait for the stream's lock may have timed out during a relayed one counts as an overlap.
  `logs` and `grep` say that the output of an unrecorded program may be absent.
- **Rejected:** letting a worker that runs ahead place the output. It has no gates, so it cannot know which times its processes have passed.
- **Test:** `TestRelayedOutputKeepsItsPositionInEveryMode` and `TestRelayedOutputAfterCheckpointReplays`, on recordings of the release that had the relay, and `TestReplayFromCheckpointReportsAbsentOutput`.
- **Cost:** workers ignore `--run-ahead` for a recording with relayed output. `--from` reads the last events of each earlier unrecorded program, and for one that is still running its ancestors' logs.
