# The communities `NAME@VLAN` shared their keys

**Found by** a review of the documented limits.

**Symptom.** One object of the bridge MIB in two VLANs was one key.

**Cause.** The community was ignored.

**Fix.** Its VLAN selects a namespace for the bridge MIB. Other objects stay shared, and no other part of the community is shown.

**Test.** `misstated_test.go` in `internal/analysis/protocol/decode`.
