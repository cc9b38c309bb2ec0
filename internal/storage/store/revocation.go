package store

// A store that was down or has lost its disk may lack a revocation. It asks each peer for them before anything else.

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxIsolationTime is how long a store with Options.ReadsNeedPeer serves readers after the last answer of a peer.
const maxIsolationTime = 5 * identifyInterval

// copyRevocations reports whether this store now refuses every certificate that the peer does.
func (p *peer) copyRevocations() bool {
	response, err := p.callPeer(&storerpc.Request{Method: storerpc.MethodListRevocations})
	var serials []string
	if err != nil || json.Unmarshal(response.Payload, &serials) != nil {
		return false
	}
	for _, serial := range serials {
		if p.engine.store.SaveRevocation(serial) != nil {
			return false
		}
	}
	return true
}

// noteRevocationSource follows each status of a peer with which this store may replicate. Anti-entropy copies the later revocations.
func (p *peer) noteRevocationSource() (isCurrent bool) {
	e := p.engine
	if !e.hasCurrentRevocations() && !p.copyRevocations() && !p.isCaughtUp.Load() {
		return false
	}
	e.revocationTime.Store(new(time.Now()))
	return true
}

func (e *engine) hasCurrentRevocations() bool {
	revocationTime := e.revocationTime.Load()
	return revocationTime != nil && time.Since(*revocationTime) < maxIsolationTime
}

// checkRevocationsKnown refuses a query of a caller whose revocation the store could have missed.
// Without Options.ReadsNeedPeer a disk that has been complete serves without a peer, since it may have the last copy of a run.
// So does one without runs, which reveals nothing and can be the third answer that verifies a listing.
func (e *engine) checkRevocationsKnown(caller pki.Principal, method storerpc.Method) error {
	switch {
	case method == storerpc.MethodAppend || method == storerpc.MethodAppendBatch || method == storerpc.MethodGetStatus:
		return nil
	case caller.Role == pki.RoleStore || method == storerpc.MethodFindRevocation || e.hasCurrentRevocations():
		return nil
	case e.options.ReadsNeedPeer:
		return storerpc.CodeUnavailable.Errorf("the store reaches no peer, so it may have missed a revocation, and store.reads_need_peer is true")
	case len(e.options.Groups) > 0 && e.revocationTime.Load() == nil && !e.isCaughtUp() && e.epoch.wasEmpty && e.hasRuns():
		return storerpc.CodeUnavailable.Errorf("the store started empty and has not got the revocations from a peer")
	default:
		return nil
	}
}

func (s *Store) loadRevocations() (err error) {
	var serials []string
	if s.options.RevocationPath != "" {
		serials, err = pki.LoadRevocations(s.options.RevocationPath)
	}
	if err == nil {
		s.loadedRevocations.Store(new(pki.Revocations{}.AddRevocations(append(serials, s.updateRevocationCache()...)...)))
	}
	return err
}

// updateRevocationCache returns the cached serials. The store works without the cache.
func (s *Store) updateRevocationCache() []string {
	path := s.options.RevocationCachePath
	if path == "" {
		return nil
	}
	cached, _ := pki.LoadRevocations(path)
	if e := s.engine.Load(); e != nil {
		merged := slices.AppendSeq(slices.Clone(cached), maps.Keys(*e.revocations.Load()))
		slices.Sort(merged)
		if merged = slices.Compact(merged); len(merged) > len(cached) && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
			_ = atomicfile.WriteFile(path, []byte(strings.Join(merged, "\n")), 0o600)
		}
	}
	return cached
}

// SaveRevocation makes this store refuse a certificate that another group has revoked. Its peers then copy that.
func (s *Store) SaveRevocation(serial string) error {
	e := s.engine.Load()
	if (*e.revocations.Load())[serial] {
		return nil
	}
	if !e.tasks.begin() {
		return errStopped
	}
	defer e.tasks.running.Done()
	entry, _ := object.EncodeEntry(object.Position{}, object.Entry{IsFinal: true})
	operation, err := parseAppend(object.Key{Kind: object.KindRevocation, Name: serial}, object.Position{}, entry)
	if err != nil {
		return err
	}
	return e.appendAndWait(operation)
}
