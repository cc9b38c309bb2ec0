package ordercheck

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"

	"reprise/testbed/services"
)

// Constants of the MySQL protocol.
const (
	commandQuit, commandQuery          = 1, 3
	packetOK, packetEOF, packetError   = 0x00, 0xfe, 0xff
	lengthNull, length16, length24     = 0xfb, 0xfc, 0xfd
	statusInTransaction, errorDeadlock = 1, 1213
)

var mariadbColumns = map[string]string{
	"devices": "id name site status version", "ports": "id device_id name vlan description errors",
	"leases": "id address owner renewals", "jobs": "id queue state worker",
}

// getMariaDBTriggers returns triggers that append each changed row to the session variable @changes.
// A cascade fires no trigger, so that of the parent lists the children.
func getMariaDBTriggers() string {
	formatRow := func(table, qualifier string) string {
		if qualifier == "" {
			return "NULL"
		}
		var members []string
		for column := range strings.FieldsSeq(mariadbColumns[table]) {
			members = append(members, fmt.Sprintf("'%s', %s.%[1]s", column, qualifier))
		}
		return "JSON_OBJECT(" + strings.Join(members, ", ") + ")"
	}
	formatChange := func(table, before, after string) string {
		return fmt.Sprintf("JSON_ARRAY('%s', %s, %s)", table, formatRow(table, before), formatRow(table, after))
	}
	const trigger = "CREATE TRIGGER %s_%s %s ON %[1]s FOR EACH ROW SET @changes = CONCAT_WS('\\n', @changes, %[4]s);\n"
	statements := fmt.Sprintf(trigger, "devices", "cascade", "BEFORE DELETE",
		"(SELECT GROUP_CONCAT("+formatChange("ports", "ports", "")+" SEPARATOR '\\n') FROM ports WHERE device_id = OLD.id FOR UPDATE)")
	for table := range mariadbColumns {
		for event, rows := range map[string][2]string{"INSERT": {"", "NEW"}, "UPDATE": {"OLD", "NEW"}, "DELETE": {"OLD", ""}} {
			statements += fmt.Sprintf(trigger, table, event, "AFTER "+event, formatChange(table, rows[0], rows[1]))
		}
	}
	return statements
}

func startMariaDB(ctx context.Context, s *service) error {
	port, err := s.startMariaDBServer(ctx, sqlSchema+getInitialRows()+getMariaDBTriggers())
	if err != nil {
		return err
	}
	return s.startProxy(port, s.serveMariaDB)
}

func (s *service) startMariaDBServer(ctx context.Context, statements string) (port string, err error) {
	setup := "CREATE DATABASE fleet; USE fleet;" + statements
	return s.programs.StartProgram(ctx, services.Program{
		Name: "mariadb",
		GetCommands: func(port string) (server, probe []string) {
			const start = `exec /usr/sbin/mariadbd --no-defaults --datadir="$PWD" --tmpdir="$PWD" --socket="$PWD/socket" --bind-address=127.0.0.1 --port="$0"` +
				` --skip-grant-tables --innodb-flush-log-at-trx-commit=0 --innodb-log-file-size=16M --gdb` // --gdb lets SIGINT end it, and a server that starts empties its tmpdir
			return []string{"sh", "-c", start, port}, []string{"mariadb", "--no-defaults", "-h", "127.0.0.1", "-P", port, "-u", "fleet", "-e", setup}
		},
	})
}

// serveMariaDB relays the text protocol of a client that needs no second step of authentication.
func (s *service) serveMariaDB(client *connection, server net.Conn) error {
	requests, replies := bufio.NewReader(client), bufio.NewReader(server)
	execute := func(statement string) (sqlReply, error) {
		packet := append(binary.LittleEndian.AppendUint32(nil, uint32(len(statement)+1)), commandQuery)
		return exchangeMariaDB(server, replies, append(packet, statement...))
	}
	session := sqlSession{service: s, execute: func(statement string) (sqlReply, error) {
		reply, err := execute(statement)
		if verb, _, _ := strings.Cut(statement, " "); err != nil || verb != "INSERT" && verb != "UPDATE" && verb != "DELETE" {
			return reply, err
		}
		changes, err := execute("SELECT @changes, @changes := NULL")
		for line := range strings.Lines(strings.TrimSpace(changes.firstValue)) { // A device without ports adds an empty line.
			change, err := parseChange(line)
			if err != nil {
				return reply, err
			}
			reply.changes = append(reply.changes, change)
		}
		return reply, err
	}}
	var reply sqlReply
	var err error
	for reply.bytes, err = readMariaDBPacket(replies); err == nil; {
		if _, err := client.Write(reply.bytes); err != nil {
			return err
		}
		var packet []byte
		if packet, err = readMariaDBPacket(requests); err != nil || packet[3] == 0 && packet[4] == commandQuit {
			break
		}
		entry := client.addExchange(requests.Buffered())
		if packet[3] != 0 || packet[4] != commandQuery {
			entry.isControl, entry.Kind, entry.First = true, "connect", s.getTick()
			reply, err = exchangeMariaDB(server, replies, packet)
			entry.Last = s.getTick()
			continue
		}
		var isWrapped bool
		reply, isWrapped, err = session.runStatement(entry, string(packet[5:]))
		if isWrapped && reply.statusOffset > 0 {
			reply.bytes[reply.statusOffset] &^= statusInTransaction
		}
	}
	return err
}

func readMariaDBPacket(input *bufio.Reader) ([]byte, error) {
	header, err := input.Peek(4)
	if err != nil {
		return nil, err
	}
	packet := make([]byte, 4+binary.LittleEndian.Uint32(header)&0xffffff)
	_, err = io.ReadFull(input, packet)
	return packet, err
}

// cutLength removes a length-encoded integer below 2^24. NULL counts as 0.
func cutLength(data []byte) (int, []byte) {
	switch data[0] {
	case lengthNull:
		return 0, data[1:]
	case length16:
		return int(binary.LittleEndian.Uint16(data[1:])), data[3:]
	case length24:
		return int(binary.LittleEndian.Uint32(data) >> 8), data[4:]
	}
	return int(data[0]), data[1:]
}

func exchangeMariaDB(server io.Writer, replies *bufio.Reader, request []byte) (reply sqlReply, err error) {
	if _, err := server.Write(request); err != nil {
		return reply, err
	}
	for eofCount := 0; eofCount < 2; {
		packet, err := readMariaDBPacket(replies)
		if err != nil {
			return reply, err
		}
		isFirst := reply.bytes == nil
		reply.bytes = append(reply.bytes, packet...)
		switch body := packet[4:]; {
		case body[0] == packetError:
			reply.isError, reply.summary = true, string(body[3:])
			reply.endsTransaction = binary.LittleEndian.Uint16(body[1:]) == errorDeadlock
			return reply, nil
		case body[0] == packetOK && isFirst:
			rowCount, rest := cutLength(body[1:])
			_, rest = cutLength(rest)
			reply.summary, reply.statusOffset = fmt.Sprintf("OK %d", rowCount), len(packet)-len(rest)
			return reply, nil
		case body[0] == packetEOF && len(body) < 9:
			eofCount++
			reply.statusOffset = len(reply.bytes) - 2
		case eofCount == 1 && len(reply.summary) < textLimit:
			var values []string
			for len(body) > 0 {
				size, rest := cutLength(body)
				values, body = append(values, string(rest[:size])), rest[size:]
			}
			if reply.summary == "" {
				reply.firstValue = values[0]
			}
			reply.summary += fmt.Sprint(values)
		}
	}
	return reply, nil
}
