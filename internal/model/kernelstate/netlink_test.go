package kernelstate_test

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/kernelstate"
)

func TestDumpOfTheKernelShowsItsTable(t *testing.T) {
	dump, err := syscall.NetlinkRIB(unix.RTM_GETLINK, unix.AF_UNSPEC)
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{len(dump), unix.NLMSG_HDRLEN + 1} {
		if shown, errno := kernelstate.ClassifyReplies(unix.NETLINK_ROUTE, dump[:size]); shown != event.TableLinks || errno != 0 {
			t.Errorf("%d bytes show the tables %#x with errno %v, expected only the links", size, shown, errno)
		}
	}
}

func FuzzNetlink(f *testing.F) {
	f.Add(unix.NETLINK_ROUTE, []byte("\x10\x00\x00\x00\x18\x00\x05\x06\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add(unix.NETLINK_AUDIT, []byte("\xff\xff\xff\xff\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xef\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, protocol int, datagram []byte) {
		use, _ := kernelstate.ClassifyRequests(protocol, datagram)
		shown, _ := kernelstate.ClassifyReplies(protocol, datagram)
		if (use.Read|use.Written)&^shown != 0 || shown != 0 && !kernelstate.HasTables(protocol) {
			t.Errorf("protocol %d: the datagram %q uses %+v as a request, and shows %#x as a reply", protocol, datagram, use, shown)
		}
	})
}
