package web

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed" // for the template
	"html/template"
	"net/http"
	"slices"
	"strings"
	"sync"

	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
)

// maxTimelineCount bounds the open recordings. Opening another closes the one that was opened first.
const maxTimelineCount = 8

//go:embed failures.html
var failuresTemplate string

// FleetOptions configure a FleetServer.
type FleetOptions struct {
	ListGroups func(ctx context.Context) ([]triage.Group, error)
	// ServeRun opens a run, passes its page to serve, and closes both when that returns.
	ServeRun func(runName string, serve func(*Server)) error
}

// FleetServer is the http.Handler of the groups of failures, and of the timelines to which they link.
type FleetServer struct {
	options FleetOptions
	token   string
	routes  *http.ServeMux
	tasks   sync.WaitGroup

	mutex     sync.Mutex
	timelines []*openTimeline
}

type openTimeline struct {
	server *Server
	// users counts its requests, and its membership in FleetServer.timelines.
	users sync.WaitGroup
}

// NewFleetServer returns a server, which the caller closes.
func NewFleetServer(options FleetOptions) *FleetServer {
	server := &FleetServer{options: options, token: rand.Text(), routes: http.NewServeMux()}
	server.routes.Handle("GET /static/", http.FileServerFS(embeddedFiles))
	server.routes.HandleFunc("GET /{$}", server.serveGroups)
	server.routes.HandleFunc("GET /timeline", server.redirectToTimeline)
	return server
}

// GetPath returns the path of the page, which holds the token.
func (s *FleetServer) GetPath() string { return "/" + s.token + "/" }

func (s *FleetServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	given, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if timeline := s.useTimeline(func(server *Server) bool { return isToken(given, server.token) }); timeline != nil {
		defer timeline.users.Done()
		timeline.server.ServeHTTP(writer, request)
		return
	}
	serveWithToken(s.token, s.routes, writer, request)
}

// useTimeline returns nil or a timeline whose users include the caller.
func (s *FleetServer) useTimeline(matches func(*Server) bool) *openTimeline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.timelines, func(timeline *openTimeline) bool { return matches(timeline.server) })
	if index < 0 {
		return nil
	}
	s.timelines[index].users.Add(1)
	return s.timelines[index]
}

func (s *FleetServer) serveGroups(writer http.ResponseWriter, request *http.Request) {
	const maxLinkCount = 50
	page := template.Must(template.New("").Funcs(template.FuncMap{
		"formatTime": display.FormatTime,
		"listLatest": func(failures []triage.Failure) []triage.Failure {
			latest := slices.Clone(failures[max(len(failures)-maxLinkCount, 0):])
			slices.Reverse(latest)
			return latest
		},
	}).Parse(failuresTemplate))
	var content bytes.Buffer
	groups, err := s.options.ListGroups(request.Context())
	if err == nil {
		err = page.Execute(&content, groups)
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = content.WriteTo(writer) // it fails only if the browser has gone
}

func (s *FleetServer) redirectToTimeline(writer http.ResponseWriter, request *http.Request) {
	path, err := s.openTimeline(request.URL.Query().Get("run"))
	if err != nil {
		writeError(writer, err)
		return
	}
	http.Redirect(writer, request, path, http.StatusFound)
}

func (s *FleetServer) openTimeline(runName string) (path string, err error) {
	if timeline := s.useTimeline(func(server *Server) bool { return server.runName == runName }); timeline != nil {
		defer timeline.users.Done()
		return timeline.server.GetPath(), nil
	}
	opened, ended := make(chan string), make(chan error, 1)
	s.tasks.Go(func() {
		ended <- s.options.ServeRun(runName, func(server *Server) {
			timeline := &openTimeline{server: server}
			timeline.users.Add(1)
			s.replaceTimelines(maxTimelineCount, timeline)
			opened <- server.GetPath()
			timeline.users.Wait()
		})
	})
	select {
	case path = <-opened:
	case err = <-ended:
	}
	return path, err
}

// replaceTimelines adds some, and releases all but the last keptCount.
func (s *FleetServer) replaceTimelines(keptCount int, added ...*openTimeline) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.timelines = append(s.timelines, added...); len(s.timelines) > keptCount; s.timelines = s.timelines[1:] {
		s.timelines[0].users.Done()
	}
}

// Close closes all recordings. No request may be in progress.
func (s *FleetServer) Close() {
	s.replaceTimelines(0)
	s.tasks.Wait()
}
