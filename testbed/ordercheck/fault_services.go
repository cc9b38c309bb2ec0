package ordercheck

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"

	"reprise/testbed/device"
	"reprise/testbed/router"
	"reprise/testbed/services"
	"reprise/testbed/stub"
)

// The assumptions of `reprise edges` that a history can violate.
const noUnrecordedWriter, noCache, noEarlierExpiry = "no_unrecorded_writer", "no_cache", "no_earlier_expiry"

// FaultService is a server of the fault fuzzer, and the requests that scripts send to it.
type FaultService struct {
	Name          string
	start         func(context.Context, *service) (address string, err error)
	readReply     func(replies *bufio.Reader, request []byte) ([]byte, error)
	drawOperation func(*choices) []command
	assumptions   []string
	// setup starts each session, and endSession releases its locks. reset removes all data.
	setup, endSession, reset []command
	// persistKeys removes all times to live, and expireKeys deletes the keys that have one.
	persistKeys, expireKeys []command

	servers       *service
	address       string
	administrator *serverSession
}

// ListFaultServices returns every service, not yet started.
func ListFaultServices() []*FaultService {
	greeting := []command{{}}
	return []*FaultService{
		newRedisService("redis-strings", redisStringTemplates),
		newRedisService("redis-collections", redisCollectionTemplates),
		newRedisService("redis-queues", redisQueueTemplates),
		{
			Name: "postgres", start: startFaultPostgres, readReply: readPostgresReply, assumptions: []string{noUnrecordedWriter, noCache},
			drawOperation: newOperationSource(encodePostgres, slices.Concat(sqlTemplates, postgresTemplates)),
			setup:         []command{{request: []byte("\x00\x00\x00\x26\x00\x03\x00\x00user\x00fleet\x00database\x00postgres\x00\x00")}},
			endSession:    encodeAll(encodePostgres, "ROLLBACK", "SELECT pg_advisory_unlock_all()"),
			reset:         encodeAll(encodePostgres, "DELETE FROM items"),
		},
		{
			Name: "mariadb", start: startFaultMariaDB, readReply: readMariaDBReply, assumptions: []string{noUnrecordedWriter, noCache},
			drawOperation: newOperationSource(encodeMariaDB, slices.Concat(sqlTemplates, mariadbTemplates)),
			setup:         slices.Concat(greeting, []command{encodeMariaDBLogin()}),
			endSession:    encodeAll(encodeMariaDB, "ROLLBACK", "SELECT RELEASE_ALL_LOCKS()"),
			reset:         encodeAll(encodeMariaDB, "DELETE FROM items"),
		},
		{
			Name: "rest", start: startFaultREST, readReply: readHTTPReply, assumptions: []string{noUnrecordedWriter, noCache},
			drawOperation: newOperationSource(encodeHTTP, restTemplates),
			reset:         encodeAll(encodeHTTP, "DELETE /leases/1", "DELETE /leases/2"),
		},
		{
			Name: "etcd", start: startFaultEtcd, readReply: readHTTPReply, assumptions: []string{noUnrecordedWriter},
			drawOperation: newOperationSource(encodeEtcd, etcdTemplates),
			reset:         encodeAll(encodeEtcd, `deleterange {"key":<k>,"range_end":<l>}`),
		},
		{
			Name: "device", start: startFaultDevice, readReply: readLineReply, assumptions: []string{noUnrecordedWriter},
			drawOperation: newOperationSource(encodeLine, deviceTemplates), reset: encodeAll(encodeLine, "set mtu1 1", "set mtu2 2"),
		},
		{
			Name: "router", start: startFaultRouter, readReply: readPromptReply, assumptions: []string{noUnrecordedWriter},
			drawOperation: newOperationSource(encodeLine, routerTemplates),
			setup:         slices.Concat(greeting, encodeAll(encodeLine, "admin", "example")),
			reset: encodeAll(encodeLine, "configure terminal", "interface Gi0/1", "no mtu", "no description",
				"interface Gi0/2", "no mtu", "no description", "end"),
		},
	}
}

func newRedisService(name string, templates []string) *FaultService {
	applyToExpiringKeys := func(commandName string) []command {
		return encodeAll(encodeRedis,
			"EVAL for~_,key~in~ipairs(redis.call('KEYS','*'))~do~"+
				"if~redis.call('TTL',key)>=0~then~redis.call(ARGV[1],key)~end~end 0 "+commandName)
	}
	return &FaultService{
		Name: name, start: startFaultRedis, drawOperation: newOperationSource(encodeRedis, templates),
		readReply:   func(replies *bufio.Reader, _ []byte) ([]byte, error) { return appendRedisValue(nil, replies) },
		assumptions: []string{noUnrecordedWriter, noCache, noEarlierExpiry},
		reset:       encodeAll(encodeRedis, "FLUSHDB"), persistKeys: applyToExpiringKeys("PERSIST"), expireKeys: applyToExpiringKeys("DEL"),
	}
}

// StartServer starts the real server. After a success, the caller must call StopServer.
func (f *FaultService) StartServer(ctx context.Context) (err error) {
	f.servers = &service{}
	f.address, err = f.start(ctx, f.servers)
	if err == nil {
		f.administrator, err = f.openSession()
	}
	if err == nil {
		f.servers.closers = append([]io.Closer{f.administrator}, f.servers.closers...)
		err = f.administrator.executeCommands(f.setup)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", f.Name, err), f.StopServer())
	}
	return nil
}

