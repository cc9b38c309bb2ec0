package causes

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/summarize"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/activity"
)

const database, device = "10.0.0.9:6379", "10.1.0.1:4000"

// fleet is scripts that each have a run of their own.
type fleet struct {
	*eventtest.Log
	now        time.Duration
	references summarize.References
	options    Options
}

// script is a process with one connection, whose descriptor is 3.
type script struct {
	*eventtest.Process
	fleet *fleet
}

func (f *fleet) startOnHost(name, host string) script {
	started := script{f.AddScript(name, host), f}
	started.Script.Run, started.Script.StartTime = name, eventtest.StartTime.Add(f.now)
	started.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stderr, Mode: unix.S_IFREG,
		Path: "/var/log/cron/all"}}
	for index := range started.Events {
		started.Events[index].Time = int64(f.now) + 1
	}
	return started.advanceClock(0)
}

func (f *fleet) startClient(name, peer string) script {
	started := f.startOnHost(name, "10.0.0.1")
	started.ConnectSocket(3, fmt.Sprint("10.0.0.1:", 30000+started.Index), peer)
	return started
}

// advanceClock leaves room for the events of one step.
func (s script) advanceClock(duration time.Duration) script {
	s.fleet.now += duration + 50*time.Millisecond
	s.SetTime(s.fleet.now)
	return s
}

func (s script) exchange(request, reply string) script {
	s.advanceClock(0).SendPayload(3, request).ReceivePayload(3, reply)
	return s
}

func (s script) runCommand(command, reply string) script {
	request := fmt.Sprintf("*%d\r\n", len(strings.Fields(command)))
	for word := range strings.FieldsSeq(command) {
		request += formatBulk(word)
	}
	return s.exchange(request, reply)
}

func formatBulk(text string) string              { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }
func (s script) getKey(key, value string) script { return s.runCommand("GET "+key, formatBulk(value)) }
func (s script) setKey(key, value string) script {
	return s.runCommand("SET "+key+" "+value, "+OK\r\n")
}
func (s script) exitWithSuccess() { s.advanceClock(0).ExitProcess(0); s.advanceClock(0) }
func (s script) exitWithMessage(message string) {
	s.advanceClock(0).WritePayload(2, message+"\n").ExitProcess(1)
}
func (s script) openPath(path string, flags int) script {
	s.advanceClock(0).OpenFile(4, path, flags).CloseDescriptor(4)
	return s
}

func (f *fleet) addBystanders(count int) {
	for range count {
		f.startClient("bystander", database).setKey(fmt.Sprint("heartbeat:", f.now), "1").exitWithSuccess()
	}
}

// selectNames returns the names of the causal set of the script "subject", and its omissions.
func (f *fleet) selectNames(t *testing.T) (names []string, _ activity.Omissions) {
	t.Helper()
	index, summarizer := activity.NewMemoryIndex(), summarize.New(f.Log, nil)
	var subject *activity.Summary
	for _, rootIndex := range summarizer.ListScripts() {
		summary, err := summarizer.SummarizeScript(t.Context(), rootIndex, summarize.Options{References: f.references})
		if err != nil {
			t.Fatal(err)
		}
		if summary.Name == "outdated" {
			summarize.AddCoarseTail(summary)
		}
		if index.ReplaceSummary(nil, summary); summary.Name == "subject" {
			subject = summary
		}
	}
	selection, err := Select(t.Context(), index, subject, f.options)
	if err != nil {
		t.Fatal(err)
	}
	for _, member := range selection.Members {
		names = append(names, member.Name)
	}
	return names, selection.Omissions
}

// addLostUpdate returns the list after the element of the script "lost"+suffix has been overwritten.
func (f *fleet) addLostUpdate(list string, lostElement int, suffix string) string {
	lost, overwriter := f.startClient("lost"+suffix, database).getKey("vlans", list), f.startClient("overwriter"+suffix,
		database).getKey("vlans", list)
	lost.setKey("vlans", fmt.Sprint(list, ",", lostElement)).exitWithSuccess()
	list = fmt.Sprint(list, ",", lostElement+1)
	overwriter.setKey("vlans", list).exitWithSuccess()
	return list
}

