package web

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"sync"

	"reprise/internal/debug/triage"
	"reprise/internal/model/event"
)

// maxTimelineCount bounds the open recordings. Opening another closes the one that was opened first, until its page
// makes a request.
const maxTimelineCount = 8

// FleetOptions configure a FleetServer.
type FleetOptions struct {
	// ListGroups passes to notify each reason why its result may be incomplete.
	ListGroups func(ctx context.Context, notify func(string)) ([]triage.Group, error)
	// ServeRun opens a run, passes its page and the ID of its recording to serve, and closes both when that returns.
	ServeRun func(runName string, serve func(*Server, event.Hash)) error
}

// FleetServer is the http.Handler of the groups of failures, and of the timelines to which they link.
type FleetServer struct {
	options FleetOptions
	token   string
	routes  *http.ServeMux
	tasks   sync.WaitGroup

	mutex     sync.Mutex
	timelines []*openTimeline
	// addresses has each timeline that was ever opened.
	addresses []timelineAddress
}

// timelineAddress names a recording, since a run can grow, or be removed and recorded again.
type timelineAddress struct {
	runName     string
	recordingID event.Hash
	token       string
}

type openTimeline struct {
	server  *Server
	address timelineAddress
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
	hasToken := func(address timelineAddress) bool { return isToken(given, address.token) }
	address, isKnown := s.findAddress(hasToken)
	if !isKnown {
		serveWithToken(s.token, s.routes, writer, request)
		return
	}
	timeline := s.useTimeline(hasToken)
	if timeline == nil {
		var err error
		if timeline, err = s.openTimeline(address.runName); err != nil {
			writeError(writer, err)
			return
		}
	}
	defer timeline.users.Done()
	if timeline.address != address {
		http.Error(writer, "The run has changed. Open it again from the page of the failures.", http.StatusGone)
		return
	}
	timeline.server.ServeHTTP(writer, request)
}

func (s *FleetServer) findAddress(matches func(timelineAddress) bool) (address timelineAddress, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.addresses, matches); index >= 0 {
		return s.addresses[index], true
	}
	return address, false
}

// useTimeline returns nil or a timeline whose users include the caller.
func (s *FleetServer) useTimeline(matches func(timelineAddress) bool) *openTimeline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.timelines, func(timeline *openTimeline) bool { return matches(timeline.address) })
	if index < 0 {
		return nil
	}
	s.timelines[index].users.Add(1)
	return s.timelines[index]
}

func (s *FleetServer) redirectToTimeline(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	timeline, err := s.openTimeline(parameters.Get("run"))
	if err != nil {
		writeError(writer, err)
		return
	}
	defer timeline.users.Done()
	fragment, err := timeline.server.selectFailure(parameters)
	if err != nil {
		writeError(writer, err)
		return
	}
	http.Redirect(writer, request, timeline.server.GetPath()+fragment, http.StatusFound)
}

// openTimeline returns a timeline of the run as it is now, whose users include the caller.
func (s *FleetServer) openTimeline(runName string) (timeline *openTimeline, err error) {
	opened, ended := make(chan *openTimeline), make(chan error, 1)
	s.tasks.Go(func() {
		ended <- s.options.ServeRun(runName, func(server *Server, recordingID event.Hash) {
			isSame := func(other timelineAddress) bool { return other.runName == runName && other.recordingID == recordingID }
			if existing := s.useTimeline(isSame); existing != nil {
				opened <- existing
				return
			}
			if earlier, isKnown := s.findAddress(isSame); isKnown {
				server.token = earlier.token
			}
			added := &openTimeline{server: server, address: timelineAddress{runName, recordingID, server.token}}
			added.users.Add(2) // the caller and the list
			s.replaceTimelines(maxTimelineCount, added)
			opened <- added
			added.users.Wait()
		})
	})
	select {
	case timeline = <-opened:
	case err = <-ended:
	}
	return timeline, err
}

// replaceTimelines adds some, and releases all but the last keptCount.
func (s *FleetServer) replaceTimelines(keptCount int, added ...*openTimeline) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, timeline := range added {
		if !slices.Contains(s.addresses, timeline.address) {
			s.addresses = append(s.addresses, timeline.address)
		}
	}
	for s.timelines = append(s.timelines, added...); len(s.timelines) > keptCount; s.timelines = s.timelines[1:] {
		s.timelines[0].users.Done()
	}
}

// Close closes all recordings. No request may be in progress.
func (s *FleetServer) Close() {
	s.replaceTimelines(0)
	s.tasks.Wait()
}
