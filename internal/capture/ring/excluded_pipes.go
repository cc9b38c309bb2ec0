package ring

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const inodeSize = 4

// ListExcludedPipes returns the list at ExcludedPipeOffset of the ring at path, which m maps.
func (m Mapping) ListExcludedPipes(path string) ([]uint32, error) {
	var count uint32
	if m.catchFault(func() { count = atomic.LoadUint32(&m.GetHeader().ExcludedPipeCount) }); count == 0 {
		return nil, nil
	}
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	inodes := make([]uint32, min(count, MaxExcludedPipeCount))
	content := make([]byte, inodeSize*len(inodes))
	if _, err := file.ReadAt(content, ExcludedPipeOffset); err != nil {
		return nil, err
	}
	_, err = binary.Decode(content, binary.NativeEndian, inodes)
	return inodes, err
}

// AddExcludedPipes extends that list, as mark_pipe in client/record_exclusion.c does. After an error it has all pipes.
func (m Mapping) AddExcludedPipes(path string, inodes []uint32) error {
	if len(inodes) == 0 {
		return nil
	}
	err := m.appendExcludedPipes(path, inodes)
	if err != nil {
		m.catchFault(func() { atomic.StoreUint32(&m.GetHeader().ExcludedPipeCount, math.MaxUint32) })
	}
	return err
}

func (m Mapping) appendExcludedPipes(path string, inodes []uint32) error {
	known, err := m.ListExcludedPipes(path)
	if err != nil {
		return err
	}
	inodes = slices.DeleteFunc(slices.Clone(inodes), func(inode uint32) bool { return slices.Contains(known, inode) })
	if len(inodes) == 0 {
		return nil
	}
	file, err := OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	const maxAttemptCount = 100 // the script's processes may add entries meanwhile
	for range maxAttemptCount {
		var count uint32
		m.catchFault(func() { count = atomic.LoadUint32(&m.GetHeader().ExcludedPipeCount) })
		end, isReserved := int64(count)+int64(len(inodes)), false
		if end > MaxExcludedPipeCount {
			break
		}
		if err := unix.Fallocate(int(file.Fd()), 0, ExcludedPipeOffset, inodeSize*end); err != nil {
			return err
		}
		m.catchFault(func() {
			isReserved = atomic.CompareAndSwapUint32(&m.GetHeader().ExcludedPipeCount, count, uint32(end))
		})
		if isReserved {
			content, _ := binary.Append(nil, binary.NativeEndian, inodes) // the type has a fixed size
			_, err := file.WriteAt(content, ExcludedPipeOffset+inodeSize*int64(count))
			return err
		}
	}
	return errors.New("the list of excluded pipes is full")
}

// UnansweredMarkTimeout is the ScanTimeout from a request to share a mark that has timed out until ResumeMarkWaits.
const UnansweredMarkTimeout = 1

// ResumeMarkWaits lets the script wait for the agent again when it shares a mark.
func (m Mapping) ResumeMarkWaits() {
	m.catchFault(func() { atomic.CompareAndSwapInt64(&m.GetHeader().ScanTimeout, UnansweredMarkTimeout, 0) })
}
