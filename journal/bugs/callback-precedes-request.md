# A replay showed a webhook before the request that caused it

**Symptom.** Three scripts passed 18 messages through a relay that connected to each receiver, or sent to a socket that had sent nothing. Replays showed 6 to 12 of them received before they were sent.

**Cause.** Only a client's sockets lead to a hidden component. What a recorded server received from an unrecorded peer had no edge.

**Fix.** Such a receive follows the earlier sends of other scripts to that IP address, whether or not they were decoded. The edges keep the recorded order in time, so a surplus one is still true.

**Test.** `TestCallbackFollowsTheRequestsToItsSender`.
