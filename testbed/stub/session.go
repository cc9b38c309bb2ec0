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
	return s.injectFaults() && s.applyEffect(arguments, effect) && s.injectFaults()
}

func (s *Session) applyEffect(arguments [][]byte, effect func()) bool {
	s.server.effectMutex.Lock()
	defer s.server.effectMutex.Unlock()
	effect()
	log := s.server.orderLog
	return log == nil || log.appendEntry(s.Connection.RemoteAddr().String(), s.requestCount, arguments)
}

// injectFaults runs twice per request, so each call uses half of each rate.
func (s *Session) injectFaults() bool {
	config := &s.server.config
	if s.Random.Float64() < config.ResetRate/2 {
		_ = s.Connection.SetLinger(0) // Close now sends RST.
		return false
	}
	delay := time.Duration(s.Random.Float64() * float64(config.MaxDelay/2))
	if s.Random.Float64() < config.LateRate/2 {
		delay += config.LateDelay
	}
	return s.server.sleep(delay)
}
