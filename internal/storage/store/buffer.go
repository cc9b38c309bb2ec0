package store

import (
	"io"
	"sync"
	"sync/atomic"
)

const (
	// flushSize is the size at which a write buffer is queued for runFlusher.
	flushSize = 16 << 10
	// An object of at most maxUnfiledSize, such as the stream of a short script, goes from its buffer to a bundle and
	// never gets a file. That holds for the first maxUnfiledTotal bytes after each checkpoint.
	maxUnfiledSize, maxUnfiledTotal = 256 << 10, 192 << 20
	// maxBufferSize is the size at which an append waits until the buffer is written.
	maxBufferSize = 512 << 10
	// flushQueueLength bounds the buffers that wait for runFlusher.
	flushQueueLength = 1 << 14
)

// flushQueue has the buffers that runFlusher is to write.
type flushQueue struct {
	files chan *bufferedFile
	// unfiledBytes counts the appends since the last checkpoint that a full buffer has taken without being queued.
	unfiledBytes atomic.Int64
}

// bufferedFile is a file whose last bytes may be in memory only. The journal
// makes those durable, so a small append opens and creates no file.
type bufferedFile struct {
	path string

	writeMutex sync.Mutex // is held during each write of appended bytes, and taken before bufferMutex

	bufferMutex  sync.RWMutex // is taken last, and never held during I/O
	bufferOffset int64
	buffer       []byte
	isQueued     bool // for runFlusher
}

// appendBytes adds data at offset, which must be the end of the previous append. If
// flushQueue is nil it writes data at once. After an error the call can be repeated.
func (f *bufferedFile) appendBytes(disk Disk, data []byte, offset int64, flushQueue *flushQueue) error {
	if flushQueue != nil && len(data) < maxBufferSize/4 && f.tryBuffer(data, offset, flushQueue) {
		return nil
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := f.flushLocked(disk); err != nil {
		return err
	}
	return disk.WriteAt(f.path, data, offset)
}

func (f *bufferedFile) tryBuffer(data []byte, offset int64, queue *flushQueue) (isBuffered bool) {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	if len(f.buffer) >= maxBufferSize {
		return false
	}
	if f.bufferLocked(data, offset); len(f.buffer) >= flushSize && !f.isQueued {
		if f.bufferOffset == 0 && len(f.buffer) <= maxUnfiledSize &&
			queue.unfiledBytes.Add(int64(len(data))) <= maxUnfiledTotal {
			return true
		}
		select {
		case queue.files <- f:
			f.isQueued = true
		default:
		}
	}
	return true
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
	if size := len(f.buffer) + len(data); size > cap(f.buffer) { // append would grow by a quarter at a time
		f.buffer = append(make([]byte, 0, max(size, min(4*len(f.buffer), size+max(flushSize/4*5, size/2)))), f.buffer...)
	}
	f.buffer = append(f.buffer, data...)
}

// flushBuffer writes the buffer to the file. After an error the buffer is unchanged.
func (f *bufferedFile) flushBuffer(disk Disk) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.flushLocked(disk)
}

// freeBuffer releases the memory of an empty buffer.
func (f *bufferedFile) freeBuffer() {
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	if len(f.buffer) == 0 {
		f.buffer = nil
	}
}

func (f *bufferedFile) flushLocked(disk Disk) error {
	f.bufferMutex.Lock()
	flushed, offset := f.buffer, f.bufferOffset
	f.isQueued = false
	f.bufferMutex.Unlock()
	if len(flushed) > 0 {
		if err := disk.WriteAt(f.path, flushed, offset); err != nil {
			return err
		}
	}
	f.bufferMutex.Lock()
	defer f.bufferMutex.Unlock()
	kept := f.buffer[:0]
	if cap(kept) > maxBufferSize/4 || offset < maxUnfiledSize { // most small objects end here
		kept = nil
	}
	f.buffer = append(kept, f.buffer[len(flushed):]...)
	f.bufferOffset += int64(len(flushed))
	return nil
}

// runFlusher writes full buffers, so that no connection waits for a file.
func (r *repository) runFlusher() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case file := <-r.flushQueue.files:
			_ = r.checkWriteError(file.flushBuffer(r.disk)) // an append or the checkpoint tries again
		}
	}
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
	f.bufferMutex.RUnlock()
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
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.bufferMutex.Lock()
	f.buffer = nil
	f.bufferMutex.Unlock()
	return disk.Remove(f.path)
}
