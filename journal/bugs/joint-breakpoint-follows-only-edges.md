# Open: `joint-breakpoint-follows-only-edges`

- **Found by:** a review of [the debugger's order](debugger-step-shows-effect-before-cause.md).
- **Symptom:** `A and B` stops with one script before its request, while another has printed the file that the server wrote for that request.
- **Cause:** the stop holds two accesses of different times, and only an edge rules it out.
- **Not attempted.** The rule of `step` would also rule out nearly every pair of requests that do not overlap, which is what this breakpoint is for.
- **Test:** `TestBreakpointWithTwoConditionsShowsNoEffectBeforeItsCause` is expected to fail.
