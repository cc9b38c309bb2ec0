package traffic

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// consolePath is the Path of a socket that stands for a console.
const consolePath = "console:"

// resolveConsole returns a transfer on a serial port or a pseudoterminal's slave as one on a socket whose peer is the device's path, and any other access unchanged.
func resolveConsole(made *access.Access) *access.Access {
	if made.Description == nil || made.Description.ConsoleName == "" || made.Description.Stream != descriptor.NoStream || !made.IsSend() && !made.IsReceive() {
		return made
	}
	resolved := *made
	resolved.Description = &descriptor.Description{
		ID: made.Description.ID, Kind: descriptor.KindSocket, SocketType: unix.SOCK_STREAM, Path: consolePath, Remote: descriptor.Address{Path: made.Description.ConsoleName},
	}
	return &resolved
}
