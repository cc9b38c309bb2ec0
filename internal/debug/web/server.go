// Package web serves the timeline of one recording to a browser.
//
// The page is plain HTML, CSS and JavaScript, embedded in the binary, and draws on a canvas.
// It requests only the lanes and the time window that are visible, at a level of detail that
// fits the screen, so the size of a response does not depend on the size of the run.
//
// Every URL starts with a random token, since other users of the machine can reach a loopback
// port and a recording holds secrets. A cookie would not do: browsers send it to every port.
// Recorded text reaches the page only as JSON strings, which the page sets as text content.
package web

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/debug/timeline"
	"reprise/internal/recording"
)

//go:embed static
var embeddedFiles embed.FS

// Server is the http.Handler of one recording.
type Server struct {
	timeline  *timeline.Timeline
	explainer *explain.Explainer
	runName   string
	selected  []int
	token     string
	routes    *http.ServeMux
	// origin is the start of the run. Times in the API are milliseconds since then.
	origin time.Time

	// explainFailure computes its result once, and starts before the browser asks for it.
	explainFailure func() (*explanationResponse, error)
	cancel         context.CancelFunc
	// background must end before the recording is closed.
	background sync.WaitGroup

	replays replayTable
}

// NewServer returns a server for the selected processes. The caller closes it.
func NewServer(ctx context.Context, analyzer *inspect.Analyzer, runName string, selected []int) (*Server, error) {
	staticFiles, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		return nil, err
	}
	server := &Server{timeline: timeline.New(analyzer), explainer: player.NewExplainer(analyzer), runName: runName, selected: selected, token: rand.Text(), routes: http.NewServeMux()}
	server.origin, _ = analyzer.GetRunSpan()
	server.routes.Handle("GET /", http.FileServerFS(staticFiles))
	server.routes.HandleFunc("GET /api/perfetto", server.servePerfetto)
	for pattern, compute := range map[string]func(context.Context, *query) (any, error){
		"GET /api/run":      server.getRun,
		"GET /api/why":      server.getExplanation,
		"GET /api/window":   server.getWindow,
		"GET /api/access":   server.getAccess,
		"GET /api/search":   server.getMatches,
		"GET /api/neighbor": server.getNeighbor,
		"POST /api/close":   server.closeReplay,
		"POST /api/replay":  server.moveReplay,
	} {
		server.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			response, err := compute(request.Context(), &query{server: server, request: request})
			if err != nil {
				writeError(writer, err)
				return
			}
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(response) // it fails only if the browser has gone
		})
	}
	ctx, server.cancel = context.WithCancel(ctx)
	server.explainFailure = sync.OnceValues(func() (*explanationResponse, error) {
		return server.buildExplanation(ctx, server.explainer.ExplainFailure)
	})
	server.background.Go(func() { _, _ = server.explainFailure() }) // api/why reports the error
	server.preloadLanes(ctx, server.listFirstLanes())
	return server, nil
}

// listFirstLanes returns the processes that the page probably shows first.
func (s *Server) listFirstLanes() []int {
	const minLaneCount, maxLaneCount = 4, 12
	firstLaneCount := min(max(runtime.GOMAXPROCS(0)/2, minLaneCount), maxLaneCount) // a lane takes two cores, and the explanation comes first
	processIndexes := slices.Clone(s.selected[:min(len(s.selected), firstLaneCount)])
	if failures := s.explainer.ListFailures(); len(failures) > 0 {
		processIndexes = append(processIndexes, failures[0].Process)
	}
	return processIndexes
}

// preloadLanes builds lanes in the background. api/window reports any error.
func (s *Server) preloadLanes(ctx context.Context, processIndexes []int) {
	s.background.Go(func() { _ = s.timeline.LoadLanes(ctx, processIndexes) })
}

// GetPath returns the path of the page, which holds the token.
func (s *Server) GetPath() string { return "/" + s.token + "/" }

// Close ends the replays that the page started.
func (s *Server) Close() error {
	s.cancel()
	s.background.Wait()
	return s.replays.closeAll()
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	serveWithToken(s.token, s.routes, writer, request)
}

