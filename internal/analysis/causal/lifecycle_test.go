package causal_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A replay holds the parent until the exec, so the sweep must see that wait when it breaks cycles.
func TestVforkReturnsAfterTheExecOrTheEndOfItsChild(t *testing.T) {
	for _, hasExec := range []bool{true, false} {
		s := newScenario()
		parent := s.AddScript("parent", "10.0.0.1")
		child := parent.ForkChild()
		s.nameAccess("fork", parent)
		s.nameAccess("start", child.ExecProgram("/missing").SetErrno(unix.ENOENT))
		if hasExec {
			s.nameAccess("release", child.ExecProgram("/bin/env"))
			child.ExecProgram("/bin/true").ExitProcess(0)
		} else {
			s.nameAccess("release", child.ExitProcess(127))
		}
		entry, exit := &parent.Events[len(parent.Events)-2], &parent.Events[len(parent.Events)-1]
		entry.Arguments[0], exit.Time = unix.CLONE_VM|unix.CLONE_VFORK, time.Minute.Nanoseconds()
		s.requireEdges(t, forkEdge, "release -> fork exec_return recorded")
	}
}
