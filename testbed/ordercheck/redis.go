package ordercheck

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sort"
	"strconv"
	"strings"
	"time"

	"reprise/testbed/services"
)

const replicationDelay = 2 * time.Millisecond

// redisInitialData gives half of the keys a value that the scripts also write.
const redisInitialData = `for id = 0, 400, 2 do
	redis.call('MSET', 'description:' .. id, 'spare', 'vlan:' .. id, 10, 'errors:' .. id, 5, 'device:mtu' .. id, 1500)
	redis.call('HSET', 'port:' .. id, 'owner', 'spare', 'vlan', 10)
end`

// redisConnection is a connection to a Redis server.
type redisConnection struct {
	net.Conn
	replies *bufio.Reader
}

func (s *service) dialRedis(port string) (redisConnection, error) {
	socket, err := net.Dial("tcp", "127.0.0.1:"+port)
	if err == nil {
		s.closers = append(s.closers, socket)
	}
	return redisConnection{socket, bufio.NewReader(socket)}, err
}

func (c redisConnection) executeCommand(command []byte) ([]byte, error) {
	if _, err := c.Write(command); err != nil {
		return nil, err
	}
	return appendRedisValue(nil, c.replies)
}

// appendRedisValue appends the bytes of the next RESP2 value.
func appendRedisValue(value []byte, input *bufio.Reader) ([]byte, error) {
	line, err := input.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	value = append(value, line...)
	size, _ := strconv.Atoi(strings.TrimSpace(string(line[1:])))
	switch {
	case line[0] == '$' && size >= 0:
		value = append(value, make([]byte, size+2)...)
		_, err = io.ReadFull(input, value[len(value)-size-2:])
	case line[0] == '*':
		for ; size > 0 && err == nil; size-- {
			value, err = appendRedisValue(value, input)
		}
	}
	return value, err
}

