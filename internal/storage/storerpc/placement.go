package storerpc

import (
	"hash/crc32"
	"strings"

	"reprise/internal/storage/object"
)

// HasTwoCopies reports whether two stores of a group keep the object instead of three. Those are the windows of packs
// and indexes, and the checkpoints of scripts: they are as large as the segments, and can be computed from them.
func HasTwoCopies(key object.Key) bool {
	return key.Kind == object.KindDerived &&
		(strings.HasPrefix(key.Name, "window1/") || strings.HasPrefix(key.Name, "memory1/"))
}

// GetSpareRank returns the rank, in the order of their names, of the store that IsSpare selects for an object name.
func GetSpareRank(name string) int { return int(crc32.ChecksumIEEE([]byte(name)) % 3) }

// IsSpare reports whether the store storeName gets an object only if one of the other two fails to confirm it.
// It never copies that object from a peer. groupNames has the names of its peers, and may have its own.
func IsSpare(key object.Key, storeName string, groupNames ...string) bool {
	if !HasTwoCopies(key) {
		return false
	}
	rank := 0
	for _, name := range groupNames {
		if name < storeName {
			rank++
		}
	}
	return rank == GetSpareRank(key.Name)
}
