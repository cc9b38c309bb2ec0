package event_test

import (
	"math"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/event"
)

// The shim trusts the table, so a wrong index would read through an integer.
func TestBuffersNameTheirArguments(t *testing.T) {
	for call := range event.CallCount {
		base := call.GetSpec()
		if len(base.Variants) > math.MaxUint8 {
			t.Errorf("%v has %d variants, more than the shim's table can count", call, len(base.Variants))
		}
		specs, selectors := []*event.Spec{base}, map[uint32]bool{}
		for index, variant := range base.Variants {
			if selectors[variant.Selector] || variant.Selector&^base.SelectorMask != 0 || len(variant.Spec.Arguments) <= int(base.SelectorArgument) {
				t.Errorf("variant %#x of %v cannot be selected", variant.Selector, call)
			}
			specs, selectors[variant.Selector] = append(specs, &base.Variants[index].Spec), true
		}
		for _, spec := range specs {
			if len(spec.Buffers) > event.MaxBufferCount {
				t.Errorf("%v has %d buffers", call, len(spec.Buffers))
			}
			for _, buffer := range spec.Buffers {
				if !strings.HasPrefix(spec.Arguments[min(int(buffer.Argument), len(spec.Arguments)):], string(event.ArgumentPointer)) {
					t.Errorf("%v with the arguments %q has a buffer at index %d", call, spec.Arguments, buffer.Argument)
				}
			}
		}
	}
}

// Package unix is generated from the kernel's headers.
func TestOutputSizesAreTheKernels(t *testing.T) {
	for _, testCase := range []struct {
		call     event.Call
		selector uint64
		size     uintptr
	}{
		{unix.SYS_FSTAT, 0, unsafe.Sizeof(unix.Stat_t{})},
		{unix.SYS_STATX, 0, unsafe.Sizeof(unix.Statx_t{})},
		{unix.SYS_STATFS, 0, unsafe.Sizeof(unix.Statfs_t{})},
		{unix.SYS_SYSINFO, 0, unsafe.Sizeof(unix.Sysinfo_t{})},
		{unix.SYS_UNAME, 0, unsafe.Sizeof(unix.Utsname{})},
		{unix.SYS_GETRUSAGE, 0, unsafe.Sizeof(unix.Rusage{})},
		{unix.SYS_TIMES, 0, unsafe.Sizeof(unix.Tms{})},
		{unix.SYS_ADJTIMEX, 0, unsafe.Sizeof(unix.Timex{})},
		{unix.SYS_GETITIMER, 0, unsafe.Sizeof(unix.Itimerval{})},
		{unix.SYS_PRLIMIT64, 0, unsafe.Sizeof(unix.Rlimit{})},
		{unix.SYS_EPOLL_WAIT, 0, unsafe.Sizeof(unix.EpollEvent{})},
		{unix.SYS_RT_SIGTIMEDWAIT, 0, unsafe.Sizeof(unix.Siginfo{})},
		{unix.SYS_FCNTL, unix.F_GETLK, unsafe.Sizeof(unix.Flock_t{})},
		{unix.SYS_IOCTL, unix.TCGETS2, unsafe.Sizeof(unix.Termios{})},
		{unix.SYS_IOCTL, unix.TIOCGWINSZ, unsafe.Sizeof(unix.Winsize{})},
		{unix.SYS_IOCTL, unix.SIOCGIFADDR, unsafe.Sizeof(unix.Ifreq{})},
	} {
		call := event.Event{Call: testCase.call, Arguments: [event.MaxArgumentCount]uint64{1: testCase.selector}}
		buffers := call.GetSpec().Buffers
		if size := uintptr(buffers[len(buffers)-1].Size); size != testCase.size {
			t.Errorf("%v %#x writes %d bytes, expected %d", testCase.call, testCase.selector, size, testCase.size)
		}
	}
	if size := uintptr(event.EthtoolLayouts[unix.ETHTOOL_GDRVINFO].HeaderSize); size != unsafe.Sizeof(unix.EthtoolDrvinfo{}) {
		t.Errorf("ETHTOOL_GDRVINFO writes %d bytes, expected %d", size, unsafe.Sizeof(unix.EthtoolDrvinfo{}))
	}
}
