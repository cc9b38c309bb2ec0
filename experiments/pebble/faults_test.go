package main

// These tests show how Pebble behaves under the faults of a store's tests. Run each by itself, since it may end the process.

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func openWithInjector(t *testing.T, inject func(errorfs.Op) error) pebbleIndex {
	options := newPebbleOptions()
	options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(inject))
	database, err := pebble.Open("index", options)
	if err != nil {
		t.Error(err)
	}
	return pebbleIndex{database}
}

// A store has to go on serving reads and removals while its disk is full.
func TestFullDisk(t *testing.T) {
	var isFull atomic.Bool
	opened := openWithInjector(t, func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	})
	isFull.Store(true)
	opened.set("key", "value")
	t.Log("commit:", opened.commit())
}

// The stores' simulation runs each schedule in a bubble, in which a sync waits for the scheduler.
func TestSimulation(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			var tasks sync.WaitGroup
			opened := openWithInjector(t, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
			for task := range 4 {
				tasks.Go(func() {
					for index := range 50 {
						opened.set(fmt.Sprint(task, index), "value")
						if _, err := opened.get("0 0"); err != nil || index%10 == 0 && opened.commit() != nil {
							t.Error("an operation failed")
						}
					}
				})
			}
			tasks.Wait()
			if err := opened.close(); err != nil {
				t.Error(err)
			}
		})
	}
}
