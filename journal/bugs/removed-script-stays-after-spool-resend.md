# Open: `removed-script-stays-after-spool-resend`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a running script is removed, another starts under its name, both spool events, and the agent restarts. The rest of the removed script then stays, and its gap keeps the run. A second `rm` deletes both scripts.
- **Cause:** `resendSpoolFile` sends all files of a name in one stream, and `SelectRemovedScriptObjects` removes only whole streams.
- **Lead:** one stream for each origin. This was not tried. The files of one script can have several origins, so the streams would have to be sent in order, or its later events would show a `data_loss` gap meanwhile.
- **Test:** `TestRestOfARemovedScriptIsRemovedFromTheStreamOfALaterScript` is expected to fail.
