# A device's datagram was matched with a recorded script

- **Found by:** An independent test of replay.
- **Symptom:** A device and a recorded script sent equal replies from equal ports, and the run was refused as a cycle.
- **Cause:** Datagrams were matched by ports and content, without the source IP address.
- **Fix:** A receive is matched with the sends that can have had its source address. If none fits any receive, or surplus receives have no source, the edges are
  guesses.
- **Test:** `TestDatagramFromAnotherAddressIsNotMatched`.
