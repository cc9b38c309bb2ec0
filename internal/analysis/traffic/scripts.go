package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"runtime"
	"sync"

	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/base/parallel"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Redis clients call a script by its hash, and only the first to find it missing sends its text.
// When a decoder meets a hash that it does not know, the start of every process is searched once.
const (
	// maxSearchedEventCount bounds that search in each process.
	maxSearchedEventCount = 100_000
	// maxScriptCount bounds the scripts that one process contributes.
	maxScriptCount = 1024
)

type scriptTable struct {
	mutex  sync.Mutex
	byHash map[string][]byte // nil until the search has succeeded
	// isOutdated means that the log has grown since the search.
	isOutdated, hasMissed bool
}

// FindScript returns the text of the Redis script with a hash, or nil if no process is known to have sent it.
func (r *Resolver) FindScript(ctx context.Context, hash string) ([]byte, error) {
	r.scripts.mutex.Lock()
	defer r.scripts.mutex.Unlock()
	if r.scripts.byHash == nil || r.scripts.isOutdated && r.scripts.byHash[hash] == nil {
		tables := make([]map[string][]byte, len(r.source.ListProcesses()))
		err := parallel.RunWithLimit(ctx, len(tables), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) (err error) {
			tables[index], err = searchScripts(ctx, r.source, index)
			return err
		})
		if err != nil {
			return nil, err
		}
		r.scripts.byHash, r.scripts.isOutdated = map[string][]byte{}, false
		for _, table := range tables {
			maps.Copy(r.scripts.byHash, table)
		}
	}
	r.scripts.hasMissed = r.scripts.hasMissed || r.scripts.byHash[hash] == nil
	return r.scripts.byHash[hash], nil
}

func searchScripts(ctx context.Context, source *access.Source, processIndex int) (map[string][]byte, error) {
	const maxHeaderSize = 32 // of the RESP that precedes a script
	reader, err := source.OpenTransient(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	scripts := map[string][]byte{}
	var sent []byte // starts with the end of the previous send, since a long argument has a send of its own
	searchPayload := func(payload []byte) {
		sent = append(append(sent[:0], sent[max(len(sent)-maxHeaderSize, 0):]...), payload...)
		for script := range redis.FindScripts(sent) {
			scripts[redis.HashScript(script)] = bytes.Clone(script)
		}
	}
	tlsReader := NewTLSReader(func(_ *descriptor.Description, message tlsrecord.Message) {
		if message.IsSent {
			searchPayload(message.Content)
		}
	})
	reader.GetTable().OnRelease = tlsReader.Release
	for count := 0; count < maxSearchedEventCount && len(scripts) < maxScriptCount; count++ {
		current, made, err := reader.ReadEvent()
		var payload []byte
		switch {
		case errors.Is(err, io.EOF):
			return scripts, nil
		case err != nil:
		case current.Kind == event.KindInput && current.Call == event.CallTLSWrite:
			payload = current.Buffers.Find(event.RolePayload)
		case current.Kind == event.KindExit && made != nil && made.IsSend() && made.Description.IsSocket():
			payload, err = made.ReadPayload(ctx)
		}
		if err == nil {
			err = tlsReader.AddEvent(ctx, current, made)
		}
		if err != nil {
			return nil, err
		}
		if len(payload) > 0 {
			searchPayload(payload)
		}
	}
	return scripts, nil
}

// newScriptFinder returns a decode.Options.FindScript that keeps its first error in failure.
func (r *Resolver) newScriptFinder(ctx context.Context, failure *error) func(hash string) []byte {
	return func(hash string) (script []byte) {
		if *failure == nil {
			script, *failure = r.FindScript(ctx, hash)
		}
		return script
	}
}