var selectionCases = map[string]struct {
	addScripts func(*fleet)
	expected   []string
}{
	"overwritten key on a busy peer": {func(f *fleet) {
		subject := f.startClient("subject", database).setKey("link7", "drained")
		f.addBystanders(100)
		f.startClient("writer", database).setKey("link7", "active").exitWithSuccess()
		f.addBystanders(100)
		subject.getKey("link7", "active").exitWithMessage("not drained")
	}, []string{"writer"}},
	"lost update that the message names, among many": {func(f *fleet) {
		list := f.addLostUpdate("1", 3133, "")
		for index := range 600 {
			list = f.addLostUpdate(list, 5000+2*index, "-later")
		}
		f.now += 50 * time.Hour
		f.startClient("subject", database).getKey("vlans", list).exitWithMessage("VLAN 3133 is missing.")
	}, []string{"lost", "overwriter"}},
	"lost update that no message names": {func(f *fleet) {
		list := f.addLostUpdate("1", 3133, "")
		for index := range 200 {
			f.startClient("later", database).getKey("vlans", list).setKey("vlans",
				fmt.Sprint(list, ",", index)).exitWithSuccess()
		}
		f.startClient("subject", database).getKey("vlans", list).exitWithMessage("audit failed")
	}, []string{"lost", "overwriter"}},
	"lost update over more than one time slice": {func(f *fleet) {
		overwriter := f.startClient("overwriter", database).getKey("count", "1")
		f.startClient("lost", database).getKey("count", "1").setKey("count", "2").exitWithSuccess()
		overwriter.advanceClock(10*time.Minute).setKey("count", "2").exitWithSuccess()
		for range 20 {
			f.startClient("later", database).setKey("count", "2").exitWithSuccess()
		}
		f.startClient("subject", database).getKey("count", "2").exitWithMessage("too few")
	}, []string{"lost", "overwriter"}},
	"value that was copied through another key": {func(f *fleet) {
		list := f.addLostUpdate("1", 3133, "")
		f.addBystanders(5)
		f.startClient("copier", database).getKey("vlans", list).setKey("cache", list).exitWithSuccess()
		f.startClient("subject", database).getKey("cache", list).exitWithMessage("a VLAN is missing")
	}, []string{"copier", "overwriter", "lost"}},
	"first of many keys that an audit reads": {func(f *fleet) {
		for index := range 700 {
			f.startClient(fmt.Sprint("writer", index), database).setKey(fmt.Sprint("port:p", index), "up").exitWithSuccess()
		}
		subject := f.startClient("subject", database)
		for index := range 700 {
			subject.getKey(fmt.Sprint("port:p", index), "up")
		}
		subject.exitWithMessage("p3 should be down")
	}, []string{"writer3"}},
	"element of a long queue": {func(f *fleet) {
		for index := range 100 {
			f.startClient(fmt.Sprint("producer", index), database).runCommand(fmt.Sprint("RPUSH jobs CHG-", index),
				":1\r\n").exitWithSuccess()
		}
		f.startClient("subject", database).runCommand("LPOP jobs", formatBulk("CHG-0")).exitWithMessage("malformed job")
	}, []string{"producer0"}},
	"deleted collection": {func(f *fleet) {
		f.startClient("remover", database).runCommand("DEL inventory", ":1\r\n").exitWithSuccess()
		for range 20 {
			f.startClient("bystander", database).runCommand("HSET inventory state up", ":1\r\n").exitWithSuccess()
		}
		f.startClient("subject", database).runCommand("HGET inventory uplink", "$-1\r\n").exitWithMessage("no value")
	}, []string{"remover"}},
	"flushed database": {func(f *fleet) {
		f.startClient("flusher", database).runCommand("FLUSHALL", "+OK\r\n").exitWithSuccess()
		f.addBystanders(20)
		f.startClient("subject", database).runCommand("GET uplink", "$-1\r\n").exitWithMessage("no value")
	}, []string{"flusher"}},
	"other address of the server": {func(f *fleet) {
		f.startClient("writer", "10.0.0.10:6379").setKey("mtu", "9000").exitWithSuccess()
		f.startClient("subject", database).getKey("mtu", "9000").exitWithMessage("too large")
	}, []string{"writer"}},
	"script that is still running": {func(f *fleet) {
		daemon := f.startClient("daemon", database).advanceClock(30*time.Hour).setKey("mode", "standby")
		daemon.AddGap(event.GapStillRunning, event.UnknownCount)
		f.now += time.Hour
		f.startClient("subject", database).getKey("mode", "standby").exitWithMessage("not active")
	}, []string{"daemon"}},
	"running script whose summary is outdated": {func(f *fleet) {
		f.startClient("outdated", database).getKey("other", "1").AddGap(event.GapStillRunning, event.UnknownCount)
		f.startClient("subject", database).advanceClock(time.Minute).getKey("mode", "standby").exitWithMessage("not active")
	}, []string{"outdated"}},
	"timeout behind a slow request": {func(f *fleet) {
		blocker, subject := f.startClient("blocker", database), f.startClient("subject", database)
		blocker.advanceClock(0).SendPayload(3, "*1\r\n$4\r\nSAVE\r\n")
		subject.advanceClock(0).SendPayload(3, "*1\r\n$4\r\nPING\r\n")
		for range 300 {
			f.startClient("other", database).getKey("status", "up").exitWithSuccess()
		}
		subject.exitWithMessage("timeout")
		blocker.advanceClock(time.Minute).ReceivePayload(3, "+OK\r\n")
		blocker.exitWithSuccess()
	}, []string{"blocker"}},
	"timeout behind an idle session": {func(f *fleet) {
		f.startClient("holder", device).exchange("\x01lock\n", "\x01ok\n").AddGap(event.GapStillRunning, event.UnknownCount)
		f.now += 48 * time.Hour
		subject := f.startClient("subject", device)
		subject.advanceClock(0).SendPayload(3, "\x01lock\n")
		subject.advanceClock(5 * time.Second).exitWithMessage("timeout")
	}, []string{"holder"}},
	"undecoded write long ago": {func(f *fleet) {
		f.startClient("writer", device).exchange("\x02label uplink-to-core\n", "\x02ok\n").exitWithSuccess()
		for range 500 {
			f.startClient("poller", device).exchange("\x03counters\n", "\x03ok\n").exitWithSuccess()
		}
		f.startClient("subject", device).exchange("\x04label\n", "\x04uplink-to-core\n").exitWithMessage("wrong description")
	}, []string{"writer"}},
	"file on the same host and on a network file system": {func(f *fleet) {
		f.startOnHost("local", "10.0.0.1").openPath("/var/lib/site/vlans", unix.O_WRONLY|unix.O_TRUNC).exitWithSuccess()
		f.startOnHost("remote", "10.0.0.2").openPath("/export/plans/next", unix.O_WRONLY|unix.O_TRUNC).exitWithSuccess()
		f.startOnHost("bystander", "10.0.0.1").openPath("/var/lib/site/other", unix.O_WRONLY|unix.O_TRUNC).exitWithSuccess()
		f.startOnHost("subject", "10.0.0.1").openPath("/var/lib/site/vlans", 0).openPath("/mnt/plans/next",
			0).exitWithMessage("mismatch")
	}, []string{"local", "remote"}},
	"job that a runner started over SSH": {func(f *fleet) {
		f.startClient("writer", database).setKey("mtu", "9000").exitWithSuccess()
		runner := f.startOnHost("subject", "10.0.0.2")
		for index := range 200 {
			runner.advanceClock(0).ConnectSocket(5, fmt.Sprint("10.0.0.2:", 40000+index), "10.0.0.1:22").SendPayload(5,
				"SSH-2.0-test\r\n")
			job := f.startClient(fmt.Sprint("job", index), database)
			exec := &job.Events[slices.IndexFunc(job.Events, func(e event.Event) bool { return e.Kind == event.KindEntry })]
			exec.Buffers = exec.Buffers.Append(event.RoleEnvironment,
				fmt.Appendf(nil, "SSH_CONNECTION=10.0.0.2 %d 10.0.0.1 22", 40000+index))
			if index == 0 {
				job.getKey("mtu", "9000").exitWithMessage("too large")
			} else {
				job.exitWithSuccess()
			}
			runner.advanceClock(0).CloseDescriptor(5)
		}
		runner.exitWithMessage("one host has failed")
	}, []string{"job0", "writer"}},
	"writer whose host has a wrong clock": {func(f *fleet) {
		writer := f.startOnHost("writer", "10.0.0.2")
		writer.ConnectSocket(3, "10.0.0.2:40000", database)
		writer.Script.StartTime = writer.Script.StartTime.Add(time.Hour)
		f.AddClockSample("10.0.0.2", event.ClockSample{Realtime: eventtest.StartTime.Add(time.Hour).UnixNano(),
			Reference: "store"})
		f.references = summarize.References{"store": eventtest.StartTime.UnixNano()}
		writer.setKey("mtu", "9000").exitWithSuccess()
		f.startClient("subject", database).getKey("mtu", "9000").exitWithMessage("too large")
	}, []string{"writer"}},
	"writer of more keys than a summary has": {func(f *fleet) {
		writer := f.startClient("writer", database)
		for index := range 5 * activity.MaxUseCount {
			writer.setKey(fmt.Sprint("port", index), "down")
		}
		writer.exitWithSuccess()
		f.startClient("subject", database).getKey("port0", "down").exitWithMessage("not up")
	}, []string{"writer"}},
}

