# A slewed clock reversed `likely` edges between hosts

**Found by** an independent test of the core.

**Symptom.** While one host's clock ran 1% fast, as it does when chrony corrects it, 54 to 179 of about 1,930 `likely` edges were reversed. A slewed store had the same effect.

**Cause.** The error bound assumed a drift of 200 µs per second, even where the samples proved a larger one.

**Fix.** Between two samples that contradict that drift, the bound covers their whole difference. Beyond the first and last sample it grows at twice the measured rate. The common clock is that of a store that was not slewed. An agent that sees such a drift samples every 100 ms. The case now has 0 reversed edges of 1,950.

**Cost.** Close requests of such a host are guesses. A slew that begins after a run's last sample is not seen.

**Test.** `TestBoundsCoverASlewedOrStoppedClock`, `TestSlewedClockIsSavedWithTwoSamples`.
