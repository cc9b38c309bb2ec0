package attempt

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/check/isolation"
)

func (e *execution) reportSandboxError(format string, arguments ...any) {
	e.result.SandboxErrors = appendOnce(e.result.SandboxErrors, fmt.Sprintf(format, arguments...))
}

// completeRename takes a rename or a link with its result, and returns the result that the machine would give.
func (e *execution) completeRename(call *fileCall, result int64) int64 {
	source, target := call.paths[0], call.paths[1]
	if result != -int64(unix.EXDEV) || !isolation.HaveSameMount(source, target) {
		return result
	}
	var flags uint
	if call.Call.Call == unix.SYS_RENAMEAT2 {
		flags = uint(call.Arguments[4])
	}
	isMoved := func(link string) bool { return strings.HasPrefix(link+"/", source+"/") }
	errno, err := unix.EXDEV, errors.New("it is open, or the call keeps both names")
	if call.Call.Call.IsRename() && flags&^unix.RENAME_NOREPLACE == 0 && !e.tracer.HasOpenFile(isMoved) {
		errno, err = isolation.RenameByCopy(e.getRoot(call.Task.Process.Script), source, target, flags)
	}
	if err != nil {
		e.reportSandboxError("the sandbox could not move or link %s to %s: %v", source, path.Dir(target), err)
		return result
	}
	if !strings.HasPrefix(target, path.Dir(source)+"/") {
		e.result.JoinedDirectories = appendOnce(e.result.JoinedDirectories, path.Dir(source)+" and "+path.Dir(target))
	}
	return -int64(errno)
}
