package causal_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// This file generates the runs of division_test.go, by a simulation of discrete events in true time.

const (
	dividedRunDuration = 4 * time.Second
	// maxRequestDelay is several periods of dividedPeriods.
	maxRequestDelay = 1500 * time.Millisecond
)

// dividedWorkload selects the scripts of a dividedRun.
type dividedWorkload struct {
	// commands are drawn uniformly by each client. KEY, VALUE and ELEMENT are replaced. Values are unique, and elements
	// recur. ROUND is a key that changes every 10 ms, and PAST the one of a second ago.
	commands []string
	// isSQL encodes the commands for PostgreSQL. isCoupled makes the keys of Redis need one search.
	isSQL, isCoupled bool
	// One request in delayDivisor takes up to maxRequestDelay, before or after its effect. 0 means none.
	delayDivisor int
	// hasThreads makes the last two clients threads of the first two scripts.
	hasThreads bool
	// hasPair adds two recorded scripts that connect and send to each other.
	hasPair bool
	// staleTime, unless it is 0, is when the server answers one read with the first value of its key.
	staleTime time.Duration
	// hasRelay adds a script that pushes recurring elements, and one on another host that waits for each. Only one
	// client then draws commands.
	hasRelay bool
	// idleCount, unless it is 0, makes the two also pass elements back, through a list of that length.
	idleCount int
	// clockError bounds the error of the measured offset of each host.
	clockError time.Duration
}

type scheduledAction struct {
	time time.Duration
	run  func()
}

// storeClient is a thread with its connection.
type storeClient struct {
	script    *eventtest.Process
	thread    uint32
	socket    int
	commands  []string
	thinkTime time.Duration
	// isCyclic makes it send the commands in turn.
	isCyclic bool
}

// dividedRun has scripts on three hosts.
type dividedRun struct {
	*eventtest.Log
	dividedWorkload
	random *rand.Rand
	now    time.Duration
	// actions are sorted by time.
	actions []scheduledAction
	store   *modelStore
	// blockedPops has the continuation of each BLPOP that waits, by key.
	blockedPops map[string][]func()
	valueCount  int
	// firstValues has the first value that each key was set to.
	firstValues map[string]string
	scripts     []*eventtest.Process
}

func generateDividedRun(random *rand.Rand, load dividedWorkload) *dividedRun {
	clientCount := 5
	if load.hasRelay {
		clientCount = 1
	}
	r := &dividedRun{Log: eventtest.NewLog(), dividedWorkload: load, random: random, store: newModelStore(),
		blockedPops: map[string][]func(){}, firstValues: map[string]string{}}
	if load.idleCount > 0 {
		r.startClient(storeClient{commands: []string{"RPUSH jobs ELEMENT", "LPOP idle"}, isCyclic: true,
			thinkTime: time.Millisecond})
		r.startClient(storeClient{commands: []string{"BLPOP jobs 2", "RPUSH idle ELEMENT"}, isCyclic: true})
	} else if load.hasRelay {
		r.startClient(storeClient{commands: []string{"RPUSH jobs ELEMENT"}, thinkTime: time.Millisecond})
		r.startClient(storeClient{commands: []string{"BLPOP jobs 2"}})
	}
	for index := 0; len(load.commands) > 0 && index < clientCount; index++ {
		client := storeClient{commands: load.commands, thinkTime: 8 * time.Millisecond}
		if load.hasThreads && index >= clientCount-2 {
			client.script, client.thread = r.scripts[index%2], 1
		}
		r.startClient(client)
	}
	if load.hasPair {
		r.startPair()
	}
	for len(r.actions) > 0 {
		next := r.actions[0]
		r.now, r.actions = next.time, r.actions[1:]
		next.run()
	}
	r.now += time.Millisecond
	for _, script := range r.scripts {
		r.addEvents(script, func(p *eventtest.Process) { p.SetThread(0).ExitProcess(0) })
	}
	r.measureClocks()
	return r
}