func TestCausalSetHasTheOtherSideAndNoBystander(t *testing.T) {
	for name, testCase := range selectionCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fleet{Log: eventtest.NewLog(), now: time.Second}
			testCase.addScripts(f)
			names, _ := f.selectNames(t)
			isMissing := func(name string) bool { return !slices.Contains(names, name) }
			if slices.ContainsFunc(testCase.expected, isMissing) || slices.Contains(names, "bystander") ||
				len(names) > MaxMemberCount {
				t.Errorf("the causal set is %q, expected one with %q and without a bystander", names, testCase.expected)
			}
		})
	}
}

func TestSelectionIsCompleteOnlyIfItHasEveryConcurrentUser(t *testing.T) {
	for userCount, expected := range map[int]activity.Omissions{2: nil, 2 * MaxMemberCount: {activity.OmissionLimit}} {
		f := &fleet{Log: eventtest.NewLog(), now: time.Second}
		subject := f.startClient("subject", database).setKey("mode", "a")
		for range userCount {
			f.startClient("writer", database).setKey("mode", "b").exitWithSuccess()
		}
		subject.getKey("mode", "b").exitWithMessage("changed")
		if _, omissions := f.selectNames(t); !slices.Equal(omissions, expected) {
			t.Errorf("the omissions with %d writers are %q, expected %q", userCount, omissions, expected)
		}
	}
}

