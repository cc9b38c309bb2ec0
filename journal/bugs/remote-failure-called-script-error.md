# `why` took a peer's error message for a defect of the script

**Found by** an independent test of the clients and connectors.

**Symptom.** A remote "command not found" that the script raised gave `script_error`.

**Cause.** The words of the message decided, wherever they came from.

**Fix.** A line that a peer had sent the script is no defect of its code.

**Cost.** None.

**Test.** `TestSentencesMatchTheRecording`.
