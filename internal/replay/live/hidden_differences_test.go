package live

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"reprise/internal/analysis/protocol/grpc"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

func startHTTP2Server(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(handle)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.Listener.Addr().String()
}

// encodeOpenStream is encodeStream without the end of the stream.
func encodeOpenStream(streamID uint32, body string, namesAndValues ...string) string {
	const flagsDistance = 5 // from the payload of a frame
	frames := []byte(encodeStream(streamID, body, namesAndValues...))
	frames[len(frames)-len(body)-flagsDistance] = 0
	return string(frames)
}

func encodeCall(path string, messages ...string) string {
	var body []byte
	for _, message := range messages {
		body = append(body, grpc.FormatMessage([]byte(message))...)
	}
	return http2.ClientPreface + encodeStream(1, string(body), ":method", "POST", ":path", path, "content-type", "application/grpc")
}

func TestAbortedHTTP2UploadIsNotForwarded(t *testing.T) {
	scratch := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("the scratch service got a %s", request.Method)
		}
	})
	requireVerdict(t, newExchangeLog("", http2.ClientPreface+encodeOpenStream(1, "part", ":method", "PUT", ":path", "/a")+
		encodeStream(3, "", ":method", "GET", ":path", "/b"), encodeStream(3, "", ":status", "200")), scratch, true)
}

func TestPartlyReadHTTP2ResponseIsCompared(t *testing.T) {
	scratch := startHTTP2Server(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "first line")
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	for recorded, isReproduced := range map[[2]string]bool{{"200", "first"}: true, {"200", "other"}: false, {"404", "first"}: false} {
		requireVerdict(t, newExchangeLog("", http2.ClientPreface+encodeStream(1, "", ":method", "GET", ":path", "/log"),
			encodeOpenStream(1, recorded[1], ":status", recorded[0])), scratch, isReproduced)
	}
}

func TestGRPCStatusIsCompared(t *testing.T) {
	scratch := startHTTP2Server(t, func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Grpc-Status", "5") })
	for status, isReproduced := range map[string]bool{"5": true, "7": false} {
		const frameHeaderSize, flagsOffset = 9, 4
		frames := []byte(encodeStream(1, "", ":status", "200", "grpc-status", status))
		frames[flagsOffset] |= byte(http2.FlagHeadersEndStream)
		requireVerdict(t, newExchangeLog("", encodeCall("/File/Get", "a"), string(frames[:len(frames)-frameHeaderSize])), scratch, isReproduced)
	}
}

func TestGRPCClientStreamIsRefused(t *testing.T) {
	scratch := startHTTP2Server(t, func(http.ResponseWriter, *http.Request) { t.Error("the scratch service got a call") })
	log := newExchangeLog("", encodeCall("/File/Put", "a", "b"), encodeStream(1, string(grpc.FormatMessage([]byte("ok"))), ":status", "200"))
	if _, err := Prepare(t.Context(), newOptions(t, log, scratch, 0)); err == nil || !strings.Contains(err.Error(), "several messages") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}

func TestCountsInAnEtcdTransactionAreCompared(t *testing.T) {
	scratch := startEtcd(t)
	// A transaction with one count_only range from k to l, and its response without the count.
	const request, succeeded = "\x12\x0a\x0a\x08\x0a\x01k\x12\x01l\x48\x01", "\x0a\x02\x18\x5b\x10\x01\x1a\x04\x0a\x02\x20"
	for count, isReproduced := range map[string]bool{"\x00": true, "\x02": false} {
		response := encodeStream(1, string(grpc.FormatMessage([]byte(succeeded+count))), ":status", "200")
		requireVerdict(t, newExchangeLog("", encodeCall("/etcdserverpb.KV/Txn", request), response), scratch, isReproduced)
	}
}

func TestStatementThatCannotBeUndoneIsNotTriedAgain(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.MySQL), eventtest.NewLog()
	client, process := server.Connect(t), addClient(log, "client")
	addTimedExchange(process, client.Handshake, 0, 1)
	client.RequireStatement("CREATE TABLE vlans (id int PRIMARY KEY) ENGINE MyISAM; INSERT INTO vlans VALUES (10)")
	client.SendStatement("INSERT INTO vlans VALUES (10)")
	addTimedExchange(process, client.ReadReply(), 2, 3)
	client.RequireStatement("DELETE FROM vlans")
	requireVerdict(t, log, server.Address, false)
}

