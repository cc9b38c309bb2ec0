# A linked sudo ran another program

- **Found by:** an independent review of the fix to `link_sudo`.
- **How it showed:** without `secure_path`, and with an empty element in `PATH`, `sudo uname` ran `./uname` as root. A command whose exec fails exited with 126 or 127 instead of 1. `sudo -H` and `sudo -E` were never linked.
- **Cause:** `record` searched for the command again, by other rules than sudo. No check tried the command as the target user. `sudo -l` rejects those two options.
- **Fix:** the check that runs as the target user also resolves the command and its interpreter. The command is linked only if that is the file that sudo lists. Listings omit the two options.
  Passing sudo's path instead would have changed `argv[0]`.
- **Test:** the cases `working-directory`, `absent-interpreter` and `linked-with-options` of `TestSudoInsideScriptReplays`.
- **Cost:** a command that the two resolve differently is not recorded.
