package storerpc

// MethodSearchStarts answers the query in Payload from the index of the starts in the store's group. Package activity defines both payloads.
const MethodSearchStarts Method = 40
