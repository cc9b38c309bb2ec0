package storerpc

// MethodSearchStarts answers the query in Payload from the index of the starts in the store's group. Package activity
// defines both payloads. Release 0.4.0 answers it with CodeInvalid.
const MethodSearchStarts Method = 35
