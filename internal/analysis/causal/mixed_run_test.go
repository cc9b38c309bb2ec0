package causal_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const mixedRoundCount, lateRound = 60, 50

const (
	mixedStore, mixedSQL, mixedHTTP, mixedOpaque, mixedIdle, mixedBlocked = 10, 11, 12, 13, 14, 15
	mixedStream, mixedDatagram, mixedLock                                 = 16, 17, 18
)

// mixedRun has each kind of traffic whose order depends on events that are many periods apart.
type mixedRun struct {
	*eventtest.Log
	store   *modelStore
	scripts []*eventtest.Process
	config  infer.Config
}

func (r *mixedRun) addCommand(process *eventtest.Process, command string) {
	reply, _ := r.store.executeCommand(strings.Fields(command))
	process.SendPayload(mixedStore, encodeCommands(command)).ReceivePayload(mixedStore, reply)
}

func (r *mixedRun) startScript(host string) *eventtest.Process {
	script := r.AddScript(fmt.Sprint("p", len(r.scripts)), host).OpenFile(mixedLock, "/run/lock/mixed", unix.O_RDWR)
	peers := []string{storeAddress, postgresAddress, "10.0.0.100:80", "10.0.0.100:9000", "10.0.0.100:9001", storeAddress}
	for offset, peer := range peers {
		script.ConnectSocket(mixedStore+offset, fmt.Sprint(host, ":", 40000+100*offset+len(r.scripts)), peer)
	}
	r.scripts = append(r.scripts, script)
	return script.SendPayload(mixedIdle, "\x01\x02\x03").ReceivePayload(mixedIdle, "\x04\x05")
}

