# Broadcast and multicast datagrams had no edges

- **Found by:** An independent test of replay.
- **Symptom:** The receiver's later output was replayed before the sender's earlier output.
- **Cause:** A send was dropped unless its destination was the address of a recorded host.
- **Fix:** A send to a multicast address, or to an unknown one on a socket with `SO_BROADCAST`, is matched with each receiving process of each host.
- **Test:** `TestBroadcastReachesEveryReceiver`.
- **Failed attempt:** Go sets `SO_BROADCAST` on every UDP socket, so unicasts counted too, as a second tester found. The address must also be the last of a network that
  has the sender (`TestUnicastOnABroadcastSocketReachesNoOtherHost`).
