package checkpoint

// A process whose threads all wait in the kernel changes its memory only through the results of those calls, which a replay restores.
// So its memory can be read without a fork or a pause, provided that it writes no event meanwhile.
// With a WriteTracker most pages are copied beforehand, so that a few milliseconds suffice.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// ErrBusy says that a running process was not idle for as long as reading its memory takes.
var ErrBusy = errors.New("the process was never idle for long enough")

const (
	idlePollInterval = time.Millisecond
	// An attempt looks for a time without events for as long as its first copy took, and at least minWaitTime.
	minWaitTime = 100 * time.Millisecond
	// After an attempt that the process interrupted, the next waits retryDelayFactor times as long as it took.
	retryDelayFactor = 9
)

// guardedMemory fails with ErrBusy once the process has written another event.
type guardedMemory struct {
	io.ReaderAt
	chunkAddress, eventCount uint64
}

func (m *guardedMemory) readChunkHeader() (header ring.ChunkHeader, err error) {
	var chunk, laterChunk uint64
	err = readValue(m.ReaderAt, m.chunkAddress, &chunk)
	err = errors.Join(err, readValue(m.ReaderAt, chunk, &header), readValue(m.ReaderAt, m.chunkAddress, &laterChunk))
	if err == nil && chunk != laterChunk {
		err = ErrBusy
	}
	return header, err
}

func (m *guardedMemory) checkIdle() error {
	header, err := m.readChunkHeader()
	if err == nil && header.EventCount != m.eventCount {
		err = ErrBusy
	}
	return err
}

func (m *guardedMemory) ReadAt(buffer []byte, address int64) (int, error) {
	size, err := m.ReaderAt.ReadAt(buffer, address)
	if busyErr := m.checkIdle(); busyErr != nil {
		return 0, busyErr
	}
	return size, err
}

// saveWhenIdle returns ErrBusy when ctx ends.
func (s *Source) saveWhenIdle(ctx context.Context, script *event.Script, number uint32) (*Process, error) {
	for {
		saveMutex.Lock()
		startTime := time.Now()
		saved, err := s.attemptSave(script, number)
		saveMutex.Unlock()
		if !errors.Is(err, ErrBusy) || retry.SleepFor(ctx, time.Since(startTime)*retryDelayFactor) != nil {
			return saved, err
		}
	}
}

// saveMutex keeps the memory of one process at a time.
var saveMutex sync.Mutex

func (s *Source) attemptSave(script *event.Script, number uint32) (*Process, error) {
	copied, startTime := newMemoryCopy(s.PageMap, s.Tracker), time.Now()
	mappings, err := s.listMappings(s.Memory)
	if err != nil {
		return nil, err
	}
	if s.Tracker != nil {
		s.Tracker.reset(mappings)
	}
	// Without a tracker this round only allocates the copy, which takes most of the time.
	if err := copied.copyMappings(mappings, s.Memory); errors.Is(err, unix.EIO) {
		return nil, ErrBusy // the process has unmapped a range
	} else if err != nil {
		return nil, err
	}
	guard := &guardedMemory{ReaderAt: s.Memory, chunkAddress: s.Chunk}
	for deadline := time.Now().Add(max(time.Since(startTime), minWaitTime)); time.Now().Before(deadline); time.Sleep(idlePollInterval) {
		saved, mappings, err := s.copyIfIdle(script, number, guard, copied)
		if errors.Is(err, ErrBusy) {
			continue
		} else if err != nil {
			return nil, err
		}
		err = s.saveMemory(saved, mappings, copied, copied.pageMap)
		return saved, cmp.Or(s.checkConstantMappings(saved, mappings), err)
	}
	return nil, ErrBusy
}

// copyIfIdle reads all that the process can change. The result has no memory yet.
func (s *Source) copyIfIdle(script *event.Script, number uint32, guard *guardedMemory, copied *memoryCopy) (*Process, []ListedMapping, error) {
	header, err := guard.readChunkHeader()
	if err != nil {
		return nil, nil, err
	}
	guard.eventCount, s.EventCount, s.AccessCount, s.Time = header.EventCount, header.EventCount, header.AccessCount, ring.GetMonotonicTime()
	saved, err := s.saveState(script, number, guard)
	if err != nil {
		return nil, nil, err
	}
	mappings, err := s.listMappings(guard)
	if err == nil {
		err = copied.copyMappings(mappings, guard)
	}
	return saved, mappings, cmp.Or(guard.checkIdle(), err)
}

// checkConstantMappings returns ErrBusy if the process has patched or unmapped its code while that was read.
func (s *Source) checkConstantMappings(saved *Process, mappings []ListedMapping) error {
	var stubCount uint64
	current, err := s.listMappings(s.Memory)
	if err := errors.Join(err, readValue(s.Memory, s.StubCount, &stubCount)); err != nil {
		return err
	}
	paths := map[Mapping]string{}
	for _, mapping := range current {
		paths[mapping.Mapping] = mapping.Path
	}
	hasChanged := func(mapping ListedMapping) bool {
		return isConstant(&mapping) && paths[mapping.Mapping] != mapping.Path
	}
	if stubCount != saved.RecordShim.StubCount || slices.ContainsFunc(mappings, hasChanged) {
		return ErrBusy
	}
	return nil
}
