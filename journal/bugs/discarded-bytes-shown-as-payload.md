# dump showed old bytes for a receive with MSG_TRUNC

A review of the call table found it. TCP drops such bytes and leaves the buffer alone, but readers took the recorded buffer for the payload.

Such a receive now has no payload, and its connection's decoder treats it as a gap.

Test: `TestDiscardingReceiveHasNoPayload`.
