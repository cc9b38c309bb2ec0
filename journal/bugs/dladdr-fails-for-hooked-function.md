# `dladdr` failed for a hooked function

- **Found by:** an independent test of the core.
- **Symptom:** a program could not find the library of `SSL_read` or `malloc`.
- **Cause:** the symbol points to a stub outside every loaded object.
- **Fix:** `dladdr` and `dladdr1` get the original address in place of the stub's.
- **Not covered:** `dli_sname` and `dli_saddr` are null or those of an alias. Before glibc 2.34 these functions are in libdl, which is not hooked.
- **Cost:** `FeatureResolvedStubs`.
- **Test:** the case `library_of_hooked_function` of `TestShimKeepsNativeSemantics`.
