package cpu

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func createFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o400)); err != nil {
		t.Fatal(err)
	}
	return path
}

const (
	machineStatExample = "cpu  9 9 9 9 9 9 9 0 0 0\ncpu0 1 2 3 40 5 6 7 0 0 0\ncpu2 1 2 3 7 0 6 7 0 0 0\nintr 1 2 3 4 5 6\n"
	processStatExample = "7 (a) S (b) R 1 7 7 0 -1 4194304 90 0 0 0 25 3 1 1 20 0 1 0\n"
)

func TestParseIdleTimesAddsIOWait(t *testing.T) {
	expected := map[int]time.Duration{0: 450 * time.Millisecond, 2: 70 * time.Millisecond}
	if times := parseIdleTimes(machineStatExample); !maps.Equal(times, expected) {
		t.Errorf("parsed %v, expected %v", times, expected)
	}
}

func TestNoCoreIsIdleWhileAQuotaThrottles(t *testing.T) {
	var meter IdleMeter
	core := ListAllowedCores()[0]
	for index, sample := range []struct {
		throttledCount int64
		expectedTime   time.Duration
	}{{0, time.Second}, {1, 0}, {1, time.Second}} {
		if times := meter.addSample(map[int]time.Duration{core: time.Duration(1+index) * time.Second}, sample.throttledCount); times[core] != sample.expectedTime {
			t.Errorf("sample %d has the idle time %v, expected %v", index, times[core], sample.expectedTime)
		}
	}
}

func TestThrottledCountIncludesAncestors(t *testing.T) {
	mountPoint := t.TempDir()
	for directory, count := range map[string]string{"": "1", "pod": "20", "pod/own": "300", "pod/other": "4000", "cpu,cpuacct": "50000", "cpuset": "600000"} {
		createFile(t, filepath.Join(mountPoint, directory, "cpu.stat"), "nr_periods 7\nnr_throttled "+count+"\nthrottled_usec 9\n")
	}
	for memberships, expectedCount := range map[string]int64{"0::/pod/own\n": 321, "0::/\n": 1, "3:cpuset:/\n2:cpu,cpuacct:/docker/unmounted\n": 50000, "": 0} {
		if count := readThrottledCount(listCgroupDirectories(mountPoint, memberships)); count != expectedCount {
			t.Errorf("the count of %q is %d, expected %d", memberships, count, expectedCount)
		}
	}
}

func TestReadUsage(t *testing.T) {
	if usage, expected := parseUsage(processStatExample), (Usage{true, 280 * time.Millisecond}); usage != expected {
		t.Errorf("parsed %+v, expected %+v", usage, expected)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, missing := ReadUsage(unix.Gettid()), ReadUsage(0); !own.IsRunnable || missing != (Usage{}) {
		t.Errorf("this thread has %+v and process 0 has %+v, expected a runnable one and the zero value", own, missing)
	}
}

func FuzzParseKernelFiles(f *testing.F) {
	f.Add(machineStatExample)
	f.Add(processStatExample)
	f.Add("0::/../a\n")
	f.Fuzz(func(_ *testing.T, content string) {
		parseIdleTimes(content)
		parseUsage(content)
		listCgroupDirectories("/", content)
	})
}
