# Secrets were shown in variables

- **Found by:** A script with a password in a cached `settings.py`, and others that it assembled.
- **Symptom:** The prompt printed a password inside a list or a message.
- **Cause:** A variable was masked only under its own name, and a value was cut before it was masked.
- **Fix:** Each inspection learns the secrets of the script's frames and modules, and masks a secret at the cut.
- **Test:** `TestSecretsInVariablesAreMasked`.
- **Cost:** None known.
