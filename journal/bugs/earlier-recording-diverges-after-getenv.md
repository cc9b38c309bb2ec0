# An earlier recording diverged after `getenv`

**Found by** an independent test of the fix of [`stack-residue-of-hook-diverges`](stack-residue-of-hook-diverges.md), before any release had it.

**Symptom.** A recording of an earlier release diverged if the program wrote uninitialized stack bytes after `getenv`.

**Cause.** The hook's frame kept its size, but saved other registers, and no feature bit selected the earlier layout.

**Fix.** The earlier function is restored as `get_variable`, and all zeroing depends on `FeatureHiddenFrames`. The disassembly of each hook was compared with the earlier one: the same registers are saved and spilled at the same offsets.

**Failed attempt.** Without `asm inline`, the compiler stopped inlining `set_errno`. With `always_inline`, it moved the spill slots of `hook_copy_file_range`.

**Not covered.** The layout of a frame depends on the compiler, and a test pins only that of `getenv`.

**Test.** `TestGetenvKeepsItsFrameWithEarlierFeatures`.
