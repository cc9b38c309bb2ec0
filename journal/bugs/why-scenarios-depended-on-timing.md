# The scenarios of `test/why` failed on busy cores

- **Found by:** CI, and a review that delayed one script by 0.8 s.
- **Symptom:** `TestScenarios` failed now and then, each time in another scenario.
- **Cause:** A blocking step ended after 0.7 s whether or not its request had arrived, and the backup lasted 3 s whether or not its victim had started. All scenarios shared a cluster, so `why` read whichever runs overlapped. Commands were killed after 3 minutes, although experiments had 5. In the product, calls on a file counted as one read only within 20 ms, so a descheduled reader seemed to read several values.
- **Fix:** A blocking step ends once its request blocks, and the backup once its victim has disconnected. Each scenario has its own cluster, API and device, and one bystander run that always overlaps it. One scenario runs for every four cores, and the tests flush the agent. Slow calls on a file are joined unless a pause, a request or a write lies between them.
- **Test:** `TestDescheduledReaderMakesOneRead`, and `TestScenarios` beside busy loops.
- **Cost:** Each scenario starts a cluster.