// scheduleAfter runs action after a delay with an exponential distribution of that mean.
func (r *dividedRun) scheduleAfter(mean time.Duration, action func()) {
	r.scheduleAt(r.now+20*time.Microsecond+time.Duration(r.random.ExpFloat64()*float64(mean)), action)
}

func (r *dividedRun) scheduleAt(due time.Duration, action func()) {
	index := sort.Search(len(r.actions), func(index int) bool { return r.actions[index].time > due })
	r.actions = slices.Insert(r.actions, index, scheduledAction{due, action})
}

// addEvents gives the events that add appends to script the current time.
func (r *dividedRun) addEvents(script *eventtest.Process, add func(*eventtest.Process)) {
	count := len(script.Events)
	add(script)
	for index := range script.Events[count:] {
		script.Events[count+index].Time = int64(time.Second+r.now) + int64(index) + getHostSkew(script.Script.BootID)
	}
}

func (r *dividedRun) addScript() (script *eventtest.Process, host string) {
	host = fmt.Sprint("10.0.0.", 1+len(r.scripts)%3)
	script = r.AddScript(fmt.Sprint("p", len(r.scripts)), host)
	for index := range script.Events {
		script.Events[index].Time = int64(time.Second) - int64(len(script.Events)-index) + getHostSkew(host)
	}
	r.scripts = append(r.scripts, script)
	return script, host
}

// measureClocks gives each host an offset with a constant error, as an asymmetric link to the stores does.
func (r *dividedRun) measureClocks() {
	for index, share := range r.random.Perm(3) {
		host := fmt.Sprint("10.0.0.", 1+index)
		skew, offsetError := getHostSkew(host), r.clockError*time.Duration(share-1)*9/10
		r.SetClockOffset(host, offsetError-time.Duration(skew), r.clockError)
		for now := time.Duration(0); now < r.now+2*time.Second; now += 50 * time.Millisecond {
			r.AddClockSample(host, event.ClockSample{Monotonic: int64(now) + skew, Reference: eventtest.ReferenceClock,
				Offset: int64(offsetError) - skew, ErrorBound: int64(r.clockError)})
		}
	}
}

func (r *dividedRun) startClient(c storeClient) {
	if c.socket = 3 + int(c.thread); c.script == nil {
		c.script, _ = r.addScript()
	}
	address, prologue := storeAddress, [2]string{encodeCommands("SET other 1"), okReply}
	if r.isCoupled {
		prologue[0] = encodeCommands("FLUSHALL")
	} else if r.isSQL {
		address, prologue = postgresAddress, [2]string{encodePostgresMessage("", "\x00\x03\x00\x00user\x00db\x00\x00"),
			encodePostgresMessage("R", "\x00\x00\x00\x00") + encodePostgresMessage("Z", "I")}
	}
	if r.idleCount > 0 && c.script.Index == 0 {
		for index := range r.idleCount {
			r.store.lists["idle"] = append(r.store.lists["idle"], fmt.Sprint("element", index%61))
		}
		prologue = [2]string{encodeCommands("RPUSH idle " + strings.Join(r.store.lists["idle"], " ")),
			fmt.Sprintf(":%d\r\n", r.idleCount)}
	}
	r.now += time.Millisecond
	r.addEvents(c.script, func(p *eventtest.Process) {
		p.ConnectSocket(c.socket, fmt.Sprint(p.Script.Host, ":", 40000+100*c.socket+p.Index), address).
			SendPayload(c.socket, prologue[0]).ReceivePayload(c.socket, prologue[1])
	})
	r.scheduleAt(200*time.Millisecond, func() {
		r.scheduleAfter(time.Millisecond, func() { r.sendRequest(c) })
	})
}

