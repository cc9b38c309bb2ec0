package tracer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Call is a system call that a stopped thread is about to make.
type Call struct {
	Task *Task
	// Event has the number, the raw arguments and the paths.
	event.Event

	registers unix.PtraceRegs
	// onExit may change the registers.
	onExit                 func(*unix.PtraceRegs)
	isShimWait, isComplete bool
}

func listArgumentRegisters(registers *unix.PtraceRegs) [event.MaxArgumentCount]*uint64 {
	return [...]*uint64{&registers.Rdi, &registers.Rsi, &registers.Rdx, &registers.R10, &registers.R8, &registers.R9}
}

func (t *Tracer) enterCall(task *Task) {
	call := &Call{Task: task}
	task.current = nil
	if unix.PtraceGetRegs(task.ID, &call.registers) != nil || task.Process.isLauncher {
		task.resume(0)
		return
	}
	call.Call, call.Kind = event.Call(call.registers.Orig_rax), event.KindEntry
	for index, register := range listArgumentRegisters(&call.registers) {
		call.Arguments[index] = *register
	}
	if emulate := emulatedCalls[call.Call]; emulate != nil {
		emulate(t, call)
	} else if spec, isWait := findWaitSpec(call); isWait {
		t.enterWait(call, spec)
	} else if !call.isOwnedByShim() {
		call.readPaths()
		task.isRestarting = false
		t.handler.OnActivity(task.Process)
		t.applyReceiveTimeout(call)
		task.isHeld = t.handler.OnCall(call)
	}
	if !task.isHeld && !call.isComplete {
		task.resume(0)
	}
}

func (t *Tracer) exitCall(task *Task) {
	var registers unix.PtraceRegs
	call := task.current
	task.current = nil
	if call != nil && call.onExit != nil && unix.PtraceGetRegs(task.ID, &registers) == nil {
		call.onExit(&registers)
		_ = unix.PtraceSetRegs(task.ID, &registers) // see resume
	}
	task.resume(0)
}

// AwaitResult passes the result of a call, or its negated errno, to report.
func (c *Call) AwaitResult(report func(result int64)) {
	earlier := c.onExit
	c.Task.current, c.onExit = c, func(registers *unix.PtraceRegs) {
		if earlier != nil {
			earlier(registers)
		}
		report(int64(registers.Rax))
	}
}

// ReplaceResult gives the thread what replace returns for the result of the call. It precedes AwaitResult.
func (c *Call) ReplaceResult(replace func(result int64) int64) {
	c.Task.current = c
	c.onExit = func(registers *unix.PtraceRegs) { registers.Rax = uint64(replace(int64(registers.Rax))) }
}

// HasOpenFile reports whether isSelected accepts the link of a descriptor or working directory of a traced process.
func (t *Tracer) HasOpenFile(isSelected func(link string) bool) bool {
	for id, task := range t.tasks {
		if id != task.Process.ID {
			continue
		}
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", id)) // the pattern is valid
		for _, path := range append(paths, fmt.Sprintf("/proc/%d/cwd", id)) {
			if link, err := os.Readlink(path); err == nil && isSelected(link) {
				return true
			}
		}
	}
	return false
}

// skipCall returns result without executing the call.
func (c *Call) skipCall(result int64) {
	c.registers.Orig_rax, c.registers.Rax = ^uint64(0), uint64(result)
	_ = unix.PtraceSetRegs(c.Task.ID, &c.registers) // see resume
}

// isOnShimStack reports whether address is a local variable of the shim. Its stack ends at the thread's state, to which gs points.
func (c *Call) isOnShimStack(address uint64) bool {
	const redZoneSize, maxStackSize = 128, 64 << 10
	stack, top := c.registers.Rsp, c.registers.Gs_base
	if top == 0 {
		return false
	}
	if top-stack > maxStackSize { // a signal handler of the shim
		top = stack + pageSize
	}
	return address >= stack-redZoneSize && address < top
}

func (c *Call) isOwnedByShim() bool {
	for index, argumentType := range c.GetSpec().Arguments {
		if event.ArgumentType(argumentType) == event.ArgumentPointer && c.Arguments[index] != 0 {
			return c.isOnShimStack(c.Arguments[index])
		}
	}
	return false
}

