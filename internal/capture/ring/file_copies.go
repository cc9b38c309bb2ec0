package ring

// The event of a mapping usually has only a reference to its file, which the agent opens later. The shim logs
// each reference in Header.ReferenceLog. Before a process deletes or renames a file whose reference is not
// saved, it copies the file to the ring file: copy number N, from 1, starts at N * FileCopyStride with the
// file's struct stat, which is written last. The shim makes no copy that would fill over half of the ring's limit.

import (
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ReferenceLogLength is the number of latest references that the shim remembers.
	ReferenceLogLength = 96
	// FileCopyStride exceeds both FileSize and the size of a copy.
	FileCopyStride = 256 << 20
	// maxSearchedCopyCount bounds the reads of FindFileCopy, since the script can write any count.
	maxSearchedCopyCount = 1 << 14
)

// References are Header.ReferenceCount and Header.FileCopyCount.
type References struct{ Count, CopyCount uint32 }

// GetReferences reads CopyCount first, so that Count includes the reference of each copy.
func (r *Reader) GetReferences() (references References) {
	r.mapping.catchFault(func() {
		references.CopyCount = atomic.LoadUint32(&r.mapping.GetHeader().FileCopyCount)
		references.Count = atomic.LoadUint32(&r.mapping.GetHeader().ReferenceCount)
	})
	return references
}

// HasWriteLease reports whether a process has ever asked for one. It has first copied that file, if its mapping was unsaved.
func (r *Reader) HasWriteLease() (hasLease bool) {
	r.mapping.catchFault(func() { hasLease = atomic.LoadUint32(&r.mapping.GetHeader().HasWriteLease) != 0 })
	return hasLease
}

// SetSavedReferenceCount tells the shim that the files of the first count references need no copy.
func (r *Reader) SetSavedReferenceCount(count uint32) {
	r.mapping.catchFault(func() { atomic.StoreUint32(&r.mapping.GetHeader().SavedReferenceCount, count) })
}

// FindFileCopy returns the content of the latest of the copyCount copies in ringFile for whose status isExpected holds, or nil.
func FindFileCopy(ringFile *os.File, copyCount uint32, isExpected func(*unix.Stat_t) bool) io.Reader {
	var status unix.Stat_t
	encoded := unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status))
	for age := range min(copyCount, maxSearchedCopyCount) {
		offset := int64(copyCount-age) * FileCopyStride
		if _, err := ringFile.ReadAt(encoded, offset); err == nil && status.Size >= 0 && status.Size <= FileSize && isExpected(&status) {
			return io.NewSectionReader(ringFile, offset+int64(len(encoded)), status.Size)
		}
	}
	return nil
}

// RemoveFileCopies frees the memory of the first copyCount copies in ringFile.
func RemoveFileCopies(ringFile *os.File, copyCount uint32) error {
	return unix.Fallocate(int(ringFile.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, FileCopyStride, int64(copyCount)*FileCopyStride)
}
