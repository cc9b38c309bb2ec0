# The second class of a policy map had the keys of the first

**Found by** an independent test of the clients and connectors.

**Symptom.** `history` showed the bandwidth of one class as a write to the other.

**Cause.** A line that left the prompt unchanged counted as a setting.

**Fix.** A line that starts with the keyword of the current subsection opens its sibling.

**Cost.** None was measured.

**Test.** `TestSiblingSubsectionHasItsOwnKeys`.
