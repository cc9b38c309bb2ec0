# TFTP transfers were unanswered and unordered

**Found by** an independent test of the clients and connectors.

**Symptom.** Replay downloaded a file before its upload.

**Cause.** The server answers from a new port, which was taken for a client of the script.

**Fix.** After a TFTP request, datagrams from other ports of that server belong to its connection.

**Cost.** None was measured.

**Test.** `TestTFTPDownloadFollowsTheUpload`.
