# `why` missed the race of two equal `PUT` requests

- **Found by:** An independent test of the fixes.
- **Symptom:** Two scripts created one resource, and the winner was only listed.
- **Cause:** A 409 needed a common value in the bodies, and these had none.
- **Fix:** The same method and URL link two requests if the bodies are equal, the resource was absent, or the error says that it exists.
- **Test:** `TestInventedSuccessConfirmsNoOtherScript`.
- **Cost:** None known.
