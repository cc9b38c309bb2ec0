# The writer of a data file under `/usr` or `/etc/ssl` expired

- **Found by:** Independent test of the core.
- **Symptom:** A script read `/etc/ssl/private/device.pem` or `/usr/src/app/state.json` while another rewrote it, and failed. The writer expired.
- **Cause:** Nearly every read under `/usr` and `/etc/ssl`, and of any path with `/lib/python`, was taken for the loading of code.
- **Fix:** Only the [directories of programs and libraries](../../docs/recordings.md#the-other-side-of-a-race) are ignored. Uses keep their encoding, so they match those of earlier releases.
- **Cost:** A few more uses in segment headers. A data file inside a library directory still does not count, nor does a read that an earlier agent saved.
- **Test:** `TestReadCountsUnlessItIsOfAProgramOrLibrary`.
