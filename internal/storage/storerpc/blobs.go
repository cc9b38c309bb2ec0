package storerpc

import (
	"crypto/sha256"

	"reprise/internal/storage/object"
)

// MethodFindAbsentBlobs returns those of the hashes in Payload whose blobs the store lacks. Without a Payload, Key is the
// GetBlobSetKey of the hashes, and the answer is CodeUnknown unless the store remembers that it has all of them.
// Earlier releases answer it with CodeInvalid.
const MethodFindAbsentBlobs Method = 30

// GetBlobSetKey names encodedHashes, the Payload of a MethodFindAbsentBlobs, by one hash.
func GetBlobSetKey(encodedHashes []byte) object.Key {
	return object.GetBlobKey(sha256.Sum256(encodedHashes))
}
