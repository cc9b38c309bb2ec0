package storerpc

import (
	"slices"
	"sync"

	"reprise/internal/storage/object"
)

// recentRuns are those that a client with a scope has listed one by one, the latest first. A blob belongs to no run by its key,
// so a store looks for it among those of these runs.
type recentRuns struct {
	mutex sync.Mutex
	names []string
}

type scopedConnection struct {
	Connection
	runs *recentRuns
}

func (c scopedConnection) GetProgress() uint64 { return GetProgress(c.Connection) }

func (c scopedConnection) Send(request *Request, onResponse func(*Response, error)) {
	c.runs.mutex.Lock()
	switch {
	case request.Method == MethodList && request.Run != "":
		others := slices.DeleteFunc(c.runs.names, func(name string) bool { return name == request.Run })
		c.runs.names = slices.Insert(others[:min(len(others), MaxBlobOwnerCount-1)], 0, request.Run)
	case request.Method == MethodRead && request.Key.Kind == object.KindBlob:
		request = new(*request)
		request.Payload = [][]byte{EncodeRunNames(c.runs.names)}
	}
	c.runs.mutex.Unlock()
	c.Connection.Send(request, onResponse)
}
