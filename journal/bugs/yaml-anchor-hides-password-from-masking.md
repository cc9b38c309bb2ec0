# Masking missed four more contexts

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** A YAML value after an anchor or a tag was shown where it recurred. So were the value beside `key=DB_PASSWORD` in a query or a multipart form, and the rest of a passphrase after a space or a quotation mark.
- **Cause:** The anchor was learned as a part of the value, and no pattern had the other forms.
- **Fix:** Anchors and tags are dropped, and patterns cover the rest.
- **Test:** `TestSecretIsLearnedApartFromItsName` and `TestWholePassphraseIsMasked`.
- **Cost:** None known.
