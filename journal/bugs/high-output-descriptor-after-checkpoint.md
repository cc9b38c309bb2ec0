# Output through a descriptor above 63 was missing after a checkpoint

It was a documented limit: a checkpoint after a gap identifies only 64 descriptors. The shim now [describes](gap-keeps-stale-descriptors.md) each standard stream up to descriptor 1,023 after the fork.

Test: `TestOutputThroughHighDescriptorFollowsCheckpoint`.
