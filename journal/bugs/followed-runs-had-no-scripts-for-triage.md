# Triage saw no scripts in a followed run

Independent tests under faults, and of the operator's tools, found that above 8 MiB no rule fired while the run went on, and that `failures` omitted failed scripts, marks and lost hosts without a warning.

For a run with windows, the lister returned the scripts of the follower's latest seal of a failure, and otherwise an empty list, which its callers took for "none".
That seal stops after eight in ten minutes and while a host is lost. `failures` also did not fetch the summaries, so every such run seemed unsealed.

The shortcut is gone. The lister scans the run's outline, from its checkpoint on, and keeps no child processes. A search decodes or packs only the scripts that have a rule and have grown, and saves no recording.
It reads the whole run only after a new match, for its secrets. So the limit of 256 MiB is gone too.

Cost: the responsible store reads the segment headers of a followed run once more, or twice with rules. A long script under a rule is packed again for each search, for at most a twentieth of the time.

Test: `TestFollowedRunIsSearchedAndListed`.
