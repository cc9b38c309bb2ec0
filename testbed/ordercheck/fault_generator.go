package ordercheck

import (
	"bufio"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

const (
	faultScriptCount = 3
	// faultTimeout is how long a script waits for a reply that does not come.
	faultTimeout = 3 * time.Millisecond
	// serverTimeout bounds one exchange with the real server.
	serverTimeout = time.Minute
)

// command is one request of an operation.
type command struct {
	request []byte
	// replyCount is the number of replies, if there are several.
	replyCount int
	// lockedKey is the row that the command waits for, and that it holds if isInTransaction.
	lockedKey       string
	isInTransaction bool
	// releasesLocks means that the end of the session has the same effect on other sessions' locks.
	releasesLocks bool
	isCacheable   bool
	usedKeys      string // as Call.usedKeys
}

// serverSession is a connection to the real server.
type serverSession struct {
	net.Conn
	replies *bufio.Reader
	service *FaultService
}

func (f *FaultService) openSession() (*serverSession, error) {
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		return nil, err
	}
	return &serverSession{socket, bufio.NewReader(socket), f}, nil
}

func (s *serverSession) executeCommand(sent command) (reply []byte, err error) {
	if err := s.SetDeadline(time.Now().Add(serverTimeout)); err != nil {
		return nil, err
	}
	if _, err := s.Write(sent.request); err != nil {
		return nil, err
	}
	for range max(sent.replyCount, 1) {
		part, err := s.service.readReply(s.replies, sent.request)
		if err != nil {
			return nil, fmt.Errorf("reply to %q: %w", sent.request, err)
		}
		reply = append(reply, part...)
	}
	return reply, nil
}

func (s *serverSession) executeCommands(commands []command) error {
	for _, sent := range commands {
		if _, err := s.executeCommand(sent); err != nil {
			return err
		}
	}
	return nil
}

// timer is an event of the simulation.
type timer struct {
	time time.Duration
	run  func() error
}

// generator simulates one history.
type generator struct {
	*FaultService
	choices
	history  *History
	now      time.Duration
	timers   []timer
	lastRank int
	// faultPeriod is the mean number of requests for each fault.
	faultPeriod int
	lockHolders map[string]*serverSession
	// cache has the last executed call of each cacheable request, if the history has a cache.
	cache map[string]*Call
}

// simulatedScript is the state of one script between two calls.
type simulatedScript struct {
	calls   []*Call
	session *serverSession
	// pending is the rest of the current operation, of which the first setupCount commands open the session.
	pending                    []command
	setupCount, remainingCount int
}

// GenerateHistory runs the requests of seed on the server. It must not be called concurrently.
func (f *FaultService) GenerateHistory(seed uint64) (*History, error) {
	g := &generator{FaultService: f, choices: newChoices(seed), lockHolders: map[string]*serverSession{}}
	g.history, g.faultPeriod = &History{Service: f.Name, Seed: seed}, 3+g.IntN(10)
	if g.IntN(4) == 0 {
		g.history.FalseAssumption = selectElement(g.Rand, f.assumptions...)
	}
	if err := g.prepareServer(); err != nil {
		return nil, err
	}
	scripts := g.startScripts()
	for len(g.timers) > 0 {
		slices.SortStableFunc(g.timers, func(first, second timer) int { return cmp.Compare(first.time, second.time) })
		next := g.timers[0]
		g.now, g.timers = next.time, g.timers[1:]
		if err := next.run(); err != nil {
			return nil, fmt.Errorf("%s seed %d: %w", f.Name, seed, err)
		}
	}
	for _, script := range scripts[:faultScriptCount] {
		g.history.Scripts = append(g.history.Scripts, script.calls)
	}
	return g.history, nil
}

// prepareServer leaves a random initial state.
func (g *generator) prepareServer() error {
	commands := slices.Clone(g.reset)
	for range g.IntN(3) * 4 {
		commands = append(commands, g.drawOperation(&g.choices)...)
	}
	if g.history.FalseAssumption != noEarlierExpiry {
		commands = append(commands, g.persistKeys...)
	}
	return g.administrator.executeCommands(append(commands, g.endSession...))
}

// startScripts also starts what the history hides: a further script, a cache, and the ends of times to live.
func (g *generator) startScripts() []*simulatedScript {
	scripts := make([]*simulatedScript, faultScriptCount+countIf(g.history.FalseAssumption == noUnrecordedWriter))
	for index := range scripts {
		scripts[index] = &simulatedScript{remainingCount: 2 + g.IntN(7)}
		g.addTimer(g.drawDelay(), func() error { return g.sendRequest(scripts[index]) })
	}
	if g.history.FalseAssumption == noCache {
		g.cache = map[string]*Call{}
	}
	for range g.IntN(5) {
		g.addTimer(time.Duration(g.Int64N(int64(8*faultTimeout))), func() error { return g.administrator.executeCommands(g.expireKeys) })
	}
	return scripts
}

func (g *generator) addTimer(delay time.Duration, run func() error) {
	g.timers = append(g.timers, timer{g.now + delay, run})
}

