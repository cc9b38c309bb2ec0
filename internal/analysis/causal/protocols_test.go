package causal_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/stub"
)

// Real HTTP servers and SNMP agents do not report the order of their effects, so these two stand for them.

// startRESTServer stores the body of each PUT under its path.
func startRESTServer(config stub.Config) (*stub.Server, error) {
	bodies := map[string][]byte{}
	return stub.Start(config, func(session *stub.Session) {
		for reader := bufio.NewReader(session.Connection); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			body, _ := io.ReadAll(request.Body) // the client reports a broken connection
			if !session.Apply([][]byte{[]byte(request.Method), []byte(request.URL.Path)}, func() {
				if request.Method == http.MethodPut {
					bodies[request.URL.Path] = body
				}
				body = bodies[request.URL.Path]
			}) {
				return
			}
			status := http.StatusOK
			if body == nil {
				status = http.StatusNotFound
			}
			fmt.Fprintf(session.Connection, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\n\r\n%s", status, http.StatusText(status), len(body), body)
		}
	})
}

// snmpAgent answers GET and SET of one variable, with a random delay before and after the effect.
type snmpAgent struct {
	socket        net.PacketConn
	mutex         sync.Mutex
	variables     map[string]gosnmp.SnmpPDU
	requestCounts map[string]int // by client
	truth         []trueRequest
}

func (a *snmpAgent) answerRequest(datagram []byte, client net.Addr) error {
	packet, err := new(gosnmp.GoSNMP).SnmpDecodePacket(datagram)
	if err != nil {
		return err
	}
	time.Sleep(rand.N(maxServiceDelay / 2))
	a.applyRequest(&packet.Variables[0], client.String(), packet.PDUType == gosnmp.SetRequest)
	time.Sleep(rand.N(maxServiceDelay / 2))
	packet.PDUType = gosnmp.GetResponse
	if datagram, err = packet.MarshalMsg(); err == nil {
		_, err = a.socket.WriteTo(datagram, client)
	}
	return err
}

func (a *snmpAgent) applyRequest(variable *gosnmp.SnmpPDU, client string, isWrite bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if stored, exists := a.variables[variable.Name]; isWrite {
		a.variables[variable.Name] = *variable
	} else if exists {
		*variable = stored
	} else {
		variable.Type = gosnmp.NoSuchInstance
	}
	a.requestCounts[client]++
	a.truth = append(a.truth, trueRequest{client, a.requestCounts[client], variable.Name, isWrite})
}

func TestAccuracyAgainstSNMPAgent(t *testing.T) {
	t.Parallel()
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	agent := &snmpAgent{socket: socket, variables: map[string]gosnmp.SnmpPDU{}, requestCounts: map[string]int{}}
	var serving sync.WaitGroup
	stopAgent := func() { _ = socket.Close(); serving.Wait() }
	defer stopAgent()
	serving.Go(func() {
		for {
			buffer := make([]byte, 512)
			size, client, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			serving.Go(func() {
				if err := agent.answerRequest(buffer[:size], client); err != nil && !errors.Is(err, net.ErrClosed) {
					t.Error(err)
				}
			})
		}
	})
	log, _ := recordClients(t, testcluster.Start(t), "snmp", socket.LocalAddr().String())
	stopAgent()
	scoreIndex(t, log, agent.truth).requirePrecision(t)
}

// The times suggest that the read came first. Its value shows that it did not, for the document and its members alike.
func TestDocumentIsOrderedAsAWhole(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", "10.0.0.100:80"), s.addClient("q", "10.0.0.1", "10.0.0.100:80")
	const document = "Content-Length: 13\r\n\r\n" + `{"a":1,"b":2}`
	q.addExchange("miss", 0, 5, "GET /port HTTP/1.1\r\n\r\n", "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
	q.addExchange("get", 10, 40, "GET /port HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n"+document)
	p.addExchange("put", 20, 50, "PUT /port HTTP/1.1\r\n"+document, "HTTP/1.1 204 No Content\r\n\r\n")
	s.requireEdges(t, "miss -> put read_write likely", "put -> get write_read proven")
}

func TestEqualIDsAndTagsDoNotLinkCollections(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", "10.0.0.100:80"), s.addClient("q", "10.0.0.1", "10.0.0.100:80")
	formatReply := func(member string) string {
		return "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 14\r\n\r\n" + `{"id":7,"` + member + `":1}`
	}
	p.addExchange("job", 0, 5, "PUT /jobs/7 HTTP/1.1\r\nContent-Length: 7\r\n\r\n"+`{"a":1}`, formatReply("a"))
	q.addExchange("port", 10, 15, "GET /ports/7 HTTP/1.1\r\n\r\n", formatReply("b"))
	q.addExchange("change", 20, 25, "PUT /ports/7 HTTP/1.1\r\nContent-Length: 7\r\n\r\n"+`{"b":1}`, formatReply("b"))
	s.requireEdges(t)
}