func (c *Call) readPaths() {
	for _, buffer := range c.Call.GetSpec().Buffers {
		if buffer.Role == event.RolePath && buffer.Direction == event.DirectionIn {
			c.Buffers = c.Buffers.Append(event.RolePath, c.Task.readString(c.Arguments[buffer.Argument]))
		}
	}
}

// IsHeld is false once the call has been resumed, or its thread killed.
func (c *Call) IsHeld() bool { return c.Task.isHeld }

// GetDescriptor returns argument 0.
func (c *Call) GetDescriptor() int { return int(int32(c.Arguments[0])) }

// FormatDescriptorPath returns the link in /proc for a descriptor of the thread, or for AT_FDCWD.
func (c *Call) FormatDescriptorPath(number int) string {
	if number == unix.AT_FDCWD {
		return fmt.Sprintf("/proc/%d/cwd", c.Task.ID)
	}
	return fmt.Sprintf("/proc/%d/fd/%d", c.Task.ID, number)
}

// ReadDescriptorLink returns the target of that link, such as a path or "socket:[INODE]", or "" if the descriptor is closed.
func (c *Call) ReadDescriptorLink(number int) string {
	target, _ := os.Readlink(c.FormatDescriptorPath(number))
	return target
}

// ReadAddress returns the socket address of a connect, bind or sendto, or the zero Address.
func (c *Call) ReadAddress() descriptor.Address {
	index, hasAddress := map[event.Call]int{unix.SYS_CONNECT: 1, unix.SYS_BIND: 1, unix.SYS_SENDTO: 4}[c.Call]
	if !hasAddress {
		return descriptor.Address{}
	}
	return descriptor.ParseAddress(c.Task.ReadMemory(c.Arguments[index], min(int(uint32(c.Arguments[index+1])), unix.SizeofSockaddrAny)))
}

// IsListen reports whether the call makes a socket accept connections.
func (c *Call) IsListen() bool { return c.Call == unix.SYS_LISTEN }

// IsSend reports whether the call writes a payload to the descriptor in argument 0.
func (c *Call) IsSend() bool { return c.GetSpec().Flags&event.FlagSend != 0 }

// IsReceive reports whether the call reads a payload from the descriptor in argument 0.
func (c *Call) IsReceive() bool {
	return !c.IsSend() && (c.GetFileEffect() == event.FileRead || c.GetEffects().MessageFlags.Mask != 0)
}

// IsSignal reports whether the call signals the process in argument 0, or tests that it exists.
func (c *Call) IsSignal() bool { return slices.Contains(signalCalls, c.Call) }

// FindPolledDescriptor returns the descriptor of a poll that has only one.
func (c *Call) FindPolledDescriptor() (number int, isSingle bool) {
	return int(int32(c.Task.readWord(c.Arguments[0]))), c.GetEffects().Wait == event.WaitPoll && uint32(c.Arguments[1]) == 1
}

// FindUntracedObject names the shared memory, semaphore or message queue that the call opens for writing, or returns "".
func (c *Call) FindUntracedObject() string {
	switch {
	case c.Call == unix.SYS_MMAP && c.Arguments[2]&unix.PROT_WRITE != 0 && c.Arguments[3]&unix.MAP_ANONYMOUS == 0:
		return c.ReadDescriptorLink(int(int32(c.Arguments[4])))
	case slices.Contains(unorderedCalls, c.Call):
		return c.Call.String()
	default:
		return ""
	}
}

// ResolvePath follows the symbolic links of an absolute path in the thread's root directory. It returns "" if there is no such file.
func (c *Call) ResolvePath(path string) string {
	root, err := unix.Open(fmt.Sprintf("/proc/%d/root", c.Task.ID), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(root)
	file, err := unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err != nil {
		return ""
	}
	defer unix.Close(file)
	resolved, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file)) // the descriptor is open
	return resolved
}

// ReadPayload returns the first size bytes of the buffer of a read or write, and nothing for other calls.
func (c *Call) ReadPayload(size int64) []byte {
	if !slices.Contains([]event.Call{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64}, c.Call) {
		return nil
	}
	return c.Task.ReadMemory(c.Arguments[1], int(size))
}
