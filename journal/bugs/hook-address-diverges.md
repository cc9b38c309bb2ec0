# The address of a hooked function differed at replay

An independent test of the client found that a script that logged the address of `malloc` diverged with no gap.

The symbol pointed into the shim, which is elsewhere at replay. With `FeatureHookStubs` it points to a jump in the area of the patch stubs, whose address is recorded.
That adds a jump to each hooked call, and two `mprotect` calls to each hooked library. Where that area cannot be made executable, as under `MemoryDenyWriteExecute=`, the address still differs.

Test: `TestRecordingReplaysExactly/hook_address`.
