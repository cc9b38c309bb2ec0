# `why` said that a bystander "possibly" kept a peer busy

**Cause.** B sends a command that takes 3 s, and A's command times out meanwhile. A peer that serves one request at a time, and a concurrent one on which both are slow, leave the same recording.

**Fix.** B gets no role. `why` lists its request with its duration, and says that the recording does not show its effect.

**Test.** `TestTimeoutDeniesNoOtherRequest`.