func TestAllPeersSelectsTheLastUsersOfEachPeerWithDependentKeys(t *testing.T) {
	const firstAPI, secondAPI, reply = "10.0.0.7:80", "10.0.0.8:80", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n1"
	f := &fleet{Log: eventtest.NewLog(), now: time.Second}
	for _, peer := range []string{firstAPI, secondAPI} {
		f.startClient(peer, peer).exchange("PUT /members/7 HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n1",
			reply).exitWithSuccess()
	}
	f.addBystanders(3)
	f.now += time.Hour
	subject := f.startClient("subject", database).getKey("mode", "a")
	for _, peer := range []string{firstAPI, secondAPI} {
		subject.CloseDescriptor(3).ConnectSocket(3, "10.0.0.1:20000", peer)
		subject.exchange("GET /totals/1 HTTP/1.1\r\nHost: a\r\n\r\n", reply)
	}
	subject.exitWithMessage("wrong total")
	for peer, expected := range map[string][]string{"": nil, firstAPI: {firstAPI}, AllPeers: {secondAPI, firstAPI}} {
		f.options.SuspectPeer = peer
		if names, _ := f.selectNames(t); !slices.Equal(names, expected) {
			t.Errorf("the causal set with SuspectPeer %q is %q, expected %q", peer, names, expected)
		}
	}
}

func TestReducedSearchOfAnEarlierPeerIsAnOmission(t *testing.T) {
	const suspect, reply = "10.0.0.7:80", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n1"
	for laterUseCount, isLimited := range map[int]bool{0: false, recentUseCount: true, maxPeerUseCount: true} {
		f := &fleet{Log: eventtest.NewLog(), now: time.Second, options: Options{SuspectPeer: suspect}}
		for index := range earlierUserCount + 1 {
			user := f.startClient(fmt.Sprint("user", index), suspect)
			user.exchange("PUT /members/7 HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n1", reply).exitWithSuccess()
		}
		f.now += time.Hour
		subject := f.startClient("subject", suspect).exchange("GET /totals/1 HTTP/1.1\r\nHost: a\r\n\r\n", reply)
		for index := range laterUseCount {
			subject.CloseDescriptor(3).ConnectSocket(3, "10.0.0.1:20000", fmt.Sprintf("10.0.9.%d:80", index+1))
			subject.exchange("GET /totals/1 HTTP/1.1\r\nHost: a\r\n\r\n", reply)
		}
		subject.exitWithMessage("wrong total")
		if _, omissions := f.selectNames(t); slices.Contains(omissions, activity.OmissionLimit) != isLimited {
			t.Errorf("after %d later uses the omissions are %q, expected a limit: %v", laterUseCount, omissions, isLimited)
		}
	}
}
