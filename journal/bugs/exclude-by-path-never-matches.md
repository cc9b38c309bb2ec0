# A path in `exclude` matched nothing

Found by the second test of the operator's tools: the script was recorded with its secrets, and `doctor` reported no problem.

**Cause.** A glob without a field selects by name, and a name never contains `/`.

**Fix.** In `exclude`, such a selector is compared with each argument of the command. The first attempt rejected it, and the test with faults showed that no upgraded node then started with an existing file.
The second compared only the file name of a relative argument, and so skipped unrelated scripts. It is now resolved in the working directory.

**Test.** `TestPathInExcludeMatchesTheCommand`.
