# `why` did not open a run that retention had kept for the failure

- **Found by:** A review of the design.
- **Symptom:** A failure on port 22 of a device kept a run of another host that wrote to port 830, but `why` ignored that run and reported no omission.
- **Cause:** The search compared addresses as strings.
- **Fix:** It selects by retention's key of a peer.
- **Test:** `TestSearchSelectsEachPeerThatRetentionTakesForTheSame`.
- **Cost:** None.