func (r *dividedRun) sendRequest(c storeClient) {
	const latency = 500 * time.Microsecond
	if r.now > dividedRunDuration {
		return
	}
	r.valueCount++
	command := c.commands[r.random.IntN(len(c.commands))]
	if c.isCyclic {
		command, c.commands = c.commands[0], append(slices.Clone(c.commands[1:]), c.commands[0])
	}
	words := strings.Fields(strings.NewReplacer("KEY", fmt.Sprint(r.random.IntN(2)), "VALUE", fmt.Sprint(1e6+r.valueCount),
		"ROUND", fmt.Sprint(100+int(r.now/(10*time.Millisecond))), "PAST", fmt.Sprint(int(r.now/(10*time.Millisecond))),
		"ELEMENT", fmt.Sprint("element", r.valueCount%61)).Replace(command))
	var delays [2]time.Duration
	if r.delayDivisor > 0 && r.random.IntN(r.delayDivisor) == 0 {
		delays[r.random.IntN(2)] = time.Duration(r.random.Int64N(int64(maxRequestDelay)))
	}
	r.addEvents(c.script, func(p *eventtest.Process) {
		p.SetThread(c.thread).SendPayload(c.socket, r.encodeRequest(words)).EnterAccess(unix.SYS_READ, nil, c.socket, 1, 1000)
	})
	receiveReply := func(reply string) {
		r.scheduleAt(r.now+delays[1], func() {
			r.scheduleAfter(latency, func() {
				r.addEvents(c.script, func(p *eventtest.Process) {
					p.SetThread(c.thread).ExitAccess(len(reply), eventtest.NewBuffers(event.RolePayload, reply))
				})
				r.scheduleAfter(c.thinkTime, func() { r.sendRequest(c) })
			})
		})
	}
	r.scheduleAt(r.now+delays[0], func() { r.scheduleAfter(latency, func() { r.executeRequest(words, receiveReply) }) })
}

func (r *dividedRun) encodeRequest(words []string) string {
	if !r.isSQL {
		return encodeCommands(strings.Join(words, " "))
	}
	text := map[string]string{
		"GET": "SELECT v FROM t", "SET": "UPDATE t SET v = " + words[len(words)-1], "INCR": "UPDATE t SET v = v + 1",
	}[words[0]] + " WHERE id = " + words[1]
	if words[0] == "INCR" {
		text += " RETURNING v"
	}
	return encodePostgresMessage("Q", text+"\x00")
}

// executeRequest passes the reply to sendReply. A BLPOP waits for a push, or times out after maxRequestDelay.
func (r *dividedRun) executeRequest(words []string, sendReply func(string)) {
	key := words[1]
	if words[0] == "BLPOP" {
		isAnswered := false
		popElement := func() {
			if !isAnswered {
				element, _ := r.store.executeCommand([]string{"LPOP", key})
				isAnswered = true
				sendReply("*2\r\n" + encodeBulk(key) + element)
			}
		}
		if len(r.store.lists[key]) > 0 {
			popElement()
			return
		}
		r.blockedPops[key] = append(r.blockedPops[key], popElement)
		r.scheduleAt(r.now+maxRequestDelay, func() {
			if !isAnswered {
				isAnswered = true
				sendReply("*-1\r\n")
			}
		})
		return
	}
	reply, _ := r.store.executeCommand(words)
	if list := r.store.lists[key]; words[0] == "RPOP" && len(list) > 0 {
		reply, r.store.lists[key] = encodeBulk(list[len(list)-1]), list[:len(list)-1]
	} else if words[0] == "LTRIM" { // which keeps more than any list has
		reply = okReply
	}
	r.firstValues[key] = cmp.Or(r.firstValues[key], r.store.values[key])
	if words[0] == "GET" && r.staleTime > 0 && r.now > r.staleTime {
		reply, r.staleTime = encodeBulk(r.firstValues[key]), 0
	}
	for ; len(r.blockedPops[key]) > 0 && len(r.store.lists[key]) > 0; r.blockedPops[key] = r.blockedPops[key][1:] {
		r.blockedPops[key][0]()
	}
	if r.isSQL {
		reply = encodeSQLReply(words[0], r.store.values[key])
	}
	sendReply(reply)
}

