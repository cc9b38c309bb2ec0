# A hooked library crashed under `MemoryDenyWriteExecute=`

An independent test of the client found a SIGSEGV in a script that loaded a copy of libcrypto whose symbols share a segment with its code.

The shim made that segment writable without `PROT_EXEC`, and the kernel refused to restore it. It now asks for both at once. If that fails, the library stays unhooked, and the mapping
is a gap past which replay continues. The TLS plaintext of such a library is not recorded.

Test: `TestHookedLibraryRunsUnderMDWE`.
