package shim_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
)

// Each waiting thread requests the preemption of the running one, so some requests arrive while it is being recorded.
func TestPositionOfPreemptionHasOnlyWordsOfTheScript(t *testing.T) {
	options := shimtest.Options{Ring: ring.DefaultParameters}
	options.Ring.TimeSlice, options.Ring.PreemptAfter = 200*time.Microsecond, 3*time.Millisecond
	log, _ := shimtest.RecordWith(t, options, python, "-c", `
import threading, time
is_stopped, counts = False, [0] * 4
def count_iterations(index):
    while not is_stopped: counts[index] += 1
for index in range(4): threading.Thread(target=count_iterations, args=[index]).start()
while sum(counts) < 30_000_000: time.sleep(0.001)
is_stopped = True`)
	const minMappingAddress, maxStackSize = 0x7000_0000_0000, 8 << 20
	var ranges [][2]uint64 // start and size
	for _, e := range log.Events[0] {
		switch words := e.Buffers.Find(event.RoleChangedWords); {
		case e.Call == event.CallImage:
			ranges = append(ranges, [2]uint64{e.Arguments[1] - maxStackSize, 2 * maxStackSize})
		case e.Call == unix.SYS_MMAP:
			ranges = append(ranges, [2]uint64{uint64(e.Result), e.Arguments[1] + 4095})
		case e.Call != event.CallPreempt || e.Arguments[0] != 0:
		case words == nil:
			t.Errorf("the preemption at event %d has no changed words", e.Index)
		default:
			for _, word := range event.ParseChangedWords(words) {
				if word.Address >= minMappingAddress && !slices.ContainsFunc(ranges, func(mapped [2]uint64) bool { return word.Address-mapped[0] < mapped[1] }) {
					t.Errorf("the preemption at event %d has a word at %#x, which the script has not mapped", e.Index, word.Address)
					break
				}
			}
		}
	}
}
