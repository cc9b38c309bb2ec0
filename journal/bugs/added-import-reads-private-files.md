# An edited replay could read private files

**Found by** giving files the names of installed code.

**Cause.** The name of a symbolic link and the mode of the file were checked, but not the link's target or the directories above it. `lib/python3-app` counted as a library of Python.

**Fix.** One function, which `pdb` now shares, checks the resolved path and its directories. The standard library is exempt from the second check, because pyenv installs it in a home directory.

**Test.** `TestModulesLoadedFromBytecode` in `test/debugger`.
