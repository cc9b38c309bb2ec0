package causal_test

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestSynchronizationWithoutEdges(t *testing.T) {
	for name, synchronize := range map[string]func(first, second *eventtest.Process){
		"full-datagram-socket-unordered": func(first, second *eventtest.Process) {
			first.BindDatagramSocket(3, "@log")
			second.ConnectDatagramSocket(3, "@client", "@log").SendPayload(3, "next").SetErrno(unix.EAGAIN)
			first.ReceivePayload(3, "queued")
			second.SendPayload(3, "next")
		},
		"inotify-alias-unordered": func(first, second *eventtest.Process) {
			second.EnterAccess(unix.SYS_INOTIFY_INIT, nil).ExitAccess(3, nil).AddInput(unix.SYS_INOTIFY_ADD_WATCH, 1, eventtest.NewBuffers(event.RolePath, "/var/run"), 3)
			first.OpenFile(3, "/run/flag", unix.O_WRONLY).CloseDescriptor(3)
			second.ReadPayload(3, string(encodeFields(unix.InotifyEvent{Wd: 1, Mask: unix.IN_CLOSE_WRITE, Len: 4}))+"flag")
		},
		"stat-through-other-link-unordered": func(first, second *eventtest.Process) {
			status := unix.Stat_t{Ino: 7, Mode: unix.S_IFREG}
			openInode(first, "/run/flag", "/run/flag", unix.O_CREAT|unix.O_WRONLY, status)
			second.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/var/run/flag").Append(event.RoleStruct, encodeFields(status))).PollDescriptor(0, unix.POLLIN, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, second := newScriptPair()
			var err error
			if synchronize(first, second); len(listEdges(t, openIndex(t, s.Log, infer.Config{}))) == 0 {
				err = errors.New("no edge")
			}
			knownissue.ExpectFailure(t, name, "no edge", err)
		})
	}
}
