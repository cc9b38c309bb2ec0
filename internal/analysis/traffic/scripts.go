package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"reprise/internal/model/growing"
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
	mutex  sync.Mutex `snapshot:"-"`
	byHash map[string][]byte
	// isCurrent means that the log has not grown since the search. isSearched has the processes that need no other.
	isCurrent  bool
	isSearched []bool
	// isMissed has the hashes that the current step has not found.
	isMissed map[string]bool
}

// FindScript returns the text of the Redis script with a hash, or nil if no process is known to have sent it.
func (r *Resolver) FindScript(ctx context.Context, hash string) ([]byte, error) {
	t := &r.scripts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isCurrent && t.byHash[hash] == nil {
		if err := t.searchProcesses(ctx, r.source); err != nil {
			return nil, err
		}
	}
	if t.byHash[hash] == nil && t.isMissed != nil {
		t.isMissed[hash] = true
	}
	return t.byHash[hash], nil
}

func (t *scriptTable) searchProcesses(ctx context.Context, source *access.Source) error {
	tables := make([]map[string][]byte, len(source.ListProcesses()))
	t.isSearched = append(t.isSearched, make([]bool, len(tables)-len(t.isSearched))...)
	err := parallel.RunWithLimit(ctx, len(tables), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) (err error) {
		if !t.isSearched[index] {
			tables[index], t.isSearched[index], err = searchScripts(ctx, source, index)
		}
		return err
	})
	if t.byHash == nil {
		t.byHash = map[string][]byte{}
	}
	for _, table := range tables {
		maps.Copy(t.byHash, table)
	}
	t.isCurrent = err == nil
	return err
}

// extendScripts is the part of ExtendLog that concerns Redis scripts.
func (r *Resolver) extendScripts(ctx context.Context, continuesStep bool) error {
	missed := r.scripts.isMissed
	r.scripts.isCurrent, r.scripts.isMissed = false, map[string]bool{}
	for hash := range missed {
		if !continuesStep {
			break
		}
		if script, err := r.FindScript(ctx, hash); script != nil || err != nil {
			return cmp.Or(err, fmt.Errorf("the text of a Redis script: %w", growing.ErrChanged))
		}
	}
	return nil
}

func searchScripts(ctx context.Context, source *access.Source, processIndex int) (_ map[string][]byte, isComplete bool, _ error) {
	const maxHeaderSize = 32 // of the RESP that precedes a script
	reader, err := source.OpenTransient(ctx, processIndex)
	if err != nil {
		return nil, false, err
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
			return scripts, !errors.Is(err, growing.ErrPaused), nil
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
			return nil, false, err
		}
		if len(payload) > 0 {
			searchPayload(payload)
		}
	}
	return scripts, true, nil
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
