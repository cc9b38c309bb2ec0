# A linked sudo skipped a password, or hung

- **Found by:** an independent test of the client.
- **How it showed:** with `link_sudo` and `NOPASSWD: ALL, PASSWD: /usr/bin/rm`, `sudo -n rm` ran without a password. Under `Defaults log_subcmds` a linked command never returned.
  `sudo ls /etc/reprise` was not linked, and neither was any command on a host where five checks took over 2 s, which nothing reported.
- **Cause:** sudo applies the rule of `reprise record` to a linked command, and the link was refused only for a list of settings that were known to matter. Any argument named `reprise` counted as a nested `record`.
- **Fix:** the listing of `sudo -l` is parsed, and anything unknown prevents the link. Searching it for `PASSWD:` would not do, since a later rule without a tag also needs a password.
  Only the command word can be a nested `record`. The checks get `admission_timeout`, and a timeout is reported like a refusal.
- **Test:** `TestLinkNeedsHarmlessSudoers`, `TestSudoInsideScriptReplays`.
- **Cost:** a host with a rare but harmless default, or with a mix of rules with and without passwords for single commands, is no longer linked.
