package live

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/grpc"
	"reprise/internal/analysis/protocol/http2"
	"reprise/internal/analysis/protocol/rest"
)

// http2Client forwards the requests that were recorded in HTTP/2, without TLS. Their frames belong
// to the recorded connection, so each request is encoded anew.
type http2Client struct {
	once sync.Once
	// transport is nil if the scratch service speaks only HTTP/1.1, as one behind a TLS proxy often does.
	transport *http.Transport
}

func (r *route) getHTTP2Transport(ctx context.Context) *http.Transport {
	r.http2.once.Do(func() {
		if !r.acceptsHTTP2(ctx) {
			return
		}
		r.http2.transport = &http.Transport{Protocols: new(http.Protocols), DisableCompression: true,
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) { return r.dialScratch(ctx, network) }}
		r.http2.transport.Protocols.SetUnencryptedHTTP2(true)
		context.AfterFunc(ctx, r.http2.transport.CloseIdleConnections)
	})
	return r.http2.transport
}

// acceptsHTTP2 reports whether the scratch service answers the preface with a SETTINGS frame.
func (r *route) acceptsHTTP2(ctx context.Context) bool {
	const emptySettings, typeOffset = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", 3
	socket, err := r.dialScratch(ctx, "tcp")
	if err != nil {
		return false
	}
	defer socket.Close()
	header := make([]byte, len(emptySettings))
	if err = socket.SetDeadline(time.Now().Add(dialTimeout)); err == nil {
		_, err = io.WriteString(socket, http2.Preface+emptySettings)
	}
	if err == nil {
		_, err = io.ReadFull(socket, header)
	}
	return err == nil && header[typeOffset] == emptySettings[typeOffset]
}

// exchangeHTTP2 takes a request and returns its response in the form of HTTP/1.1.
func exchangeHTTP2(ctx context.Context, transport *http.Transport, sent []byte, maxBodySize int, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(sent)))
	if err != nil {
		return nil, err
	}
	request.RequestURI, request.URL.Scheme, request.URL.Host = "", "http", "scratch"
	if !httpguts.ValidHostHeader(request.Host) { // gRPC clients may send a URL, which the transport refuses
		request.Host = ""
	}
	response, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	exchange := rest.Exchange{Response: response}
	if maxBodySize < protocol.MaxBufferedSize {
		exchange.ResponseBody, err = rest.ReadBodyPrefix(response.Header, response.Body, maxBodySize)
		return exchange.FormatResponse(), err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(maxBodySize)))
	exchange.SetResponseBody(body)
	if grpc.IsCall(request.Header) && len(body) == 0 {
		exchange.Response = new(grpc.NewErrorResponse(cmp.Or(response.Header.Get("Grpc-Status"), response.Trailer.Get("Grpc-Status")),
			cmp.Or(grpc.GetErrorText(response.Header), grpc.GetErrorText(response.Trailer))))
	}
	return exchange.FormatResponse(), err
}
