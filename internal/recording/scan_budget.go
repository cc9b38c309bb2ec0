package recording

// This file bounds the memory of scans and manifests, whose size the recorded scripts determine.

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/capture/segment"
)

const (
	// A scan keeps whole command lines of over maxShortArgvSize until those of its stream total maxLongArgvSize.
	// Later ones end with omittedArguments. The events of an exec always have all arguments.
	maxShortArgvSize, maxLongArgvSize = 2 << 10, 16 << 20
	omittedArguments                  = "..."
	// stringHeaderSize is what an argument takes in memory besides its bytes.
	stringHeaderSize = 16
	// A seal takes about processMemorySize for each process, elementMemorySize for each element of its lists, and
	// textMemoryFactor times the size of its command lines. Parsing a manifest takes that multiple of its encoding.
	processMemorySize, elementMemorySize, textMemoryFactor = 768, 64, 10
	// minBudgetedSize is the memory that one run may take however large the heap is.
	minBudgetedSize = 32 << 20
	// setAsideTime is how long a run that has exceeded the budget is not scanned again.
	setAsideTime = time.Minute
)

// ErrMemoryBudget is wrapped by the error of a scan or a manifest that exceeds the limit of SetMemoryBudget.
var ErrMemoryBudget = errors.New("the memory budget is exceeded")

// memoryBudget applies to the whole process, like the heap that it protects. A nil budget has no limit.
type memoryBudget struct {
	limit        uint64
	readHeapSize func() uint64
	// setAsideErrors has, by run name, the error of each run that is set aside.
	setAsideErrors sync.Map
}

var processBudget atomic.Pointer[memoryBudget]

// SetMemoryBudget makes this process refuse a run whose scan or manifest needs more than limit bytes, and any large
// run while its live heap exceeds limit. Such a run is neither sealed nor expired by this process.
// untouchedSize is the part of the heap that takes no memory.
func SetMemoryBudget(limit, untouchedSize uint64) {
	readHeapSize := func() uint64 { return max(ReadLiveHeapSize(), untouchedSize) - untouchedSize }
	processBudget.Store(&memoryBudget{limit: limit, readHeapSize: readHeapSize})
}

func (b *memoryBudget) checkSize(size uint64) error {
	if b == nil || size <= minBudgetedSize {
		return nil
	}
	if heapSize := b.readHeapSize(); max(size, heapSize) > b.limit {
		return fmt.Errorf("%w: it needs at least %d MiB and the heap has %d MiB, but the limit of each is %d MiB",
			ErrMemoryBudget, size>>20, heapSize>>20, b.limit>>20)
	}
	return nil
}

// checkRun is checkSize for the scans of a run, and repeats its error for setAsideTime.
func (b *memoryBudget) checkRun(runName string, size uint64) error {
	err := b.checkSize(size)
	if err != nil {
		err = fmt.Errorf("run %q is set aside with its data: %w", runName, err)
		b.setAsideErrors.Store(runName, err)
		time.AfterFunc(setAsideTime, func() { b.setAsideErrors.CompareAndDelete(runName, err) })
	}
	return err
}

// findSetAsideError returns the recent error of checkRun, or nil.
func (b *memoryBudget) findSetAsideError(runName string) error {
	if b == nil {
		return nil
	}
	stored, _ := b.setAsideErrors.Load(runName)
	err, _ := stored.(error)
	return err
}

func computeArgvSize(argv []string) (size uint64) {
	for _, argument := range argv {
		size += stringHeaderSize + uint64(len(argument))
	}
	return size
}

// limitArgv depends only on the earlier execs of the stream, so every scan of it has the same result.
func (s *streamScan) limitArgv(argv []string) []string {
	size := computeArgvSize(argv)
	if size <= maxShortArgvSize {
		return argv
	} else if s.longArgvSize+size <= maxLongArgvSize {
		s.longArgvSize += size
		return argv
	}
	keptCount := 0
	for size = stringHeaderSize + uint64(len(omittedArguments)); ; keptCount++ {
		if size += computeArgvSize(argv[keptCount : keptCount+1]); size > maxShortArgvSize {
			return slices.Concat(argv[:keptCount], []string{omittedArguments})
		}
	}
}

func estimateListMemory(execs []segment.Exec, elementCount int) uint64 {
	size := uint64(len(execs)+elementCount) * elementMemorySize
	for _, exec := range execs {
		size += textMemoryFactor * computeArgvSize(exec.Argv)
	}
	return size
}

// restoreSizes sets the fields that a checkpoint lacks. It returns false for a scan that limitArgv has not limited.
func (s *streamScan) restoreSizes() (isLimited bool) {
	for _, script := range s.Scripts {
		s.memorySize += textMemoryFactor * computeArgvSize(script.Argv)
	}
	for _, process := range s.Processes {
		elementCount := len(process.GapEvents) + len(process.Forks) + len(process.Waits)
		s.memorySize += processMemorySize + estimateListMemory(process.Execs, elementCount)
		for _, exec := range process.Execs {
			if size := computeArgvSize(exec.Argv); size > maxShortArgvSize {
				s.longArgvSize += size
			}
		}
	}
	return s.longArgvSize <= maxLongArgvSize
}
