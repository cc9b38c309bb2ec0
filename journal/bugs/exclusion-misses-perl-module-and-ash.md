# An exclusion missed Perl modules, BusyBox shells and scripts without an extension

- **Found by:** an independent test of the client.
- **Cause:** the list of extensions lacked `.pm`. A program was classified by its file, which is `busybox` for `ash`. A file with no extension and no execute bit never counted as a script.
- **Fix:** the list has the module extensions of the listed interpreters. The arguments classify a program too, and an interpreter's first argument other than an option is a script. The first attempt took only `argv[1]`, and missed `sh -e LINK`.
- **Test:** seven more cases of `TestExcludedScriptIsNotRecordedHoweverItStarts`.
