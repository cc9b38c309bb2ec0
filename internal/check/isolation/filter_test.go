package isolation

import (
	"encoding/binary"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestFilterRefusesWhatNamespacesDoNotConfine(t *testing.T) {
	machine, err := bpf.NewVM(listFilterInstructions())
	if err != nil {
		t.Fatal(err)
	}
	const native, errno, x32 = unix.AUDIT_ARCH_X86_64, unix.SECCOMP_RET_ERRNO, 0x40000000
	for _, test := range []struct{ number, architecture, argument, expected uint32 }{
		{unix.SYS_SOCKET, native, unix.AF_INET, unix.SECCOMP_RET_ALLOW},
		{unix.SYS_READ, native, unix.AF_VSOCK, unix.SECCOMP_RET_ALLOW},
		{unix.SYS_SOCKET, native, unix.AF_VSOCK, errno | uint32(unix.EAFNOSUPPORT)},
		{unix.SYS_IO_URING_SETUP, native, 0, errno | uint32(unix.ENOSYS)},
		{x32 | unix.SYS_SOCKET, native, unix.AF_VSOCK, errno | uint32(unix.ENOSYS)},
		{unix.SYS_READ, unix.AUDIT_ARCH_I386, 0, unix.SECCOMP_RET_KILL_PROCESS},
	} {
		// The machine loads words in network byte order.
		data, _ := binary.Append(nil, binary.BigEndian, [5]uint32{test.number, test.architecture, 0, 0, test.argument})
		if action, err := machine.Run(data); err != nil || uint32(action) != test.expected {
			t.Errorf("%+v gives %#x and the error %v", test, action, err)
		}
	}
}
