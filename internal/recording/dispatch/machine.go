package dispatch

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"reprise/internal/fleet/pki"
)

// Machine is a store or a worker that may have a Server.
type Machine struct {
	Role          pki.Role
	Name, Address string
}

// machineState is what a Pool knows of a Machine. Pool.mutex protects it.
type machineState struct {
	Machine
	// slotCount is 0 until the machine has sent a greeting, and while it is suspended.
	slotCount, runningCount int
	idle                    []*connection
	// probeTime is the end of its suspension, which took suspension.
	probeTime  time.Time
	suspension time.Duration
	isProbing  bool
}

type connection struct {
	*tls.Conn
	slotCount          int
	useTime, checkTime time.Time
}

// abort does not wait to send an alert to a paused machine.
func (c *connection) abort() { _ = c.NetConn().Close() }

func (p *Pool) dialMachine(ctx context.Context, machine Machine) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: p.options.Identity.NewClientConfig(machine.Role, machine.Name)}
	dialer.Config.NextProtos = []string{getOwnProtocol()}
	dialed, err := dialer.DialContext(ctx, "tcp", machine.Address)
	if err != nil {
		return nil, err
	}
	opened := &connection{}
	opened.Conn, _ = dialed.(*tls.Conn)
	defer context.AfterFunc(ctx, opened.abort)()
	kind, payload, err := readFrame(opened)
	if err == nil && (kind != frameGreeting || len(payload) != 1) {
		err = fmt.Errorf("the first frame has kind %d and %d bytes, expected a greeting", kind, len(payload))
	}
	if err != nil {
		opened.abort()
		return nil, err
	}
	opened.slotCount = int(payload[0])
	return opened, nil
}

// handlerError is the error of a task.Handler on a machine that works.
type handlerError string

func (e handlerError) Error() string { return string(e) }

// callTask leaves the connection unusable after an error other than a handlerError.
func (c *connection) callTask(ctx context.Context, isRevoked RevocationCheck, payload []byte) ([]byte, error) {
	if time.Since(c.checkTime) > revocationInterval {
		if err := isRevoked.requireValid(ctx, pki.GetPrincipal(c.ConnectionState().PeerCertificates[0])); err != nil {
			return nil, err
		}
		c.checkTime = time.Now()
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	defer context.AfterFunc(ctx, c.abort)()
	// The Server reads the task once it has a child process for it, and sends heartbeats meanwhile.
	writing.Go(func() { _ = writeFrame(c, frameTask, payload) }) // the read fails too
	for {
		switch kind, result, err := readFrame(timedConnection{c, silenceTimeout}); {
		case err != nil:
			c.abort()
			return nil, err
		case kind == frameResult:
			return result, nil
		case kind == frameError:
			return nil, handlerError(result)
		}
	}
}
