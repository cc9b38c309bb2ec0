# A Go program with BoringCrypto aborted when recorded

- **Found by:** an independent test of the clients.
- **How it showed:** "FIPS integrity test failed" and `SIGABRT`, before `main`.
- **Cause:** the agent searched only `.rodata` for that message. This build has it in `.text`, so its code was patched.
- **Fix:** code is searched too.
- **Test:** `TestCodeThatVerifiesItselfIsNotPatched`.
- **Cost:** a second pass over the code of a file with sites. Such a program has no TLS plaintext, and its replay can halt at a gap that names the file.