// StopServer stops the server and deletes its files.
func (f *FaultService) StopServer() error { return f.servers.stopServers() }

func startFaultRedis(ctx context.Context, s *service) (string, error) {
	port, err := s.startRedisServer(ctx, []string{"PING"})
	return "127.0.0.1:" + port, err
}

const faultSchema = "CREATE TABLE items (id integer PRIMARY KEY, v integer, w integer DEFAULT 1);"

func startFaultPostgres(ctx context.Context, s *service) (string, error) {
	port, err := s.startPostgresServer(ctx, faultSchema)
	return "127.0.0.1:" + port, err
}

// startFaultMariaDB selects an isolation level without gap locks, which the generator does not model.
// The generator runs other sessions between a greeting and its login, so the server must not end a login after its default of 10 s.
func startFaultMariaDB(ctx context.Context, s *service) (string, error) {
	port, err := s.startMariaDBServer(ctx, faultSchema+"SET GLOBAL TRANSACTION ISOLATION LEVEL READ COMMITTED; SET GLOBAL connect_timeout = 3600;")
	return "127.0.0.1:" + port, err
}

func startFaultEtcd(ctx context.Context, s *service) (string, error) {
	set, err := services.Start(ctx, services.Etcd)
	if err != nil {
		return "", err
	}
	s.closers = append(s.closers, closerFunc(set.Stop))
	return strings.TrimPrefix(set.GetVariable("ETCD_URL"), "http://"), nil
}

func startFaultREST(_ context.Context, s *service) (string, error) {
	socket, err := s.listenOnLoopback()
	if err != nil {
		return "", err
	}
	var mutex sync.Mutex
	api := newInventory()
	s.serveHTTP(socket, func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var body Row
		s.addError(json.NewDecoder(request.Body).Decode(&body))
		status, result := api.applyRequest(&exchange{}, writer.Header(), request, body)
		writer.Header().Set("Content-Type", "application/json")
		writer.Header()["Date"] = nil // so that the bytes follow from the seed
		writer.WriteHeader(status)
		s.addError(json.NewEncoder(writer).Encode(result))
	})
	return socket.Addr().String(), nil
}

func (s *service) addStub(server *stub.Server, err error) (string, error) {
	if err != nil {
		return "", err
	}
	s.closers = append(s.closers, server)
	return server.GetAddress(), nil
}

func startFaultDevice(_ context.Context, s *service) (string, error) {
	return s.addStub(device.Start(stub.Config{}, ""))
}

func startFaultRouter(_ context.Context, s *service) (string, error) {
	return s.addStub(router.StartTelnet(stub.Config{}))
}

func encodePostgres(statement string) command {
	const lengthSize = 4
	return command{request: fmt.Appendf(binary.BigEndian.AppendUint32([]byte{'Q'}, uint32(lengthSize+len(statement)+1)), "%s\x00",
		statement)}
}

func readPostgresReply(replies *bufio.Reader, _ []byte) (reply []byte, err error) {
	for {
		message, err := readPostgresMessage(replies, 1)
		reply = append(reply, message...)
		if err != nil || message[0] == 'Z' {
			return reply, err
		}
	}
}

func encodeMariaDBPacket(sequenceNumber uint32, body []byte) command {
	return command{request: append(binary.LittleEndian.AppendUint32(nil, sequenceNumber<<24|uint32(len(body))), body...)}
}

func encodeMariaDB(statement string) command {
	return encodeMariaDBPacket(0, append([]byte{commandQuery}, statement...))
}

// encodeMariaDBLogin returns a HandshakeResponse41 with an empty password.
func encodeMariaDBLogin() command {
	const longPassword, connectWithDatabase, protocol41, secureConnection = 0x1, 0x8, 0x200, 0x8000
	const maxPacketSize, utf8Collation, fillerSize = 1 << 24, 33, 23
	body := binary.LittleEndian.AppendUint32(nil, longPassword|connectWithDatabase|protocol41|secureConnection)
	body = append(binary.LittleEndian.AppendUint32(body, maxPacketSize), utf8Collation)
	return encodeMariaDBPacket(1, slices.Concat(body, make([]byte, fillerSize), []byte("fleet\x00\x00fleet\x00")))
}

func readMariaDBReply(replies *bufio.Reader, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return readMariaDBPacket(replies)
	}
	reply, err := exchangeMariaDB(io.Discard, replies, nil)
	return reply.bytes, err
}

func readHTTPReply(replies *bufio.Reader, _ []byte) ([]byte, error) {
	response, err := http.ReadResponse(replies, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return httputil.DumpResponse(response, true)
}

func readLineReply(replies *bufio.Reader, _ []byte) ([]byte, error) { return replies.ReadBytes('\n') }

func readPromptReply(replies *bufio.Reader, _ []byte) (reply []byte, err error) {
	for !bytes.HasSuffix(reply, []byte("#")) && !bytes.HasSuffix(reply, []byte(": ")) {
		character, err := replies.ReadByte()
		if err != nil {
			return nil, err
		}
		reply = append(reply, character)
	}
	return reply, nil
}