// drawDelay returns a delay of the network or a script, which is mostly short.
func (g *generator) drawDelay() time.Duration {
	limit := selectElement(g.Rand, 300*time.Microsecond, 300*time.Microsecond, faultTimeout)
	return 20*time.Microsecond + time.Duration(g.Int64N(int64(limit)))
}

func (g *generator) sendRequest(script *simulatedScript) (err error) {
	if len(script.pending) == 0 && script.remainingCount == 0 {
		if script.session != nil {
			g.closeSession(script, 0, g.drawDelay(), nil)
		}
		return nil
	}
	if len(script.pending) == 0 {
		script.pending, script.remainingCount = g.drawOperation(&g.choices), script.remainingCount-1
	}
	if script.session == nil {
		script.session, err = g.openSession()
		if err != nil {
			return err
		}
		script.pending, script.setupCount = slices.Concat(g.setup, script.pending), len(g.setup)
	}
	sent := script.pending[0]
	call := &Call{Request: sent.request, Start: g.now, usedKeys: sent.usedKeys}
	if script.setupCount == 0 && g.IntN(g.faultPeriod) == 0 {
		call.Fault = selectElement(g.Rand, FaultDropped, FaultReplyLost, FaultLate)
	}
	script.calls, script.pending, script.setupCount = append(script.calls, call), script.pending[1:], max(script.setupCount-1, 0)
	if call.Fault != FaultNone {
		g.injectFault(script, call, sent)
		return nil
	}
	g.deliverRequest(g.drawDelay(), script.session, call, sent, func() {
		call.End = g.now + g.drawDelay()
		g.addTimer(call.End-g.now+g.drawDelay(), func() error { return g.sendRequest(script) })
	})
	return nil
}

// injectFault makes the script time out, abandon its operation and connect again.
func (g *generator) injectFault(script *simulatedScript, call *Call, sent command) {
	call.End, script.pending = g.now+faultTimeout, nil
	g.addTimer(faultTimeout+g.drawDelay(), func() error { return g.sendRequest(script) })
	if call.Fault == FaultDropped {
		var release *Call
		if sent.releasesLocks {
			release = call
		}
		g.closeSession(script, faultTimeout, 2*g.drawDelay(), release)
		return
	}
	delay, session := g.drawDelay()%faultTimeout, script.session
	if call.Fault == FaultLate {
		delay = faultTimeout + 5*g.drawDelay()
	}
	closing := script.addClose(call.End)
	g.deliverRequest(delay, session, call, sent, func() { g.endServerSession(2*g.drawDelay(), session, closing, nil) })
}

func (s *simulatedScript) addClose(time time.Duration) *Call {
	closing := &Call{IsClose: true, Start: time, End: time}
	s.calls, s.session = append(s.calls, closing), nil
	return closing
}

// closeSession closes the script's end after clientDelay, and the server's after serverDelay.
func (g *generator) closeSession(script *simulatedScript, clientDelay, serverDelay time.Duration, release *Call) {
	session := script.session
	g.endServerSession(serverDelay, session, script.addClose(g.now+clientDelay), release)
}

// endServerSession releases the locks explicitly, because the server would notice the close at an unknown time. release may be nil.
func (g *generator) endServerSession(delay time.Duration, session *serverSession, closing, release *Call) {
	g.addTimer(delay, func() error {
		defer session.Close()
		g.releaseLocks(session)
		g.assignRank(closing)
		if release != nil {
			release.Rank, release.effectTime = closing.Rank, g.now
		}
		return session.executeCommands(g.endSession)
	})
}

func (g *generator) assignRank(call *Call) {
	g.lastRank++
	call.Rank, call.effectTime = g.lastRank, g.now
}

func (g *generator) releaseLocks(session *serverSession) {
	for key, holder := range g.lockHolders {
		if holder == session {
			delete(g.lockHolders, key)
		}
	}
}

// deliverRequest executes a request after delay, or once its row is free, and then calls finish.
func (g *generator) deliverRequest(delay time.Duration, session *serverSession, call *Call, sent command, finish func()) {
	const lockPollInterval = 100 * time.Microsecond
	g.addTimer(delay, func() (err error) {
		if holder := g.lockHolders[sent.lockedKey]; holder != nil && holder != session {
			g.deliverRequest(lockPollInterval, session, call, sent, finish)
			return nil
		}
		defer finish()
		if original := g.cache[string(sent.request)]; original != nil && sent.isCacheable && g.IntN(2) == 0 {
			call.Reply, call.Rank, call.effectTime = original.Reply, original.Rank, g.now
			return nil
		}
		switch {
		case sent.releasesLocks:
			g.releaseLocks(session)
		case sent.isInTransaction && sent.lockedKey != "":
			g.lockHolders[sent.lockedKey] = session
		case sent.isCacheable && g.cache != nil:
			g.cache[string(sent.request)] = call
		}
		g.assignRank(call)
		call.Reply, err = session.executeCommand(sent)
		return err
	})
}

func selectElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
