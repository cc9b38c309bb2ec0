package node

import (
	"net"

	"reprise/internal/base/retry"
)

// ListenTCP listens on address, once a killed predecessor has released it.
func ListenTCP(address string) (listener net.Listener, err error) {
	err = retry.AcquireReleased(func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
