package store

import (
	"io"
	"sync"
)

// maxBufferSize is the size at which a write buffer is flushed without waiting for a checkpoint.
const maxBufferSize = 256 << 10

// bufferedFile is a file whose last bytes may be in memory only. The journal
// makes those durable, so a small append opens and creates no file.
type bufferedFile struct {
	path string

	bufferMutex  sync.RWMutex // is taken last
	bufferOffset int64
	buffer       []byte
}

// appendBytes adds data at offset, which must be the end of the previous
// append. After an error the call can be repeated.
func (f *bufferedFile) appendBytes(disk Disk, data []byte, offset int64, mayBuffer bool) error {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	if !mayBuffer || len(f.buffer)+len(data) >= maxBufferSize {
		if err := f.flushLocked(disk); err != nil {
			return err
		}
		if !mayBuffer || len(data) >= maxBufferSize/2 {
			return disk.WriteAt(f.path, data, offset)
		}
	}
	f.bufferLocked(data, offset)
	return nil
}

// bufferBytes is appendBytes without any limit on the buffer, and so needs no space on the disk.
func (f *bufferedFile) bufferBytes(data []byte, offset int64) {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	f.bufferLocked(data, offset)
}

func (f *bufferedFile) bufferLocked(data []byte, offset int64) {
	if len(f.buffer) == 0 {
		f.bufferOffset = offset
	}
	f.buffer = append(f.buffer, data...)
}

// flushBuffer writes the buffer to the file and frees it. After an error the buffer is unchanged.
func (f *bufferedFile) flushBuffer(disk Disk) error {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	err := f.flushLocked(disk)
	if err == nil {
		f.buffer = nil
	}
	return err
}

func (f *bufferedFile) flushLocked(disk Disk) error {
	if len(f.buffer) > 0 {
		if err := disk.WriteAt(f.path, f.buffer, f.bufferOffset); err != nil {
			return err
		}
		f.buffer = f.buffer[:0]
	}
	return nil
}

// readAt is Disk.ReadAt on the file followed by the buffer.
func (f *bufferedFile) readAt(disk Disk, target []byte, offset int64) (count int, err error) {
	f.bufferMutex.RLock()
	fileSize, bufferedCount := int64(len(target)), 0
	if len(f.buffer) > 0 {
		fileSize = min(fileSize, max(f.bufferOffset-offset, 0))
		start := min(max(offset-f.bufferOffset, 0), int64(len(f.buffer)))
		bufferedCount = copy(target[fileSize:], f.buffer[start:])
	}
	f.bufferMutex.RUnlock() // a slow read must not delay appends
	if fileSize > 0 {
		if count, err = disk.ReadAt(f.path, target[:fileSize], offset); err != nil {
			return count, err
		}
	}
	if count += bufferedCount; count < len(target) {
		err = io.EOF
	}
	return count, err
}

// deleteFile discards the buffer and the file.
func (f *bufferedFile) deleteFile(disk Disk) error {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	f.buffer = nil
	return disk.Remove(f.path)
}
