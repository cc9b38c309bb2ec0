package affinity

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func countThreadCores(t *testing.T) int {
	t.Helper()
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	return cores.Count()
}

func TestReservationsShareTheCores(t *testing.T) {
	allowedCount, path := len(ListAllowedCores()), filepath.Join(t.TempDir(), "claims")
	if allowedCount < 2 {
		t.Skip("one core cannot be divided")
	}
	if err := os.WriteFile(path, nil, 0o400); err != nil {
		t.Fatal(err)
	}
	first, second := &Reservation{ClaimPath: path, CoreCount: allowedCount}, &Reservation{ClaimPath: path, CoreCount: allowedCount}
	defer second.Close()
	first.Register()
	wholeLimit := first.GetCoreLimit()
	if second.Register(); first.GetCoreLimit() != wholeLimit/2 {
		t.Errorf("the limit of two is %d, expected half of %d", first.GetCoreLimit(), wholeLimit)
	}
	first.Resize(1)
	second.Resize(allowedCount)
	if cores := second.ListCores(); len(cores) != allowedCount-2 || slices.Contains(cores, first.ListCores()[0]) || countThreadCores(t) != 1 && len(cores) > 0 {
		t.Errorf("reserved %v and %v, and left this thread %d cores; expected all but one, once each", first.ListCores(), cores, countThreadCores(t))
	}
	first.Close()
	if second.Resize(allowedCount); len(second.ListCores()) != allowedCount-1 || second.GetCoreLimit() != wholeLimit {
		t.Errorf("alone it reserved %v with a limit of %d, expected %d cores and %d", second.ListCores(), second.GetCoreLimit(), allowedCount-1, wholeLimit)
	}
	if second.Close(); countThreadCores(t) != allowedCount {
		t.Errorf("after Close this thread has %d cores, expected %d", countThreadCores(t), allowedCount)
	}
}

func TestMissingClaimFileReservesNothing(t *testing.T) {
	reservation := &Reservation{ClaimPath: filepath.Join(t.TempDir(), "missing"), CoreCount: 32}
	defer reservation.Close()
	reservation.Register()
	if reservation.Resize(2); reservation.GetCoreLimit() != 0 || len(reservation.ListCores()) != 0 {
		t.Errorf("reserved %v with a limit of %d, expected nothing", reservation.ListCores(), reservation.GetCoreLimit())
	}
}

const statExample = "cpu  9 9 9 9 9 9 9 0 0 0\ncpu0 1 2 3 40 5 6 7 0 0 0\ncpu2 1 2 3 7 0 6 7 0 0 0\nintr 1 2 3 4 5 6\n"

func TestParseIdleTimesAddsIOWait(t *testing.T) {
	expected := map[int]time.Duration{0: 450 * time.Millisecond, 2: 70 * time.Millisecond}
	if times := parseIdleTimes(statExample); !maps.Equal(times, expected) {
		t.Errorf("parsed %v, expected %v", times, expected)
	}
}

func FuzzParseIdleTimes(f *testing.F) {
	f.Add(statExample)
	f.Fuzz(func(_ *testing.T, content string) { parseIdleTimes(content) })
}
