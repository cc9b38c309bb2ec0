# `why` blamed a reply or a timeout only for coming last

An independent test of the on-call commands found it. A poller was blamed on its last good reply, a session through `nc` on the unanswered `exit`, and a timeout was "the last thing that the script learned" although messages followed. A commit that timed out was not mentioned.

**Cause.** Nothing checked the earlier replies of a loop, the exit status of the waiting program, or later receives.

**Fix.** An earlier reply that differs is a suspect and is tested. A timeout in a program that exited with 0 is not linked to the failure unless the message says so. Later messages count as work. Changes with an unknown outcome are listed as "Also seen".

**Tests.** The scenarios `poller_remembers_reply`, `datagram_follows_timeout`, `client_follows_timeout` and `console_exit_gets_no_reply`.

**Regression.** The scenario `DeviceConfirmationPrompt` of `testbed/whycheck` lost its timeout in a recording where `nc` exited with 0 because its parent had given up and closed its stdin. A wait that another descriptor ended now stays linked to the failure. Test: `TestTimeoutOfChildDependsOnWhatEndedItsPoll` in `internal/debug/explain`.
