# One `sudo` hid a run from a limited reader

- **Found by:** Independent test of the client.
- **Symptom:** A reader with `--label team=access` could not list or open a run with that label whose script had called `sudo`.
- **Cause:** A step has no labels, and every script needed the label.
- **Fix:** A step has the labels of its script, if that is on the same host.
- **Test:** `TestStepHasTheLabelsOfItsScript`.
