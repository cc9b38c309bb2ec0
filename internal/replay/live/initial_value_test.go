package live

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

// The read saw the write, but the recording does not exclude that 30 was the initial value.
func TestReadOfTheFirstWriteIsReproduced(t *testing.T) {
	const reply = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 11\r\n\r\n{\"vlan\":30}"
	log := eventtest.NewLog()
	addTimedExchange(addClient(log, "reader"), sqltest.Exchange{Sent: []byte("GET /ports/1 HTTP/1.1\r\nHost: api\r\n\r\n"), Reply: []byte(reply)}, 0, 22)
	addTimedExchange(addClient(log, "other"), sqltest.Exchange{
		Sent: []byte("PATCH /ports/1 HTTP/1.1\r\nHost: api\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{\"mtu\":9}"), Reply: []byte(reply)}, 10, 30)
	addTimedExchange(addClient(log, "writer"), sqltest.Exchange{
		Sent: []byte("PATCH /ports/1 HTTP/1.1\r\nHost: api\r\nContent-Type: application/json\r\nContent-Length: 11\r\n\r\n{\"vlan\":30}"), Reply: []byte(reply)}, 20, 60)
	var vlan atomic.Int32
	vlan.Store(10)
	scratch := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.ContentLength == 11 {
			vlan.Store(30)
		}
		response.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(response, `{"vlan":%d}`, vlan.Load())
	}))
	defer scratch.Close()
	requireVerdict(t, log, scratch.Listener.Addr().String(), true)
}
