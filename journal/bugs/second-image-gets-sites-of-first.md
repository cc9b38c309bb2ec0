# A program was patched at the offsets of another build

- **Found by:** an independent test of the client, with two reproducible SquashFS images on one device.
- **How it showed:** the real program died of `SIGSEGV`. The agent also saved the first build's code for the second, whose replay diverged.
- **Cause:** a file was identified by its device, inode, size and times, which all recur in such images.
- **Fix:** if the change time is a multiple of 10 ms, the table has samples of the file: the bytes at each site, the build ID and a few others. The shim compares them before it uses the entry.
  The agent compares a checksum of the whole file before it reuses such a file's hash. While it remembers two contents of one version, their mappings are gaps that replay passes.
- **Rejected:** a unique mount ID needs Linux 6.8. Hashing whole files in the shim would delay each exec. The first attempt had no gap, and saved the wrong code when the first image returned in a mount that the agent could not see. It also compared only 64 pages, and an independent test of the fix changed another.
- **Cost:** only for such files, one read for each sample at each mapping, and one read of the whole file in the agent for each process.
- **Test:** `TestProgramOfASecondImageHasItsOwnSitesAndCode`.