func TestDeletionThatCannotBeUndoneIsNotTriedAgain(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.MySQL), eventtest.NewLog()
	client, process := server.Connect(t), addClient(log, "client")
	addTimedExchange(process, client.Handshake, 0, 1)
	client.RequireStatement("CREATE TABLE vlans (id int PRIMARY KEY) ENGINE MyISAM")
	addTimedExchange(process, client.RequireStatement("DELETE FROM vlans WHERE id = 10"), 2, 3)
	client.RequireStatement("INSERT INTO vlans VALUES (10)")
	requireVerdict(t, log, server.Address, false)
}

func TestRejectedHTTP2UploadIsNotForwarded(t *testing.T) {
	scratch := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("the scratch service got a %s", request.Method)
		}
	})
	requireVerdict(t, newExchangeLog("", http2.ClientPreface+encodeOpenStream(1, "part", ":method", "PUT", ":path", "/a")+
		encodeStream(3, "", ":method", "GET", ":path", "/b"), encodeStream(1, "", ":status", "413")+encodeStream(3, "", ":status", "200")), scratch, true)
}

func TestPartlyReadCompressedResponseIsCompared(t *testing.T) {
	compressPrefix := func(text string) string {
		var compressed strings.Builder
		writer := gzip.NewWriter(&compressed)
		_, _ = io.WriteString(writer, text)
		_ = writer.Flush()
		return compressed.String()
	}
	scratch := startHTTP2Server(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Encoding", "gzip")
		_, _ = io.WriteString(writer, compressPrefix("first line"))
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	http1Server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Encoding", "gzip")
		_, _ = io.WriteString(writer, compressPrefix("first line"))
	}))
	defer http1Server.Close()
	for recorded, isReproduced := range map[string]bool{"first": true, "other": false} {
		log := newExchangeLog("", http2.ClientPreface+encodeStream(1, "", ":method", "GET", ":path", "/log", "accept-encoding", "gzip"),
			encodeOpenStream(1, compressPrefix(recorded), ":status", "200", "content-encoding", "gzip"))
		requireVerdict(t, log, scratch, isReproduced)
		requireVerdict(t, log, http1Server.Listener.Addr().String(), isReproduced)
	}
}

func TestStatusOfEmptyGRPCStreamIsCompared(t *testing.T) {
	const frameHeaderSize, flagsOffset = 9, 4
	frames := []byte(encodeStream(1, "", ":status", "200", "grpc-status", "0"))
	frames[flagsOffset] |= byte(http2.FlagHeadersEndStream)
	for status, isReproduced := range map[string]bool{"0": true, "7": false} {
		scratch := startHTTP2Server(t, func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Grpc-Status", status) })
		requireVerdict(t, newExchangeLog("", encodeCall("/File/List", "a"), string(frames[:len(frames)-frameHeaderSize])), scratch, isReproduced)
	}
}

func TestGRPCServerStreamIsRefused(t *testing.T) {
	scratch := startHTTP2Server(t, func(http.ResponseWriter, *http.Request) { t.Error("the scratch service got a call") })
	log := newExchangeLog("", encodeCall("/File/List", "a"), encodeStream(1, strings.Repeat(string(grpc.FormatMessage([]byte("name"))), 2), ":status", "200"))
	if _, err := Prepare(t.Context(), newOptions(t, log, scratch, 0)); err == nil || !strings.Contains(err.Error(), "several messages") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}
