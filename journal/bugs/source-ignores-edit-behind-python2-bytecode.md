# `--source` ignored an edit behind the bytecode of Python 2

- **Found by:** An independent test of replay.
- **Symptom:** The recorded `settings.pyc` ran in place of the edited `settings.py`.
- **Cause:** Only the caches of Python 3 were hidden.
- **Fix:** A `.pyc` or `.pyo` beside a served file is hidden too.
- **Cost:** None.
- **Test:** `TestEditBehindAnAdjacentCacheIsNotIgnored` makes the calls of Python 2. The tester's script passes with Python 2.7.
