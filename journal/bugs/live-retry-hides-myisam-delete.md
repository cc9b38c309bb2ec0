# A live replay still hid three differences, and completed a refused upload

- **Found by:** an independent review of the previous fixes to `--live`.
- **How it showed:** it said `reproduced` although a `DELETE` found a row of a MyISAM table, an empty gRPC stream was denied, or a partly read gzip body differed.
  An HTTP/2 `PUT` that got 413 before its end was sent with an empty body, and truncated the scratch file. A gRPC server stream diverged on an identical server.
- **Cause:** each fix covered only its own case: failed or effective statements, failed calls, plain bodies, unanswered uploads and client streams.
- **Fix:** any statement that may write is checked for an incomplete rollback. The status OK is compared, and so is the decoded prefix of a body. A refused upload is not sent, and a server stream is refused.
- **Test:** `TestDeletionThatCannotBeUndoneIsNotTriedAgain`, `TestStatusOfEmptyGRPCStreamIsCompared`, `TestPartlyReadCompressedResponseIsCompared`, `TestRejectedHTTP2UploadIsNotForwarded`, `TestGRPCServerStreamIsRefused`.
- **Cost:** the early refusal of an upload is not compared. Nor is a partly read body in an unknown coding, such as Brotli.

The first fix of the compressed body decoded only the replies of HTTP/2. An independent test showed a false divergence on a scratch service with HTTP/1.1, whose replies are now decoded too.
