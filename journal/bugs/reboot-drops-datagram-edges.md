# A reboot removed the recorded edges of a host's datagrams

- **Found by:** An independent test of faults.
- **Symptom:** With two boots of a host in one run, the datagrams from it had only guesses. If its wall clock was 2 s ahead, those to it had no edge, and replay showed them as received before they were sent.
- **Cause:** An address with two boots named no host, or the one that the wall clocks of two machines suggested.
- **Fix:** Boots with the same name and addresses are one host for IP datagrams and listeners, so no clock chooses.
- **Failed attempts:** Comparing all addresses passed the unit test, but not the reproducer, whose link-local address changes at each boot.
- **Left:** Boots with different sets of addresses are still told apart by the wall clocks.
- **Test:** `TestDatagramsOfBothBootsOfAHostAreRecorded`.