func (r *mixedRun) addRequests(script *eventtest.Process, value string) {
	r.addCommand(script, "GET shared")
	r.addCommand(script, "SET shared "+value)
	script.SendPayload(mixedSQL, encodePostgresMessage("Q", "UPDATE t SET v = '"+value+"' WHERE id = 1\x00"))
	script.ReceivePayload(mixedSQL, encodePostgresMessage("C", "UPDATE 1\x00")+encodePostgresMessage("Z", "I"))
	script.SendPayload(mixedHTTP, fmt.Sprintf("PUT /ports/1 HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(value), value))
	script.ReceivePayload(mixedHTTP, "HTTP/1.1 204 No Content\r\n\r\n")
	script.SendPayload(mixedOpaque, "\x01\x02"+value).ReceivePayload(mixedOpaque, "\x03\x04")
}

// addLateEvidence contradicts what the earlier periods have assumed.
func (r *mixedRun) addLateEvidence(p, q *eventtest.Process) {
	p.SendPayload(mixedStore, encodeCommands("GET stale")).ReceivePayload(mixedStore, encodeBulk("old"))
	p.SendPayload(mixedStore, encodeCommands("GET shared")).ReceivePayload(mixedStore, encodeBulk("of-an-unrecorded-writer"))
	q.SendPayload(mixedStore, encodeCommands("SCRIPT LOAD "+mixedLuaScript)).ReceivePayload(mixedStore, okReply)
	r.addCommand(q, "RPUSH queue job")
	p.SetThread(1).ExitAccess(len(mixedPopReply), eventtest.NewBuffers(event.RolePayload, mixedPopReply)).SetThread(0)
	child := q.ForkChild()
	r.addCommand(child.LockFile(mixedLock, unix.LOCK_EX), "SET late child")
	q.WaitChild(child.LockFile(mixedLock, unix.LOCK_UN).ExitProcess(0))
	r.config.Edges[0].To = q.FormatLastAccess()
}

const mixedLuaScript, mixedPopReply = "return(redis.call('SET',ARGV[1],1))", "*2\r\n$5\r\nqueue\r\n$3\r\njob\r\n"

func generateMixedRun() (run *mixedRun, endTime int64) {
	run = &mixedRun{Log: eventtest.NewLog(), store: newModelStore()}
	startScript := func(host string) *eventtest.Process {
		return run.startScript(host).SendPayload(mixedSQL, encodePostgresMessage("", "\x00\x03\x00\x00user\x00db\x00\x00")).
			ReceivePayload(mixedSQL, encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
	}
	p, q, lossy := startScript("10.0.0.1"), startScript("10.0.0.2"), startScript("10.0.0.2")
	q.ListenSocket(3, "10.0.0.2:7000").BindDatagramSocket(mixedDatagram, "10.0.0.2:514")
	p.ConnectSocket(mixedStream, "10.0.0.1:50000", "10.0.0.2:7000").BindDatagramSocket(mixedDatagram, "10.0.0.1:514")
	q.AcceptConnection(3, mixedStream, "10.0.0.2:7000", "10.0.0.1:50000")
	run.addCommand(q, "SET stale old")
	run.addCommand(q, "SET stale new")
	p.SendPayload(mixedStream, "read at the end")
	run.config.Edges = []infer.EdgeConfig{{Run: testRun, From: p.FormatLastAccess()}}
	p.SetThread(1).SendPayload(mixedBlocked, encodeCommands("BLPOP queue 0"))
	p.EnterAccess(unix.SYS_READ, nil, mixedBlocked, 1, 100).SetThread(0)
	p.SendPayload(mixedStore, encodeCommands("EVALSHA "+redis.HashScript([]byte(mixedLuaScript))+" 0 k"))
	p.ReceivePayload(mixedStore, okReply)
	for round := range mixedRoundCount {
		for _, script := range run.scripts {
			run.addRequests(script, fmt.Sprint(script.Name, "-", round))
			script.LockFile(mixedLock, unix.LOCK_EX).LockFile(mixedLock, unix.LOCK_UN)
		}
		p.SendDatagram(mixedDatagram, "10.0.0.2:514", fmt.Sprint("line ", round))
		q.ReceiveDatagram(mixedDatagram, "10.0.0.1:514", fmt.Sprint("line ", round))
		switch round {
		case mixedRoundCount / 3:
			lossy.AddGap(event.GapOverflow, 5)
		case mixedRoundCount / 2:
			startScript("10.0.0.1")
		case lateRound:
			run.addLateEvidence(p, q)
		}
	}
	q.ReceivePayload(mixedStream, "read at the end")
	for _, script := range run.scripts {
		endTime = script.ExitProcess(0).Events[len(script.Events)-1].Time + 1
	}
	for now := int64(0); now < endTime; now += 20 * eventtest.TimeStep {
		for _, host := range []string{"10.0.0.1", "10.0.0.2"} {
			run.AddClockSample(host, event.ClockSample{Monotonic: now, Reference: eventtest.ReferenceClock, ErrorBound: 100_000})
		}
	}
	return run, endTime
}

func TestMixedRunIsFollowedToItsEnd(t *testing.T) {
	t.Parallel()
	const step, margin = 200 * time.Millisecond, 100 * time.Millisecond
	run, endTime := generateMixedRun()
	options := causal.Options{Config: run.config, Runs: []string{testRun}}
	options.Periods = causal.PeriodOptions{Step: step, Margin: margin, MinEventCount: 1, MinRunEventCount: 1}
	for _, isFailingOver := range []bool{false, true} {
		follower := periodFollower{t: t, options: options}
		follower.restart()
		for now := 3 * step.Nanoseconds(); now < endTime; now += 2 * step.Nanoseconds() {
			prefix, stableSize := run.CopyPrefix(func(string) int64 { return now }), len(follower.stable)
			_, err := follower.runBuilder(func() error { return follower.builder.Extend(t.Context(), prefix) })
			if err != nil || len(follower.stable) <= stableSize || follower.restartCount > 0 {
				t.Fatalf("at time %d the follower has added no period or has started again; the error is %v", now, err)
			}
			if isFailingOver {
				expectedCount := follower.failoverCount + 1
				if follower.failOver(prefix); follower.failoverCount != expectedCount {
					t.Fatalf("at time %d the follower has no state for a successor", now)
				}
			}
		}
		if !follower.requireBatchResult(run.Log) || follower.restartCount > 0 {
			t.Fatal("the follower has not completed its index")
		}
	}
	divided, undivided := openIndexWithOptions(t, run.Log, options), openIndex(t, run.Log, run.config)
	if actual, expected := listRecordedEdges(t, divided), listRecordedEdges(t, undivided); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the periods have %d recorded edges, which differ from the %d of a single period", len(actual), len(expected))
	}
	actualCounts := countEdgesByChannel(t, divided)
	for channel, expected := range countEdgesByChannel(t, undivided) {
		if actual := actualCounts[channel]; actual < expected-expected/20 {
			t.Errorf("the periods have %d edges through %s, and a single period has %d", actual, channel, expected)
		}
	}
	requireKeyInOneSection(t, divided, "late")
}

func requireKeyInOneSection(t *testing.T, index *causal.Index, key string) {
	isSelected := func(_ uint64, footprint *protocol.Operation) bool {
		return footprint != nil && string(footprint.Key) == key
	}
	var found []causal.Section
	for period := range index.CountPeriods() {
		sections, err := index.FindSections(period, isSelected)
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, sections...)
	}
	if len(found) != 1 {
		t.Errorf("key %q is in the sections %+v, expected one", key, found)
	}
}

// countEdgesByChannel omits the guesses about a relay, which late evidence does not add to earlier periods.
func countEdgesByChannel(t *testing.T, index *causal.Index) map[string]int {
	counts := map[string]int{}
	for _, edge := range listEdges(t, index) {
		if edge.Rule != infer.RuleTwoHops {
			counts[edge.Channel]++
		}
	}
	return counts
}

func TestIdleConnectionOrStaleReadKeepsARunDivided(t *testing.T) {
	const consoleSocket, writeCount, writeInterval = 9, 100, 100 * time.Millisecond
	checkPeriods := func(t *testing.T, hasIdleConnection bool, readValue string) {
		s := newScenario()
		p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.1", storeAddress)
		for index, current := range []client{q, p} {
			current.ConnectSocket(consoleSocket, fmt.Sprint("10.0.0.1:", 5000+index), "10.0.0.7:7000")
			current.SendPayload(consoleSocket, "set mtu 9000\n").ReceivePayload(consoleSocket, "ok\n")
		}
		q.CloseDescriptor(consoleSocket).ExitProcess(0)
		if !hasIdleConnection {
			p.CloseDescriptor(consoleSocket)
		}
		getLastTime := func() int64 { return p.Events[len(p.Events)-1].Time }
		for index := range writeCount {
			sendTime := time.Duration(getLastTime()) + writeInterval
			p.SetTime(sendTime).SendPayload(storeSocket, encodeCommands(fmt.Sprint("SET k v", index))).ReceivePayload(storeSocket, okReply)
		}
		p.SendPayload(storeSocket, encodeCommands("GET k")).ReceivePayload(storeSocket, encodeBulk(readValue)).ExitProcess(0)
		s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: getLastTime()})
		index := openIndexWithOptions(t, s.Log, causal.Options{
			Periods: causal.PeriodOptions{Step: time.Second, Margin: 160 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1},
		})
		if count := len(index.ListPeriods()); count < writeCount/10-1 {
			t.Fatalf("the index has %d periods, expected one for each second", count)
		}
	}
	lastValue := fmt.Sprint("v", writeCount-1)
	t.Run("neither", func(t *testing.T) { checkPeriods(t, false, lastValue) })
	t.Run("idle connection", func(t *testing.T) { checkPeriods(t, true, lastValue) })
	t.Run("stale read", func(t *testing.T) { checkPeriods(t, false, fmt.Sprint("v", writeCount-3)) })
}
