# Secrets were shown in variables

**Found by** a script with a password in a cached `settings.py`, and others that it assembled.

**Cause.** The sources of cached modules were not searched for secrets. A variable was masked only under its own name, and a value was cut before it was masked.

**Fix.** Those sources are searched. Each inspection learns the secrets of all frames, and cuts values last.

**Test.** `TestSecretsInVariablesAreMasked`, `TestScriptState` and `TestModulesLoadedFromBytecode` in `test/debugger`.
