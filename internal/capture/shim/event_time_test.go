package shim_test

import (
	"fmt"
	"testing"
	"unsafe"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
)

// An agent of 0.4.0 puts the rate of the time stamp counter in the ring, which is wrong whenever the slew of the clock
// differs from that at its calibration. The script simulates that, with a tick of 2 ns.
func TestEventTimesAgreeWithTheClockWhateverItsRate(t *testing.T) {
	const writeCount = 2000
	log, outcome := shimtest.Record(t, python, "-c", `
import ctypes, os, struct, sys, time
addresses = [int(line.split("-")[0], 16) for line in open("/proc/self/maps") if " rw-s 00000000 " in line]
header = next(address for address in addresses if ctypes.string_at(address, 8) == b"RPRSRING")
ctypes.memmove(header + int(sys.argv[1]), struct.pack("QII", 2 << 32, 60_000, 1 << 31), 16)
descriptor = os.open(os.devnull, os.O_WRONLY)
for _ in range(int(sys.argv[2])):
    time.monotonic_ns()
    os.write(descriptor, b"x")`, fmt.Sprint(unsafe.Offsetof(ring.Header{}.FormerTickScale)), fmt.Sprint(writeCount))
	if outcome.WaitStatus != 0 {
		t.Fatalf("the outcome is %+v", outcome)
	}
	latestTime, readingCount := int64(0), 0
	for index := range log.Events[0] {
		current := &log.Events[0][index]
		time := current.Time
		if reading := current.ParseMonotonicReading(); reading != 0 {
			time, readingCount = reading, readingCount+1
		}
		if time != 0 && time < latestTime {
			t.Fatalf("event %d (%v) is %d ns earlier than a preceding one", index, current.Call, latestTime-time)
		}
		latestTime = max(latestTime, time)
	}
	if readingCount < writeCount {
		t.Errorf("the recording has %d readings of the clock, expected at least %d", readingCount, writeCount)
	}
}
