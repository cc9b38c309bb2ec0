package transport

import (
	"context"
	"net"

	"reprise/internal/fleet/pki"
)

// StreamService is a second protocol on the port of a Server. Its connections carry no frames of this package,
// and take none of the memory for requests.
type StreamService interface {
	// GetProtocol returns the ALPN name.
	GetProtocol() string
	// ServeStream authorizes caller. The Server closes connection when it returns, or when ctx ends.
	ServeStream(ctx context.Context, caller pki.Principal, connection net.Conn) error
}
