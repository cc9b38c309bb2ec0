# In a long run, a slow or timed-out request was not ordered before the read that saw it

- **Found by:** An independent test of a fleet, also as `slow-reply-unordered-in-periods`. The edge was listed, and replay reversed the scripts.
- **Cause:** A request is decoded when it ends. If the read's period had been written by then, a `guess` was kept without a gate.
- **Fix:** A period waits up to four steps for an unanswered request, so it can hold up to 8 million events. A guess that is still late gives the run the undivided index, as other grades did.
- **Test:** `TestEdgeFromASlowRequestHasAGate`.
