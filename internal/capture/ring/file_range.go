package ring

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"reprise/internal/model/event"
)

// FileRange says where in a large file the bytes of a read are. While the ring is short of room, the shim
// omits the payload, sets Checksum, and sends that file to the agent. See client/record_file_ranges.c.
type FileRange struct {
	Device, Inode uint64
	Offset        int64
	Checksum      uint64
}

// The kernel counts the descriptors that await a paused agent against the RLIMIT_NOFILE of every process of their user,
// which is usually 1,024. maxSentFileCount bounds those of one script.
const maxSentFileCount = 96

// ResetSentFileCount shows the shim that the agent is running, so that it may send further descriptors.
func (r *Reader) ResetSentFileCount() {
	r.mapping.catchFault(func() {
		header := r.mapping.GetHeader()
		if atomic.LoadUint32(&header.SentFileCount) != 0 || header.MaxSentFileCount == 0 {
			atomic.StoreUint32(&header.SentFileCount, 0)
			atomic.StoreUint32(&header.MaxSentFileCount, maxSentFileCount)
		}
	})
}

// SetNeedsSources changes Header.NeedsSources.
func (r *Reader) SetNeedsSources(needsSources bool) {
	r.mapping.catchFault(func() {
		if field := &r.mapping.GetHeader().NeedsSources; needsSources {
			atomic.StoreUint64(field, 1)
		} else if atomic.LoadUint64(field) != 0 {
			atomic.StoreUint64(field, 0)
		}
	})
}

// ResetOmittedInode makes the shim keep all payloads again, until the ring is nearly full.
func (r *Reader) ResetOmittedInode() {
	r.mapping.catchFault(func() { atomic.StoreUint32(&r.mapping.GetHeader().OmittedInode, 0) })
}

// CutFileRange splits the buffers of an Exit into its FileRange, if it has one, and the others.
func CutFileRange(e *event.Event) (found FileRange, rest event.Buffers, exists bool) {
	role, content, rest, _ := e.Buffers.Cut()
	if role != event.RoleFileRange || e.Kind != event.KindExit {
		return FileRange{}, e.Buffers, false
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&found)), unsafe.Sizeof(found)), content)
	return found, rest, true
}

// The parameters of FileRange.Checksum.
const (
	ChecksumSeed       = 0x243f6a8885a308d3
	ChecksumMultiplier = 0x9e3779b97f4a7c15
)

// UpdateChecksum adds content, padded with zeros to a multiple of 8 bytes, to a checksum that starts as ChecksumSeed.
// Each step is a bijection, so a change of one word is always detected.
// A file's times miss a store through a mapping, and a second write within a tick, so they cannot show that it is unchanged.
func UpdateChecksum(checksum uint64, content []byte) uint64 {
	for ; len(content) >= 8; content = content[8:] {
		word := binary.LittleEndian.Uint64(content) * ChecksumMultiplier
		checksum = bits.RotateLeft64(checksum+(word^word>>32)*ChecksumSeed, 32) * ChecksumMultiplier
	}
	if len(content) == 0 {
		return checksum
	}
	var word [8]byte
	copy(word[:], content)
	return UpdateChecksum(checksum, word[:])
}
