package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/web"
	"reprise/internal/model/display"
	"reprise/internal/model/event/eventtest"
)

func newServer(t *testing.T) *web.Server {
	t.Helper()
	log := eventtest.NewLog()
	payload := "token=hunter2\n" + strings.Repeat(".", 5000) + "core-17"
	server := log.AddScript("server", "10.0.0.2").ListenSocket(3, "10.0.0.2:80")
	log.AddScript("client", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.2:80").SendPayload(3, payload).ExitProcess(0)
	server.AcceptConnection(3, 4, "10.0.0.2:80", "10.0.0.1:5000").ReceivePayload(4, payload).ExitProcess(0)
	index, err := causal.Open(t.Context(), log, causal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = index.Close() })
	engine, err := inspect.NewEngine(t.Context(), log, display.Formatter{})
	if err != nil {
		t.Fatal(err)
	}
	page, err := web.NewServer(t.Context(), inspect.NewAnalyzer(engine, index), "run", []int{0, 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = page.Close() })
	return page
}

func sendRequest(t *testing.T, server *web.Server, method, path string) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	server.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, http.NoBody))
	return response
}

func TestResponses(t *testing.T) {
	server := newServer(t)
	prefix := server.GetPath()
	for _, test := range []struct {
		method, path string
		status       int
		text         string
	}{
		{"GET", "/", http.StatusForbidden, "token"},
		{"GET", "/api/run", http.StatusForbidden, "token"},
		{"GET", newServer(t).GetPath() + "api/run", http.StatusForbidden, "token"},
		{"GET", prefix, http.StatusOK, "<canvas"},
		{"GET", prefix + "api/why", http.StatusOK, "null"},
		{"GET", prefix + "api/access?process=1&access=4", http.StatusOK, "token=***"},
		{"GET", prefix + "api/access?process=1&access=4&searched=CORE", http.StatusOK, "core-17"},
		{"GET", prefix + "api/search?text=TOKEN", http.StatusOK, "server:6"},
		{"GET", prefix + "api/access?process=2&access=1", http.StatusBadRequest, `process is "2"`},
		{"GET", prefix + "api/access?process=0&access=99", http.StatusBadRequest, `access is "99"`},
		{"GET", prefix + "api/window?processes=0&bins=10&start=NaN&end=1", http.StatusBadRequest, `start is "NaN"`},
		{"GET", prefix + "api/window?processes=0&bins=10&start=2&end=1", http.StatusBadRequest, `end is "1"`},
		{"GET", prefix + "api/window?processes=0&bins=1e9&start=0&end=1", http.StatusBadRequest, `bins is "1e9"`},
		{"POST", prefix + "api/replay?action=jump", http.StatusBadRequest, `action is "jump"`},
	} {
		response := sendRequest(t, server, test.method, test.path)
		if body := response.Body.String(); response.Code != test.status || !strings.Contains(body, test.text) || strings.Contains(body, "hunter2") {
			t.Errorf("%s %s returned %d %q, expected %d with %q", test.method, test.path, response.Code, body, test.status, test.text)
		}
	}
}

func TestPerfettoTraceHasSlicesAndPairedFlows(t *testing.T) {
	server := newServer(t)
	var trace struct {
		Events []struct {
			Phase string `json:"ph"`
		} `json:"traceEvents"`
	}
	if err := json.Unmarshal(sendRequest(t, server, "GET", server.GetPath()+"api/perfetto?processes=0,1&start=0&end=1000").Body.Bytes(), &trace); err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for _, traced := range trace.Events {
		counts[traced.Phase]++
	}
	// Twelve accesses, and the edges listen-connect, connect-accept and send-receive.
	if counts["X"] != 12 || counts["s"] != 3 || counts["f"] != 3 || counts["M"] != 2 {
		t.Errorf("events by phase are %v", counts)
	}
}
