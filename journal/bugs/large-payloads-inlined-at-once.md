# Replay held a copy of a large payload for every write

- **Found by:** An independent test at scale.
- **Symptom:** A push of one image to 150 devices took 7 GB.
- **Cause:** The feeder ran 1,024 checks ahead without counting their bytes, and a block loaded all of its payloads.
- **Fix:** A block with such payloads is loaded in parts of 16 MiB, and each is verified before the next is fed.
- **Cost:** These payloads are read one at a time, and again for each event.
- **Test:** `TestLargePayloadsAreLoadedAsTheyAreNeeded`.
