package ordercheck

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/testbed/services"
)

// postgresTriggers report each changed row in a notice, which the proxy removes.
const postgresTriggers = `
CREATE FUNCTION report_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE '%', json_build_array(TG_TABLE_NAME, OLD, NEW); RETURN NULL; END $$;
DO $$ DECLARE name text; BEGIN FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
	EXECUTE format('CREATE TRIGGER report AFTER INSERT OR UPDATE OR DELETE ON %I FOR EACH ROW EXECUTE FUNCTION report_change()', name);
END LOOP; END $$;`

func startPostgres(ctx context.Context, s *service) error {
	port, err := s.startPostgresServer(ctx, sqlSchema+getInitialRows()+postgresTriggers)
	if err != nil {
		return err
	}
	return s.startProxy(port, s.servePostgres)
}

func (s *service) startPostgresServer(ctx context.Context, setup string) (port string, err error) {
	directories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(directories) == 0 {
		return "", errors.New("no directory matches /usr/lib/postgresql/*/bin; install the package postgresql")
	}
	binaries := directories[0]
	return s.programs.StartProgram(ctx, services.Program{
		Name:          "postgres",
		SetupCommands: [][]string{{binaries + "/initdb", "-D", "data", "-U", "fleet", "-E", "UTF8", "--no-sync", "--auth", "trust"}},
		GetCommands: func(port string) (server, probe []string) {
			return []string{binaries + "/postgres", "-D", "data", "-F", "-h", "127.0.0.1", "-p", port, "-k", "", "--deadlock_timeout=20ms", "--log_min_messages=fatal"},
				[]string{binaries + "/psql", "-h", "127.0.0.1", "-p", port, "-U", "fleet", "postgres", "-c", setup}
		},
	})
}

// servePostgres relays the simple query protocol.
func (s *service) servePostgres(client *connection, server net.Conn) error {
	requests, replies := bufio.NewReader(client), bufio.NewReader(server)
	startup, err := readPostgresMessage(requests, 0)
	if err != nil {
		return err
	}
	greeting := client.addExchange(requests.Buffered())
	greeting.isControl, greeting.Kind, greeting.First = true, "connect", s.getTick()
	reply, err := exchangePostgres(server, replies, startup)
	greeting.Last = s.getTick()
	session := sqlSession{service: s, isPostgres: true, execute: func(statement string) (sqlReply, error) {
		query, err := (&pgproto3.Query{String: statement}).Encode(nil)
		if err != nil {
			return sqlReply{}, err
		}
		return exchangePostgres(server, replies, query)
	}}
	for err == nil {
		if _, err := client.Write(reply.bytes); err != nil {
			return err
		}
		var message []byte
		if message, err = readPostgresMessage(requests, 1); err != nil || message[0] == 'X' {
			break
		}
		if message[0] != 'Q' {
			return fmt.Errorf("PostgreSQL message has type %q, expected a simple query", message[0])
		}
		var isWrapped bool
		reply, isWrapped, err = session.runStatement(client.addExchange(requests.Buffered()), string(message[5:len(message)-1]))
		if isWrapped {
			reply.bytes[len(reply.bytes)-1] = 'I' // the transaction status
		}
	}
	return err
}

// readPostgresMessage returns a whole message, whose length follows typeSize bytes.
func readPostgresMessage(input *bufio.Reader, typeSize int) ([]byte, error) {
	header, err := input.Peek(typeSize + 4)
	if err != nil {
		return nil, err
	}
	message := make([]byte, typeSize+int(binary.BigEndian.Uint32(header[typeSize:])))
	_, err = io.ReadFull(input, message)
	return message, err
}

func exchangePostgres(server io.Writer, replies *bufio.Reader, request []byte) (reply sqlReply, err error) {
	if _, err := server.Write(request); err != nil {
		return reply, err
	}
	for {
		message, err := readPostgresMessage(replies, 1)
		if err != nil {
			return reply, err
		}
		switch body := message[5:]; message[0] {
		case 'N':
			var notice pgproto3.NoticeResponse
			decodeError := notice.Decode(body)
			change, err := parseChange(notice.Message)
			if err := errors.Join(decodeError, err); err != nil {
				return reply, err
			}
			reply.changes = append(reply.changes, change)
			continue
		case 'E':
			var failure pgproto3.ErrorResponse
			err = failure.Decode(body)
			reply.isError, reply.summary = true, failure.Code+" "+failure.Message
			reply.isConflict = failure.Code == "23505" || strings.Contains(failure.Message, "due to concurrent")
		case 'D':
			var row pgproto3.DataRow
			if len(reply.summary) < textLimit {
				err = row.Decode(body)
				reply.summary += fmt.Sprintf("%s ", row.Values)
			}
		case 'C':
			reply.summary += string(body[:len(body)-1])
			reply.isError = reply.summary == "ROLLBACK" // also the answer to COMMIT after an error
		}
		reply.bytes = append(reply.bytes, message...)
		if err != nil || message[0] == 'Z' {
			return reply, err
		}
	}
}
