# A search that stopped at a limit read as "nothing found"

An audit of the tests found the bounds. A monitor that read a key 1,000 times hid a lost update, and 4,000 other requests hid a write. After the experiments had run out of time, `why` said that the conflicts did not matter.

**Cause.** The bounds that keep large runs fast applied to every run, and none was reported.

**Fix.** Walks along a key and the order checks of `races` are complete until a budget for the whole command is used. Requests on the keys in question are kept beyond the nearest 4,000, and a run of up to 10 million events has all file contents. `limits.go` reports each bound that was reached. A change under another URL of the peer is named in place of "no recorded request".

**Tests.** `TestSearchesReachDistantRequestsOrSaySo`, `TestExpiredExperimentsRuleNothingOut`.
