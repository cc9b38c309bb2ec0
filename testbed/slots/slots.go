// Package slots limits the number of test clusters of all test processes that share a temporary directory.
//
// A slot is a locked file, so the kernel releases the slots of a process that is killed.
package slots

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const pollInterval = 20 * time.Millisecond

// pool is one process's view of the slots in directory.
type pool struct {
	directory string
	slotCount int
	// parallelCount is the number of tests that this process runs at once.
	parallelCount int
	// timeout ends a wait whose cycle the process cannot see, as when a holder waits for its child process.
	timeout time.Duration

	mutex       sync.Mutex
	holders     map[string]int // by the name of the test
	waiterCount int
}

// These are read before a test can change TMPDIR, and before -test.cpu applies.
var (
	sharedDirectory = filepath.Join(os.TempDir(), fmt.Sprint("reprise-test-slots-", os.Getuid()))
	sharedSlotCount = max(runtime.GOMAXPROCS(0), 2)
)

var getSharedPool = sync.OnceValue(func() *pool {
	parallelCount, _ := strconv.Atoi(flag.Lookup("test.parallel").Value.String()) // it is an integer flag
	return &pool{
		directory: sharedDirectory, slotCount: sharedSlotCount, parallelCount: parallelCount,
		timeout: 2 * time.Minute, holders: map[string]int{},
	}
})

// Acquire waits for one of the slots, of which there is one for each usable processor, and holds it until t ends.
// It returns at once if t or one of its parents has a slot. Call it after t.Parallel.
func Acquire(t testing.TB) {
	t.Helper()
	release, err := getSharedPool().acquire(t.Name())
	if err != nil {
		t.Fatalf("acquire a cluster slot: %v", err)
	}
	t.Cleanup(release)
}

func (p *pool) acquire(testName string) (release func(), err error) {
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiterCount++
	defer func() { p.waiterCount-- }()
	var lock *os.File
	for deadline := time.Now().Add(p.timeout); !p.hasHolder(testName); {
		if lock, err = p.lockFreeSlot(); err != nil {
			return nil, err
		}
		// A holder's parallel subtests cannot start while waiters are all the tests that the process runs at once.
		blocksHolders := len(p.holders) > 0 && p.waiterCount >= p.parallelCount
		if lock != nil || blocksHolders || time.Now().After(deadline) {
			break
		}
		p.mutex.Unlock()
		time.Sleep(pollInterval)
		p.mutex.Lock()
	}
	p.holders[testName]++
	return func() { p.release(testName, lock) }, nil
}

func (p *pool) release(testName string, lock *os.File) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holders[testName]--; p.holders[testName] == 0 {
		delete(p.holders, testName)
	}
	if lock != nil {
		_ = lock.Close()
	}
}

// hasHolder reports whether testName or one of its parents is in holders.
func (p *pool) hasHolder(testName string) bool {
	for holder := range p.holders {
		if strings.HasPrefix(testName+"/", holder+"/") {
			return true
		}
	}
	return false
}

// lockFreeSlot returns the locked file of a slot, or nil if none is free.
func (p *pool) lockFreeSlot() (*os.File, error) {
	for index := range p.slotCount {
		file, err := os.OpenFile(filepath.Join(p.directory, strconv.Itoa(index)), os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		}
		if file.Close(); !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, err
		}
	}
	return nil, nil
}
