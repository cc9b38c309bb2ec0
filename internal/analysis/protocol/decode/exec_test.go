package decode

import (
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

func TestSilentCommandWithOperandsIsUnknown(t *testing.T) {
	for command, expectsOpaque := range map[string]bool{"disable ports 3": true, "enable lldp": true, "! test -e lock": true, "enable 15": false, "exit": false} {
		isOpaque := !expectsOpaque
		connection := NewConnection(Options{Protocol: &device.ExecProtocol}, func(request *protocol.Request) { isOpaque = request.IsOpaque })
		connection.AddSent([]byte(command+"\n"), protocol.Tag{Access: 1})
		connection.AddReceived([]byte("\n"), protocol.Tag{Access: 2})
		connection.MarkEndOfStream()
		if connection.Close(); isOpaque != expectsOpaque {
			t.Errorf("%q has IsOpaque %v, expected %v", command, isOpaque, expectsOpaque)
		}
	}
}
