# The name of a path hid data, errors, scripts and secrets

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** `grep` skipped a JSON file in /usr/share. `dump --errors` omitted a missing `settings.sh` (errors-omits-fatal-open-of-code-like-path). A password in /usr/local/bin was shown (secret-of-script-in-usr-local-bin-is-unmasked), and `source` omitted `report.cgi` (source-omits-script-with-unknown-extension).
- **Cause:** One wide test for "loading code", which suits only the folding of `dump`, decided all of these.
- **Fix:** `isRuntimePath` accepts only the files of an interpreter, its packages and libc. A failed open is hidden only there and in the search for a module. `source` takes the script from the command line.
- **Test:** The tests in `inspect/installed_files_test.go`.
- **Cost:** A password in the source of an installed package is still not learned. Documentation in libraries would mask ordinary words.
