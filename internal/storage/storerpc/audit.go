package storerpc

// MethodReadAuditLog returns the page of the store's audit log that the query in Payload selects. Package audit defines
// both JSON payloads. Release 0.4.0 answers it with CodeInvalid.
const MethodReadAuditLog Method = 76
