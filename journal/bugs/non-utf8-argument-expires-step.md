# Steps whose arguments differed only in bytes that are not UTF-8 expired

- **Found by:** Independent test of the changes to retention.
- **Symptom:** A job ran one script for three site names in Latin-1, and a later step failed. Two of the steps expired as repetitions.
- **Cause:** The registered command line is JSON, which replaces each invalid byte by U+FFFD.
- **Fix:** `record` registers each such byte as its own private-use character. The script and its recorded `execve` keep the real bytes.
- **Cost:** A script without a saved `execve` shows that character instead of U+FFFD. Starts that an earlier `record` registered are still equal.
- **Test:** `TestArgumentsThatAreNotUTF8DifferInJSON`.
