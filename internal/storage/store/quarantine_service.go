package store

// This file has what a running store does with its quarantine.

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// progressInterval is how long a request waits for an operation on the quarantine before it has to be repeated.
const progressInterval = time.Second

// runQuarantinePruning deletes, once the store has caught up, the quarantined objects that it has again or knows as removed.
func (e *engine) runQuarantinePruning() {
	isDone := !e.quarantine.isPresent.Load()
	if isDone {
		return
	}
	e.repeatStep(identifyInterval, nil, func() bool {
		if !isDone && e.isCaughtUp() {
			isDone = true
			if err := e.quarantine.deleteMatching("", e.isRedundant); err != nil {
				e.logger.Warn("cannot delete redundant objects from the quarantine", "error", err)
			}
		}
		return isDone
	})
}

// isRedundant reports whether deleting an object of the quarantine's replica loses nothing. A link also holds its blobs.
func (e *engine) isRedundant(replica *repository, listed listedFile) bool {
	if e.isRemoved(listed.file.key.Kind, listed.file.fingerprint, listed.end.Length) {
		return true
	}
	hasContent := e.hasContent(listed.getInfo())
	if !hasContent || listed.file.key.Kind != object.KindLink {
		return hasContent
	}
	data, err := listed.file.readData(replica.disk, listed.end)
	hashes, _ := object.DecodeHashes(data) // checkEntry has accepted it
	return err == nil && !slices.ContainsFunc(hashes, func(hash object.Hash) bool {
		blob, _ := e.findFile(object.GetBlobKey(hash))
		return blob == nil
	})
}

// restoreQuarantined moves the objects of run, or of all runs if it is "", back. The peers then copy them.
func (e *engine) restoreQuarantined(run string) error {
	return e.quarantine.changeObjects(func(replica *repository) error {
		e.quarantine.storedBytes.Store(0) // so that an object which moves does not count twice toward the quota
		var isDamaged atomic.Bool
		err := replica.visitBatches(run, func(batch []listedFile) error {
			if _, err := moveObjects(replica, e.repository, batch, func() { isDamaged.Store(true) }); err != nil {
				return err
			}
			return replica.flushReplica()
		})
		if err == nil && isDamaged.Load() {
			return storerpc.CodeDamaged.Errorf("only the intact part of run %q is restored", run)
		}
		return err
	})
}

// resolveQuarantined serves MethodRestoreQuarantined and MethodDiscardQuarantined.
func (e *engine) resolveQuarantined(request *storerpc.Request, response *storerpc.Response) error {
	run, resolve := request.Run, e.quarantine.discardRun
	if (run == "") != (request.Limit == storerpc.SelectAllRuns) {
		return storerpc.CodeInvalid.Errorf("the request must select either one run or all")
	}
	if request.Method == storerpc.MethodRestoreQuarantined {
		resolve = e.restoreQuarantined
	}
	results := e.quarantineRequests.DoChan(fmt.Sprintf("%d %s", request.Method, run), func() (any, error) {
		if !e.tasks.begin() {
			return nil, errStopped
		}
		defer e.tasks.running.Done()
		return nil, resolve(run)
	})
	select {
	case result := <-results:
		return result.Err
	case <-time.After(progressInterval):
		response.HasMore = true
		return nil
	}
}
