# A probe deleted a key, and the flush was then withheld

- **Found by:** an independent test of live replay.
- **Symptom:** without the search for outcomes, a `FLUSHDB` with a lost reply and then a `DEL` with the reply 0 gave `reproduced`, and the scratch server kept keys that the real one lost.
- **Cause:** a write without a recorded effect counts as a read, and so served as a probe. The first probe deleted the key, and the second then matched.
- **Fix:** the reply to a failed probe is decoded. If it shows a change, the unanswered write is forwarded at once. It is undecided unless the probe repeats it, or it deletes what the probe changed.
- **Rejected:** never probing with such a request. A dropped flush before an `SADD` of an existing member would then diverge.
- **Cost:** the change of such a probe is not undone, so `RPOPLPUSH` and then an empty `LPOP` is `undecided`. The replies of HTTP/2 are not decoded for this.
- **Test:** `TestProbeWithAnEffectWithholdsNoWrite`.
