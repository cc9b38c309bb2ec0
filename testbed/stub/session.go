package stub

import (
	"math/rand/v2"
	"net"
	"time"
)

// Session is one client connection.
type Session struct {
	Connection *net.TCPConn
	// Random is a function of the seed and of the connection's accept order.
	Random *rand.Rand

	server       *Server
	requestCount int
}

// Apply runs effect under the server's lock and logs arguments as the next entry
// of the true order. A delay or a fault may precede or follow the effect, so a
// client that sees a timeout or a reset cannot tell whether the effect happened.
// Apply returns false if the handler must return without a reply.
func (s *Session) Apply(arguments [][]byte, effect func()) bool {
	s.requestCount++
	faults := s.drawFaults()
	return s.injectFault(faults[0]) && s.applyEffect(arguments, effect) && s.injectFault(faults[1])
}

func (s *Session) applyEffect(arguments [][]byte, effect func()) bool {
	s.server.effectMutex.Lock()
	defer s.server.effectMutex.Unlock()
	effect()
	log := s.server.orderLog
	return log == nil || log.appendEntry(s.Connection.RemoteAddr().String(), s.requestCount, arguments)
}

type fault struct {
	delay   time.Duration
	isReset bool
}

// drawFaults returns what precedes and what follows the effect of one request.
func (s *Session) drawFaults() (faults [2]fault) {
	config := &s.server.config
	for index := range faults {
		faults[index].delay = time.Duration(s.Random.Float64() * float64(config.MaxDelay/2))
	}
	if s.Random.Float64() < config.LateRate {
		faults[s.Random.IntN(2)].delay += config.LateDelay
	}
	if s.Random.Float64() < config.ResetRate {
		faults[s.Random.IntN(2)].isReset = true
	}
	return faults
}

func (s *Session) injectFault(fault fault) bool {
	if fault.isReset {
		_ = s.Connection.SetLinger(0) // Close now sends RST.
		return false
	}
	return s.server.sleep(fault.delay)
}
