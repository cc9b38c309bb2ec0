package sandbox

import (
	"fmt"
	"os"
	"testing"
)

func TestCoreDumpsExcludeAllMemory(t *testing.T) {
	sandbox, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer sandbox.Close()
	if filter, err := os.ReadFile(fmt.Sprintf("/proc/%d/coredump_filter", sandbox.command.Process.Pid)); string(filter) != "00000000\n" {
		t.Errorf("coredump_filter is %q with the error %v, expected 0", filter, err)
	}
}