func encodeSQLReply(command, value string) (reply string) {
	if value == "" {
		value = "0"
	}
	if command != "SET" {
		const column = "\x00\x01v\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x17\x00\x04\xff\xff\xff\xff\x00\x00"
		reply = encodePostgresMessage("T", column) +
			encodePostgresMessage("D", "\x00\x01"+string(binary.BigEndian.AppendUint32(nil, uint32(len(value))))+value)
	}
	tag := "UPDATE 1\x00"
	if command == "GET" {
		tag = "SELECT 1\x00"
	}
	return reply + encodePostgresMessage("C", tag) + encodePostgresMessage("Z", "I")
}

// startPair repeats rounds, in which the server sees a connection or a datagram in a poll, takes it much later, and
// then takes turns with the client.
func (r *dividedRun) startPair() {
	const listener, connection, datagramSocket, latency = 3, 4, 5, 300 * time.Microsecond
	server, serverHost := r.addScript()
	client, clientHost := r.addScript()
	serverAddress, datagramSource := serverHost+":7000", clientHost+":7001"
	r.addEvents(server, func(p *eventtest.Process) {
		p.ListenSocket(listener, serverAddress).BindDatagramSocket(datagramSocket, serverAddress)
	})
	r.addEvents(client, func(p *eventtest.Process) { p.BindDatagramSocket(datagramSocket, datagramSource) })
	// runSteps runs each step a latency after the previous one, and then finish.
	var runSteps func(steps []func(), finish func())
	runSteps = func(steps []func(), finish func()) {
		if len(steps) == 0 {
			finish()
			return
		}
		r.scheduleAfter(latency, func() { steps[0](); runSteps(steps[1:], finish) })
	}
	newStep := func(script *eventtest.Process, add func(*eventtest.Process)) func() {
		return func() { r.addEvents(script, add) }
	}
	var startRound func(round int)
	startRound = func(round int) {
		if r.now > dividedRunDuration {
			return
		}
		clientAddress, message := fmt.Sprint(clientHost, ":", 50000+round), fmt.Sprint("round ", round)
		steps := []func(){
			newStep(server, func(p *eventtest.Process) {
				p.AcceptConnection(listener, connection, serverAddress, clientAddress)
			}),
			newStep(server, func(p *eventtest.Process) { p.ReceiveDatagram(datagramSocket, datagramSource, message) }),
		}
		for turn := range r.random.IntN(1000) {
			sender, receiver := []*eventtest.Process{client, server}[turn%2], []*eventtest.Process{server, client}[turn%2]
			steps = append(steps, newStep(sender, func(p *eventtest.Process) { p.SendPayload(connection, "turn") }),
				newStep(receiver, func(p *eventtest.Process) { p.ReceivePayload(connection, "turn") }))
		}
		steps = append(steps, newStep(server, func(p *eventtest.Process) { p.CloseDescriptor(connection) }),
			newStep(client, func(p *eventtest.Process) { p.CloseDescriptor(connection) }))
		runSteps([]func(){
			newStep(client, func(p *eventtest.Process) { p.ConnectSocket(connection, clientAddress, serverAddress) }),
			newStep(server, func(p *eventtest.Process) { p.PollDescriptor(listener, unix.POLLIN, unix.POLLIN) }),
			newStep(client, func(p *eventtest.Process) { p.SendDatagram(datagramSocket, serverAddress, message) }),
			newStep(server, func(p *eventtest.Process) { p.PollDescriptor(datagramSocket, unix.POLLIN, unix.POLLIN) }),
		}, func() {
			r.scheduleAt(r.now+time.Duration(r.random.Int64N(int64(maxRequestDelay))), func() {
				runSteps(steps, func() { r.scheduleAfter(latency, func() { startRound(round + 1) }) })
			})
		})
	}
	r.scheduleAt(200*time.Millisecond, func() { startRound(0) })
}
