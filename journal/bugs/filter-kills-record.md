# An inherited seccomp filter killed record

Only the shim's calls were probed. The entry point's `setrlimit` is fatal under systemd's `SystemCallFilter=~@resources`, `memfd_create` under `~@ipc`, and `socket` under `~@network-io`.
The Go runtime also aborts if epoll fails. A test that forbids each call in turn had covered only those of the shim.

The entry point now uses `prlimit64`. Under any filter it tries the calls of the runtime and of `record` in a child, and runs the script unrecorded if one is forbidden.

Tests: `TestFilterThatPrecedesRecordKillsNoProcess`, `TestFilterThatFailsCallDoesNotChangeScript`, `TestRefusedScriptStartsUnderFilterAgainstSetpriority`.
