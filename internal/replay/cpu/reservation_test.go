package cpu

import (
	"path/filepath"
	"runtime"
	"slices"
	"testing"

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
	runtime.LockOSThread() // a thread whose creation overlaps a Resize may keep the earlier cores
	defer runtime.UnlockOSThread()
	allowedCount, path := len(ListAllowedCores()), createFile(t, filepath.Join(t.TempDir(), "claims"), "")
	if allowedCount < 2 {
		t.Skip("one core cannot be divided")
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

// A container has a CPU quota of CoreCount, and sees all cores of its host.
func TestReservationsShareTheQuota(t *testing.T) {
	if len(ListAllowedCores()) < 3 {
		t.Skip("the quota of 3 cores is not the limit")
	}
	path := createFile(t, filepath.Join(t.TempDir(), "claims"), "")
	for _, expectedLimit := range []int{2, 1, 0} {
		reservation := &Reservation{ClaimPath: path, CoreCount: 3}
		t.Cleanup(reservation.Close)
		if reservation.Register(); reservation.GetCoreLimit() != expectedLimit {
			t.Errorf("the limit is %d, expected %d", reservation.GetCoreLimit(), expectedLimit)
		}
	}
}
