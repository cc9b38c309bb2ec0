package ordercheck

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"reprise/testbed/services"
)

type connectionKey struct{}

// serveHTTP serves HTTP/1.1 and HTTP/2 without TLS until the service stops.
func (s *service) serveHTTP(socket net.Listener, handler http.HandlerFunc) {
	server := &http.Server{
		Handler: handler, Protocols: &http.Protocols{}, ReadHeaderTimeout: time.Minute,
		ConnContext: func(ctx context.Context, client net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, client)
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	s.closers = append(s.closers, server)
	go func() { _ = server.Serve(socket) }() // It ends with an error when it is closed.
}

// startHTTPProxy opens an address whose requests forward answers. A client sends one request at a time.
func (s *service) startHTTPProxy(forward func(*exchange, http.ResponseWriter, *http.Request) error) error {
	socket, err := s.addAddress()
	if err != nil {
		return err
	}
	s.serveHTTP(socket, func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		entry, recorder := request.Context().Value(connectionKey{}).(*connection).addExchange(0), httptest.NewRecorder()
		s.addError(cmp.Or(err, forward(entry, recorder, request)))
		response := recorder.Result()
		defer response.Body.Close()
		entry.setText(fmt.Sprintf("%s %s %s", request.Method, request.URL, body), fmt.Sprintf("%d %s", recorder.Code, recorder.Body))
		maps.Copy(writer.Header(), response.Header)
		writer.WriteHeader(response.StatusCode)
		if recorder.Body.Len() > 0 {
			_, err = writer.Write(recorder.Body.Bytes())
			s.addError(err)
		}
		for name, values := range response.Trailer {
			writer.Header()[http.TrailerPrefix+name] = values
		}
	})
	return nil
}

func (s *service) newReverseProxy(port string, usesHTTP2 bool) *httputil.ReverseProxy {
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxIdleConnsPerHost: 64, DisableCompression: true}
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	return &httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: "127.0.0.1:" + port})
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { s.addError(err) },
	}
}

// startEtcd forwards one request at a time, so the truth does not depend on the revisions in the replies.
func startEtcd(ctx context.Context, s *service) error {
	servers, err := services.Start(ctx, services.Etcd)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, closerFunc(servers.Stop))
	port := strings.TrimPrefix(servers.GetVariable("ETCD_URL"), "http://127.0.0.1:")
	proxies := map[int]http.Handler{1: s.newReverseProxy(port, false), 2: s.newReverseProxy(port, true)}
	for id := 0; id < 10; id += 2 {
		pair := map[string]any{"key": fmt.Appendf(nil, "/ports/%03d", id), "value": []byte("spare")}
		if err := callEtcd(proxies[1], "put", pair, new(any)); err != nil {
			return err
		}
	}
	return s.startHTTPProxy(func(entry *exchange, writer http.ResponseWriter, request *http.Request) error {
		return s.runExclusively(entry, func() (err error) {
			if strings.HasSuffix(strings.ToLower(request.URL.Path), "/deleterange") {
				entry.existingKeys, err = listEtcdKeys(proxies[1])
			}
			proxies[request.ProtoMajor].ServeHTTP(writer, request)
			return err
		})
	})
}

func callEtcd(gateway http.Handler, method string, arguments map[string]any, result any) error {
	body, err := json.Marshal(arguments)
	if err != nil {
		return err
	}
	reply := httptest.NewRecorder()
	gateway.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/v3/kv/"+method, bytes.NewReader(body)))
	if reply.Code != http.StatusOK {
		return fmt.Errorf("etcd answered %s with status %d: %s", method, reply.Code, reply.Body)
	}
	return json.Unmarshal(reply.Body.Bytes(), result)
}

func listEtcdKeys(gateway http.Handler) (keys []string, err error) {
	var result struct{ Kvs []struct{ Key []byte } }
	err = callEtcd(gateway, "range", map[string]any{"key": []byte("/"), "range_end": []byte("0"), "keys_only": true}, &result)
	for _, pair := range result.Kvs {
		keys = append(keys, string(pair.Key))
	}
	return keys, err
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }
