# Passphrases and values beside a secret name were shown

`wpa-passphrase X`, `{"pass_phrase": X}`, `{"name": "DB_PASSWORD", "value": X}`, a multipart field and an HTML password input were shown in clear.

Each pattern expected the name directly before the value, in one payload. A regular expression for each format and field order would have crossed from one YAML item to the next,
so `field_secrets.go` scans for the fields of each record. A value is also learned if its name ended the previous payload of the message, as when a library sends the header of a form's field by itself.

`"pass"` was first added as a plain name, and masked the labels of test results. It now needs a digit or a symbol in its value.

Tests: `field_secrets_test.go`, and `TestContextOfASecretMayBeInTheEarlierPayload`.

The first version had the hints `pass`, `pwd` and `psk`. The search fell from 456 to 111 MB/s on random bytes, and from 484 to 0.5 MB/s on lines with "passed". Short hints now include the delimiter after them.
