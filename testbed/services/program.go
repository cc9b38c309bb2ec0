package services

import (
	"context"
	"os"
	"syscall"
)

// Program is a server with a configuration of the caller's own. It runs in a private
// directory, and as nobody if the caller is root.
type Program struct {
	Name          string
	SetupCommands [][]string
	// GetCommands returns the server's command line, and one that succeeds once it is ready.
	GetCommands func(port string) (server, probe []string)
}

// StartProgram returns the loopback port of the ready server, which runs until Stop.
func (s *Set) StartProgram(ctx context.Context, program Program) (string, error) {
	directory, err := s.createDirectory(program.Name)
	if err != nil {
		return "", err
	}
	server := daemon{directory: directory, getCommands: program.GetCommands}
	if os.Geteuid() == 0 {
		server.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(directory, nobodyID, nobodyID); err != nil {
			return "", err
		}
	}
	for _, command := range program.SetupCommands {
		if err := server.runCommand(ctx, command...); err != nil {
			return "", err
		}
	}
	return s.startDaemon(ctx, server)
}
