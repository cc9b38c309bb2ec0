# A mark in a prompt hid the later replies

- **Found by:** An independent test of `why`.
- **Symptom:** After `edge1*(config-if)#`, `why` called an accepted command rejected, and `history` had "(no reply)".
- **Cause:** The prompt was not recognized, and every incomplete reply counted as an error.
- **Fix:** A prompt with the known name and a mark is accepted. An incomplete reply of a device is no error.
- **Test:** `TestChangedPromptIsNoError`.
- **Cost:** Indexes are rebuilt.
