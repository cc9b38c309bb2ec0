package causal_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestRecurringStateFollowsItsLastCause(t *testing.T) {
	s, holder, poller := newScriptPair()
	const creationFlags = unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC
	holder.OpenFile(3, "/run/lock", creationFlags).CloseDescriptor(3)
	checkPath(poller.SetTime(time.Second).PollDescriptor(0, unix.POLLIN, 0), "/run/lock", 0)
	changePath(holder.SetTime(2*time.Second), unix.SYS_UNLINK, "/run/lock")
	checkPath(poller, "/run/lock", unix.ENOENT)
	s.nameAccess("cause", holder.SetTime(4*time.Second).OpenFile(3, "/run/lock", creationFlags))
	s.requireReplayOrder(t, checkPath(poller, "/run/lock", 0))
}

func TestRecurringAbsenceFollowsTheRemoval(t *testing.T) {
	s, holder, poller := newScriptPair()
	checkPath(poller.PollDescriptor(0, unix.POLLIN, 0), "/run/lock", unix.ENOENT)
	holder.SetTime(time.Second).OpenFile(3, "/run/lock", unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC).CloseDescriptor(3)
	checkPath(poller, "/run/lock", 0)
	s.nameAccess("cause", changePath(holder.SetTime(30*time.Second), unix.SYS_UNLINK, "/run/lock"))
	s.requireReplayOrder(t, checkPath(poller, "/run/lock", unix.ENOENT))
}

func TestDirectoryTimeFollowsTheChangeOfAnEntry(t *testing.T) {
	s, producer, poller := newScriptPair()
	checkTime := func(seconds int64) *eventtest.Process {
		status := encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFDIR, Mtim: unix.Timespec{Sec: seconds}})
		return poller.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/spool").Append(event.RoleStruct, status))
	}
	checkTime(1).PollDescriptor(0, unix.POLLIN, 0)
	s.nameAccess("cause", changePath(producer, unix.SYS_MKDIR, "/spool/job"))
	s.requireReplayOrder(t, checkTime(2))
}

func TestMissingProcessEntryFollowsTheExit(t *testing.T) {
	for _, format := range []string{"%d", "/proc/%d/io", "/proc/%d/ns/net"} {
		s, ended, poller := newScriptPair()
		changePath(poller, unix.SYS_CHDIR, "/proc")
		s.nameAccess("cause", ended.ExitProcess(0))
		s.requireReplayOrder(t, checkPath(poller, fmt.Sprintf(format, ended.PID), unix.ENOENT))
	}
}

func TestDatagramReachesAHostThatRebootsLater(t *testing.T) {
	s := newScenario()
	receiver, sender := s.AddScript("receiver", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000"), s.AddScript("sender", "10.0.0.2").BindDatagramSocket(3, "0.0.0.0:6000")
	s.nameAccess("send", sender.SendDatagram(3, "10.0.0.1:5000", "ok"))
	s.nameAccess("read", receiver.ReceivePayload(3, "ok"))
	rebooted := s.AddScript("rebooted", "10.0.0.3").Script
	rebooted.Host, rebooted.HostAddresses, rebooted.StartTime = receiver.Script.Host, receiver.Script.HostAddresses, receiver.Script.StartTime.Add(time.Hour)
	s.requireEdges(t, "send -> read send_receive recorded")
}

// The wall clock of the host is an hour ahead, so the sender's puts every send before the start of both boots.
func TestDatagramsOfBothBootsOfAHostAreRecorded(t *testing.T) {
	s := newScenario()
	peer := s.AddScript("peer", "10.0.0.2").BindDatagramSocket(3, "0.0.0.0:6000")
	for _, boot := range []string{"first", "second"} {
		script := s.AddScript(boot, "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000")
		script.Script.BootID, script.Script.StartTime = boot, script.Script.StartTime.Add(time.Hour)
		script.Script.HostAddresses = []string{"10.0.0.1", fmt.Sprint("fe80::", len(boot))}
		s.SetClockOffset(boot, 0, 0)
		s.nameAccess("to-"+boot, peer.SendDatagram(3, "10.0.0.1:5000", "to "+boot))
		s.nameAccess(boot, script.ReceiveDatagram(3, "10.0.0.2:6000", "to "+boot))
		s.nameAccess("from-"+boot, script.SendDatagram(3, "10.0.0.2:6000", "from "+boot))
		s.nameAccess("peer", peer.ReceiveDatagram(3, "10.0.0.1:5000", "from "+boot))
	}
	s.requireEdges(t, "from-first -> peer send_receive recorded", "from-second -> peer send_receive recorded",
		"to-first -> first send_receive recorded", "to-second -> second send_receive recorded")
}

func TestPublishFollowsTheCloseOfASubscriber(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("subscribe", 0, 5, "SUBSCRIBE news", "*3\r\n"+encodeBulk("subscribe")+encodeBulk("news")+":1\r\n")
	s.nameAccess("cause", p.CloseDescriptor(3))
	q.addCommand("effect", 100, 105, "PUBLISH news x", ":0\r\n")
	s.requireReplayOrder(t, q.Process)
}