// formatRedisValue leaves out the lengths.
func formatRedisValue(value []byte) string {
	var words []string
	for word := range strings.FieldsSeq(string(value)) {
		if word[0] != '*' && word[0] != '$' || strings.HasSuffix(word, "-1") {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

func (s *service) startRedisServer(ctx context.Context, probe []string, options ...string) (string, error) {
	return s.programs.StartProgram(ctx, services.Program{Name: "redis", GetCommands: func(port string) (_, _ []string) {
		return append([]string{"redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--repl-diskless-sync-delay", "0"}, options...),
			append([]string{"redis-cli", "-e", "-h", "127.0.0.1", "-p", port}, probe...)
	}})
}

func (s *service) startPrimary(ctx context.Context) (string, error) {
	return s.startRedisServer(ctx, []string{"EVAL", redisInitialData, "0"})
}

// redisExecutor runs one command while nothing else runs.
type redisExecutor func(entry *exchange, server redisConnection, command []byte) ([]byte, error)

func executeDirectly(_ *exchange, server redisConnection, command []byte) ([]byte, error) {
	return server.executeCommand(command)
}

// startRedisProxy forwards one command at a time. Pipelines therefore interleave, as Redis allows.
func (s *service) startRedisProxy(port string, execute redisExecutor) error {
	return s.startProxy(port, func(client *connection, socket net.Conn) error {
		requests, replies := bufio.NewReader(client), bufio.NewWriter(client)
		server := redisConnection{socket, bufio.NewReader(socket)}
		for {
			command, err := appendRedisValue(nil, requests)
			if err != nil {
				return err
			}
			entry := client.addExchange(requests.Buffered())
			var reply []byte
			if err := s.runExclusively(entry, func() error { reply, err = execute(entry, server, command); return err }); err != nil {
				return err
			}
			entry.setText(formatRedisValue(command), formatRedisValue(reply))
			if _, err = replies.Write(reply); err == nil && requests.Buffered() == 0 {
				err = replies.Flush()
			}
			if err != nil {
				return err
			}
		}
	})
}

func startRedis(addressCount int) func(context.Context, *service) error {
	return func(ctx context.Context, s *service) error {
		port, err := s.startPrimary(ctx)
		for addressCount > len(s.addresses) && err == nil {
			err = s.startRedisProxy(port, executeDirectly)
		}
		return err
	}
}

// startRedisWithDevice adds a device with a line protocol of its own, which keeps its settings in Redis.
func startRedisWithDevice(ctx context.Context, s *service) error {
	port, err := s.startPrimary(ctx)
	if err != nil {
		return err
	}
	return errors.Join(s.startRedisProxy(port, executeDirectly), s.startProxy(port, func(client *connection, socket net.Conn) error {
		requests, store := bufio.NewReader(client), redisConnection{socket, bufio.NewReader(socket)}
		for {
			line, err := requests.ReadString('\n')
			if err != nil {
				return err
			}
			command, reply := "GET device:"+strings.TrimPrefix(line, "show "), []byte(nil)
			if setting, isSet := strings.CutPrefix(line, "set "); isSet {
				command = "SET device:" + setting
			}
			entry := client.addExchange(requests.Buffered())
			if err := s.runExclusively(entry, func() error { reply, err = store.executeCommand([]byte(command)); return err }); err != nil {
				return err
			}
			answer := strings.NewReplacer("+OK", "done", "$-1", "unset").Replace(formatRedisValue(reply))
			entry.setText(line, answer)
			if _, err := fmt.Fprintln(client, "%", answer); err != nil {
				return err
			}
		}
	}))
}

// parseReplicationOffset returns the offset in a reply to ROLE, which is at index among its words.
func parseReplicationOffset(role []byte, index int) (int64, error) {
	words := strings.Fields(formatRedisValue(role))
	if len(words) <= index {
		return 0, fmt.Errorf("reply to ROLE is %q, expected at least %d elements", role, index+1)
	}
	return strconv.ParseInt(strings.TrimPrefix(words[index], ":"), 10, 64)
}

// startRedisWithReplica adds a lagging replica. Its replication offset tells which writes a read saw.
func startRedisWithReplica(ctx context.Context, s *service) error {
	primaryPort, err := s.startPrimary(ctx)
	if err != nil {
		return err
	}
	link, err := s.listenOnLoopback()
	if err != nil {
		return err
	}
	go acceptClients(link, primaryPort, func(error) {}, relayWithDelay)
	_, linkPort, _ := strings.Cut(link.Addr().String(), ":")
	replicaPort, err := s.startRedisServer(ctx, []string{"GET", "vlan:0"}, "--replicaof", "127.0.0.1", linkPort, "--replica-serve-stale-data", "no")
	if err != nil {
		return err
	}
	observer, err := s.dialRedis(primaryPort)
	if err != nil {
		return err
	}
	type position struct{ offset, tick int64 }
	var positions []position // of the primary after each command
	const role = "ROLE\r\n"
	return errors.Join(s.startRedisProxy(primaryPort, func(entry *exchange, server redisConnection, command []byte) ([]byte, error) {
		reply, commandError := server.executeCommand(command)
		status, roleError := observer.executeCommand([]byte(role))
		offset, err := parseReplicationOffset(status, 1)
		positions = append(positions, position{offset, entry.Last})
		return reply, errors.Join(commandError, roleError, err)
	}), s.startRedisProxy(replicaPort, func(entry *exchange, server redisConnection, command []byte) ([]byte, error) {
		if _, err := server.Write([]byte(role + string(command) + role)); err != nil {
			return nil, err
		}
		getViewTick := func() (int64, error) {
			status, readError := appendRedisValue(nil, server.replies)
			offset, err := parseReplicationOffset(status, 4)
			index := sort.Search(len(positions), func(index int) bool { return positions[index].offset > offset })
			if index == len(positions) {
				return entry.Last, errors.Join(readError, err)
			}
			return positions[index].tick - 1, errors.Join(readError, err)
		}
		first, firstError := getViewTick()
		reply, replyError := appendRedisValue(nil, server.replies)
		last, lastError := getViewTick()
		entry.view, entry.First, entry.IsFromCopy = Interval{first, last}, first, true
		return reply, errors.Join(firstError, replyError, lastError)
	}))
}

func relayWithDelay(replica, primary net.Conn) error {
	go func() { _, _ = io.Copy(primary, replica) }() // The other direction ends as well.
	buffer := make([]byte, 1<<16)
	for {
		count, err := primary.Read(buffer)
		if err != nil {
			return err
		}
		time.Sleep(replicationDelay)
		if _, err := replica.Write(buffer[:count]); err != nil {
			return err
		}
	}
}
