package storerpc

import (
	"context"
	"fmt"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
)

// Connection reaches one store. Tests substitute a simulated network.
type Connection interface {
	// Send never blocks. It calls onResponse exactly once, from another
	// goroutine. The error is set if no response arrived.
	Send(request *Request, onResponse func(*Response, error))
	Close()
}

// Endpoint is the certificate name and the address of a store.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Dialer returns the connection to a store without doing any I/O.
type Dialer func(Endpoint) Connection

// NewDialer returns a Dialer of TLS connections that authenticate as identity.
// If isRevoked is not nil, it becomes transport.Client.IsRevoked.
func NewDialer(identity *pki.Identity, isRevoked func(context.Context, pki.Principal) (bool, error)) Dialer {
	return func(endpoint Endpoint) Connection {
		config := identity.NewClientConfig(pki.RoleStore, endpoint.Name)
		client := transport.NewClient(endpoint.Address, Protocol, config)
		client.IsRevoked, client.GetPrincipal = isRevoked, identity.GetCurrentPrincipal
		return tlsConnection{client}
	}
}

type tlsConnection struct{ *transport.Client }

func (c tlsConnection) Send(request *Request, onResponse func(*Response, error)) {
	c.Client.Send(request.Encode(), func(reply []byte, err error) {
		if err != nil {
			onResponse(nil, err)
			return
		}
		onResponse(DecodeResponse(reply))
	})
}

// GetProgress is the stall.Progress of a connection, which only one with a socket has.
func GetProgress(connection Connection) uint64 {
	if measured, hasProgress := connection.(interface{ GetProgress() uint64 }); hasProgress {
		return measured.GetProgress()
	}
	return 0
}

// WithTimeout returns the context for a call on connection.
func WithTimeout(ctx context.Context, connection Connection, timeout time.Duration) (context.Context, context.CancelFunc) {
	return stall.WithTransferTimeout(ctx, timeout, func() uint64 { return GetProgress(connection) })
}

// Call sends a request and waits. If the response's code is an error, Call returns both.
func Call(ctx context.Context, connection Connection, request *Request) (*Response, error) {
	var response *Response
	result := make(chan error, 1)
	connection.Send(request, func(received *Response, err error) {
		response = received
		result <- err
	})
	select {
	case err := <-result:
		if err != nil {
			return nil, err
		}
		return response, response.GetError()
	case <-ctx.Done():
		return nil, fmt.Errorf("no response: %w", stall.GetError(ctx))
	}
}
