package spill

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestReservingAHugeHeapTouchesLittleOfIt(t *testing.T) {
	const size = 4 << 30
	getPeakSize := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	earlierSize := getPeakSize()
	if ReserveHugeHeap(size); getPeakSize()-earlierSize > size/8 {
		t.Errorf("reserving %d bytes has raised the peak resident set by %d", size, getPeakSize()-earlierSize)
	}
}
