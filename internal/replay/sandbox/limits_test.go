package sandbox

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"reprise/testbed/knownissue"
)

func TestSandboxLimitsMemoryAndProcesses(t *testing.T) {
	sandbox, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer sandbox.Close()
	readLimits := func(processID int) (limits []string) {
		for _, name := range []string{"limits", "cgroup"} {
			content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", processID, name))
			if err != nil {
				t.Fatal(err)
			}
			limits = append(limits, regexp.MustCompile(`(?m)^(Max (data size|address space|processes)|\d+:).*`).FindAllString(string(content), -1)...)
		}
		return limits
	}
	if slices.Equal(readLimits(sandbox.command.Process.Pid), readLimits(os.Getpid())) {
		err = errors.New("the sandbox has the resource limits and the control group of its caller")
	}
	knownissue.ExpectFailure(t, "sandbox-has-no-resource-limits", "of its caller", err)
}
