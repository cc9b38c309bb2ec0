# A request body that sendfile sent was not recorded

A review of the promises found it. Only the count was recorded, so after Python's `socket.sendfile` the connection was opaque, and `history` lacked the request.

The shim now reads the range from a local file after the call, and the decoders take it as a send. To keep a bulk transfer from overflowing the ring, each process records at most 1/128 of the ring per second in this way.
Beyond that, or if the file changed during the call, the connection is opaque as before. Replay needs only the count.

Test: `TestRequestBodyOfSendfileIsDecoded`.