// errInvalidParameter marks an error of the request rather than of the server.
var errInvalidParameter = errors.New("invalid parameter")

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusInternalServerError
	if errors.Is(err, errInvalidParameter) {
		status = http.StatusBadRequest
	}
	http.Error(writer, err.Error(), status)
}

// query parses the parameters of a request and keeps the first error.
type query struct {
	server  *Server
	request *http.Request
	err     error
}

func (q *query) getText(name string) string { return q.request.URL.Query().Get(name) }

func (q *query) parseNumber(name, text string, minimum, maximum float64) float64 {
	number, err := strconv.ParseFloat(text, 64)
	if err == nil && number >= minimum && number <= maximum {
		return number
	}
	if q.err == nil {
		q.err = fmt.Errorf("%w: %s is %q, expected a number from %g to %g", errInvalidParameter, name, text, minimum, maximum)
	}
	return minimum
}

func (q *query) getInteger(name string, minimum, maximum int) int {
	return int(q.parseNumber(name, q.getText(name), float64(minimum), float64(maximum)))
}

// getTimeRange parses start and end.
func (q *query) getTimeRange() (start, end time.Time) {
	const maxMilliseconds = 1e11 // three years
	startOffset := q.parseNumber("start", q.getText("start"), -maxMilliseconds, maxMilliseconds)
	endOffset := q.parseNumber("end", q.getText("end"), startOffset, maxMilliseconds)
	return q.server.origin.Add(time.Duration(startOffset * 1e6)), q.server.origin.Add(time.Duration(endOffset * 1e6))
}

// getList splits a parameter at its commas.
func (q *query) getList(name string) []string {
	const maxElementCount = 128
	elements := strings.FieldsFunc(q.getText(name), func(character rune) bool { return character == ',' })
	if len(elements) > maxElementCount && q.err == nil {
		q.err = fmt.Errorf("%w: %s has %d elements and the limit is %d", errInvalidParameter, name, len(elements), maxElementCount)
	}
	return elements
}

func (q *query) parseProcess(text string) int {
	return int(q.parseNumber("process", text, 0, float64(len(q.server.timeline.Processes)-1)))
}

// getProcesses parses a list of process indexes.
func (q *query) getProcesses(name string) (processIndexes []int) {
	for _, text := range q.getList(name) {
		processIndexes = append(processIndexes, q.parseProcess(text))
	}
	return processIndexes
}

// getProcessesOrAll is getProcesses, for which an empty list means every process of the page.
func (q *query) getProcessesOrAll(name string) []int {
	if processIndexes := q.getProcesses(name); len(processIndexes) > 0 {
		return processIndexes
	}
	return q.server.selected
}

func (q *query) parseAccessID(processText, accessText string) causal.AccessID {
	id := causal.AccessID{Process: q.parseProcess(processText)}
	if q.err == nil {
		id.Number = uint64(q.parseNumber("access", accessText, 1, float64(recording.GetLastAccess(&q.server.timeline.Processes[id.Process]))))
	}
	return id
}

// getAccessID parses process and access.
func (q *query) getAccessID() causal.AccessID {
	return q.parseAccessID(q.getText("process"), q.getText("access"))
}

// getAccessIDs parses a list of INDEX:NUMBER.
func (q *query) getAccessIDs(name string) (ids []causal.AccessID) {
	for _, text := range q.getList(name) {
		processText, accessText, _ := strings.Cut(text, ":")
		ids = append(ids, q.parseAccessID(processText, accessText))
	}
	return ids
}

// getOffset converts an instant to milliseconds since the start of the run.
func (s *Server) getOffset(instant time.Time) float64 { return s.getUnixOffset(instant.UnixNano()) }

func (s *Server) getUnixOffset(nanoseconds int64) float64 {
	return float64(nanoseconds-s.origin.UnixNano()) / 1e6
}

// getOptionalOffset returns nil, which JSON omits, for 0.
func (s *Server) getOptionalOffset(nanoseconds int64) *float64 {
	if nanoseconds == 0 {
		return nil
	}
	return new(s.getUnixOffset(nanoseconds))
}
