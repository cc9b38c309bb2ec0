package servers

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"

	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/replay/scratch"
)

func findRedis() string {
	for _, name := range []string{"redis-server", "valkey-server"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return ""
}

type redisEngine struct {
	path string
	// administrator connects before any password is set, and so needs none.
	administrator *scratch.Client
}

func newRedisEngine(path string) engine { return &redisEngine{path: path} }

func (e *redisEngine) start(ctx context.Context, server *Server, logins [][]byte) error {
	server.SocketPath = filepath.Join(server.socketDirectory, "socket")
	server.ClientAddress = server.SocketPath
	connect := func() error {
		socket, err := new(net.Dialer).DialContext(ctx, "unix", server.SocketPath)
		if err == nil {
			e.administrator = scratch.NewClient(socket, &redis.Protocol)
		}
		return err
	}
	err := server.launch(ctx, connect, e.path,
		"--port", "0", "--unixsocket", server.SocketPath, "--save", "", "--databases", "1024")
	for _, login := range logins {
		if request := redis.FormatUserCreation(login); request != nil && err == nil {
			err = e.executeRequest(request)
		}
	}
	return err
}

func (e *redisEngine) executeRequest(request []byte) error {
	reply, err := e.administrator.Execute(request)
	if err == nil && bytes.HasPrefix(reply, []byte("-")) {
		err = fmt.Errorf("%s replied %q", e.path, bytes.TrimSpace(reply))
	}
	return err
}

func (e *redisEngine) reset() error {
	for _, request := range redis.ListFlushRequests() {
		if err := e.executeRequest(request); err != nil {
			return err
		}
	}
	return nil
}

func (e *redisEngine) close() {
	if e.administrator != nil {
		_ = e.administrator.Close() // the server is about to be killed
	}
}
