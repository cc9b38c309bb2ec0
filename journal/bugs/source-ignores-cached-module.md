# `--source` ignored an edit of a cached module

**Found by** changing 1500 to 9000 in a shared module, in a copy made with `cp -a`. The replay said `reproduced`.

**Cause.** The recorded cache of a served module was hidden, but the copy's own `__pycache__` was served like any file. A served source keeps its recorded time,
so with an equal size Python accepted that cache. Without it, Python looked for the directory in which to write one, and its test of the parent diverged.

**Fix.** For an import the cache of a served file never exists, also under `PYTHONPYCACHEPREFIX` and for any extension. Its directory does, and the write fails.

**Test.** `TestEditOfACachedModuleIsNotIgnored` in `replay`.
