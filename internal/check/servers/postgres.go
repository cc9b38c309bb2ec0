package servers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol/postgres"
	"reprise/internal/replay/scratch"
)

// The administrator uses template1, so that it can drop any database that scripts use.
const administratorName, administratorDatabase, postgresPort = "reprise_check", "template1", "5432"

// findPostgres returns the directory of the programs. Debian has them outside of PATH.
func findPostgres() string {
	paths, _ := filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin/initdb") // the pattern is valid
	if path, err := exec.LookPath("initdb"); err == nil {
		if path, err = filepath.EvalSymlinks(path); err == nil {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return ""
	}
	return filepath.Dir(paths[len(paths)-1])
}

type postgresEngine struct {
	directory     string
	administrator *scratch.Client
	databases     []string
}

func newPostgresEngine(directory string) engine { return &postgresEngine{directory: directory} }

func quoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func formatURL(server *Server, user, database string) string {
	parameters := url.Values{
		"host": {server.socketDirectory}, "port": {postgresPort}, "user": {user}, "sslmode": {"disable"},
	}
	return "postgresql:///" + url.PathEscape(database) + "?" + parameters.Encode()
}

func (e *postgresEngine) start(ctx context.Context, server *Server, logins [][]byte) error {
	const nobodyID = 65534
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		server.userID = nobodyID
		err := errors.Join(os.Chown(server.socketDirectory, nobodyID, nobodyID),
			os.Chown(server.dataDirectory, nobodyID, nobodyID))
		if err != nil {
			return err
		}
	}
	server.SocketPath = filepath.Join(server.socketDirectory, ".s.PGSQL."+postgresPort)
	initialization := server.newCommand(ctx, filepath.Join(e.directory, "initdb"),
		"-D", ".", "-U", administratorName, "-A", "trust", "-E", "UTF8", "--no-sync", "--wal-segsize=1")
	if output, err := initialization.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w: %s", err, bytes.TrimSpace(output))
	}
	connect := func() error { return e.connect(ctx, server.SocketPath) }
	err := server.launch(ctx, connect, filepath.Join(e.directory, "postgres"),
		"-D", ".", "-F", "-h", "", "-p", postgresPort,
		"-k", server.socketDirectory, "-c", "autovacuum=off", "-c", "full_page_writes=off", "-c", "max_wal_size=32MB")
	if err != nil {
		return err
	}
	return e.addLogins(server, logins)
}

func (e *postgresEngine) connect(ctx context.Context, socketPath string) error {
	e.close()
	socket, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return err
	}
	e.administrator = scratch.NewClient(socket, &postgres.Protocol)
	return e.sendMessage(&pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30,
		Parameters:      map[string]string{"user": administratorName, "database": administratorDatabase},
	})
}

// sendMessage returns an error unless the server is then ready and has reported none.
func (e *postgresEngine) sendMessage(message pgproto3.FrontendMessage) error {
	request, err := message.Encode(nil)
	if err != nil {
		return err
	}
	reply, err := e.administrator.Execute(request)
	for frontend := pgproto3.NewFrontend(bytes.NewReader(reply), nil); err == nil; {
		var received pgproto3.BackendMessage
		received, err = frontend.Receive()
		switch received := received.(type) {
		case *pgproto3.ErrorResponse:
			return errors.New(received.Message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}

// addLogins creates the recorded users. The first login determines Server.ClientAddress.
func (e *postgresEngine) addLogins(server *Server, logins [][]byte) error {
	users := []string{administratorName}
	for _, login := range logins {
		user, database, isStartup := postgres.ParseLogin(login)
		if !isStartup {
			continue
		}
		if server.ClientAddress == "" {
			server.ClientAddress = formatURL(server, user, database)
		}
		if !slices.Contains(e.databases, database) {
			e.databases = append(e.databases, database)
		}
		if !slices.Contains(users, user) {
			users = append(users, user)
			if err := e.executeStatement("CREATE ROLE %s LOGIN SUPERUSER", user); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *postgresEngine) executeStatement(format, identifier string) error {
	return e.sendMessage(&pgproto3.Query{String: fmt.Sprintf(format, quoteIdentifier(identifier))})
}

func (e *postgresEngine) reset() error {
	for _, database := range e.databases {
		for _, format := range []string{"DROP DATABASE IF EXISTS %s WITH (FORCE)", "CREATE DATABASE %s TEMPLATE template0"} {
			if err := e.executeStatement(format, database); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *postgresEngine) close() {
	if e.administrator != nil {
		_ = e.administrator.Close() // no request is pending
	}
}
