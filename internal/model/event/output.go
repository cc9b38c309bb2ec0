package event

import "encoding/binary"

// GetOutputInterval returns the RoleOutputInterval of an Exit. The intervals give the order in which
// a standard stream received the writes of a script's threads and processes; the times of their entries do not.
func (e *Event) GetOutputInterval() (start, end int64, hasInterval bool) {
	interval := e.Buffers.Find(RoleOutputInterval)
	if len(interval) != 16 {
		return 0, 0, false
	}
	return int64(binary.LittleEndian.Uint64(interval)), int64(binary.LittleEndian.Uint64(interval[8:])), true
}
