# `check` ignored the edit of an installed module

- **Symptom:** With a checkout as `--source`, the old module ran, and no message said so. A fix there got `still_fails`, and a harmful edit beside a true fix could have passed.
- **Cause:** An installed file was matched only by its recorded lines. A rewritten one shares none, and for one that Python had loaded from its cache, as it usually does, the recording has none.
- **Fix:** A file of the checkout with the import path of an installed module is a candidate. It is used if it is a version of the recorded text, or for a cached module of this machine's file, or if its directory is deployed. Otherwise `check` asks for a mapping.
- **Rejected:** The same name, or the same parent directory, since many packages have a `util/__init__.py`.
- **Left:** If the checkout's directory has another name than the installed package, and no lines match, only the file names remain. That is the rejected rule, so such an edit is still ignored.
- **Test:** `TestEveryDeployedDirectoryOfACheckoutIsFound`.
