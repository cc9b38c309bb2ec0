# `dump --errors` omitted a failed `stat`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A script died in `os.path.getsize`, and no failed call was listed.
- **Cause:** A check is an input, and only accesses counted.
- **Fix:** `--errors` lists a failed check of a path, unless that is a search for code or for a program.
- **Test:** `TestFailedCheckIsAnErrorOutsideASearch`.
- **Cost:** It also lists a `test -f` whose failure the script expected.
