package storerpc

// The methods that a store calls before it recognizes an incarnation of a peer.
const (
	// MethodListUnseenTombstones returns the tombstones after Key that the disk had before its first contact with
	// the caller's incarnation whose LineageEntry.StartTime is Cursor, or with a later one.
	MethodListUnseenTombstones Method = iota + 20
	// MethodSaveContacts makes the JSON Contacts in Payload durable, if the store has the given Incarnation.
	MethodSaveContacts
)

// Contacts is a version vector. By store name, it has the LineageEntry.StartTime of the latest
// incarnation that has recognized a disk, or has recognized a store that has then recognized the disk.
type Contacts map[string]int64
