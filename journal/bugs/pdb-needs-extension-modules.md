# `pdb` failed with Python 3.13 and later

**Found by** the developers, with builds of Python other than Debian's.

**Symptom.** The debugger's `pdb` ended with `No module named '_opcode'` on Python 3.13, with `_socket` on 3.14, and with `linecache` on a free-threaded build.

**Cause.** The copy of the process cannot load an extension module, and newer versions of `pdb` import some for features that the debugger does not use. A free-threaded build keeps its library in `python3.Nt`.

**Fix.** If the import fails, placeholders replace those modules while `pdb` is imported again. Checked with conda-forge's 3.6, 3.9, 3.13, 3.14 and free-threaded 3.14.

**Cost.** None was measured.

**Test.** `TestPdbStartsWithoutExtensionModules`.
