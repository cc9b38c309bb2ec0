package store

// A store deletes a stream, record, link or pin for one of three reasons, and never on one store's word, not even its own:
//
//   - an administrator sends the tombstone;
//   - the tombstone has the signature of an administrator, or those of two stores;
//   - both peers have made the removal. This spreads the tombstones without signatures that earlier releases make.
//
// A peer's signed tombstone needs the third reason if it overrides a pin, a mark or a combination. It may come from a backup of another time than the pin.

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// disputeTimeout bounds the wait for the second peer, which may be frozen while the first has data to copy.
	disputeTimeout  = time.Second
	maxDisputeDelay = 10 * time.Second
)

// findUnapproved returns the removals in a tombstone's data that are new here, and that its attachments do not justify. One of an object
// that this store lacks counts too: accepting it would make this store the second witness against the one that has the object.
func (e *engine) findUnapproved(data []byte, isFromPeer bool) (unapproved []byte) {
	tombstone, _ := object.DecodeTombstone(data) // a malformed list removes nothing
	removals, _ := object.DecodeRemovals(tombstone.Removals)
	isExempt := map[object.Fingerprint]bool{}
	for _, key := range tombstone.Keys {
		isExempt[key.GetFingerprint()] = !key.Kind.NeedsApproval()
	}
	if storerpc.IsApproved(e.options.Signer, tombstone) && (!isFromPeer || !e.removesKeptStream(removals)) {
		return nil
	}
	for _, removal := range removals {
		if isExempt[removal.Fingerprint] || e.isRemoved(object.KindStream, removal.Fingerprint, uint64(removal.Length)) {
			continue
		}
		if file, _ := e.findByFingerprint(removal.Fingerprint); file == nil || file.key.Kind.NeedsApproval() {
			unapproved = object.AppendRemoval(unapproved, removal)
		}
	}
	return unapproved
}

// removesKeptStream reports whether removals take the only generation of a stream, and leave a pin, mark or combination that covers it.
// While the run has an expiry's intent, no pin is confirmed.
func (e *engine) removesKeptStream(removals []object.Removal) bool {
	named, coverageByRun := object.NewRemovals(removals), map[string][][]byte{}
	return slices.ContainsFunc(removals, func(removal object.Removal) bool {
		file, end := e.findByFingerprint(removal.Fingerprint)
		if file == nil || file.key.Kind != object.KindStream {
			return false
		}
		copyKey := file.key
		copyKey.Generation++
		if _, isRead := coverageByRun[file.key.Run]; !isRead {
			coverageByRun[file.key.Run] = e.readCoverage(file.key.Run, named)
		}
		isCovered := func(data []byte) bool { return len(data) == 0 || bytes.Contains(data, []byte(file.key.Name)) }
		_, copyEnd := e.findByFingerprint(copyKey.GetFingerprint())
		return copyEnd.Size < end.Size && slices.ContainsFunc(coverageByRun[file.key.Run], isCovered)
	})
}

// readCoverage returns the data of the pins, marks and combinations of run that are not in removed, which lists the names of streams.
func (e *engine) readCoverage(run string, removed object.Removals) (coverage [][]byte) {
	if len(e.listKind(run, object.KindExpiry)) > 0 {
		return nil
	}
	for _, listed := range slices.Concat(e.listKind(run, object.KindPin), e.listKind(run, object.KindRecord)) {
		if storerpc.KeepsStreams(listed.file.key) && !removed.Covers(listed.file.fingerprint, 0) {
			data, _ := e.readData(listed.file, listed.end) // none covers all streams
			coverage = append(coverage, data)
		}
	}
	return coverage
}

// checkApproval refuses a store's tombstone, or its intent to save one, that lacks approval.
func (e *engine) checkApproval(caller pki.Principal, operation appendOperation) error {
	key := operation.key
	isIntent := key.Kind == object.KindExpiry && !strings.HasSuffix(key.Name, storerpc.IntentCopySuffix)
	if caller.Role == pki.RoleAdmin || key.Kind != object.KindTombstone && !isIntent {
		return nil
	}
	entry, _, _, _ := object.DecodeEntry(operation.entries) // empty in a request for a confirmation
	count, code := len(e.findUnapproved(entry.Data, false))/object.RemovalSize, storerpc.CodeFenced
	if count == 0 {
		return nil
	} else if isIntent {
		code = storerpc.CodeDenied
	}
	return code.Errorf("%s would delete %d objects, and no second store has approved that", key, count)
}

// acceptTombstone reports whether a tombstone that this peer has sent may be copied. If not, it saves
// the removals that the other peer confirms, and postpones the item.
func (p *peer) acceptTombstone(item *backlogItem, operation appendOperation) (bool, error) {
	e := p.engine
	entry, _, _, _ := object.DecodeEntry(operation.entries) // parseAppend has checked it
	unapproved := e.findUnapproved(entry.Data, true)
	if len(unapproved) == 0 {
		return true, nil
	}
	confirmed, err := e.peers[1-p.index].confirmRemovals(unapproved)
	if err == nil && len(selectUncovered(confirmed, unapproved)) == 0 {
		return true, nil
	}
	previousDelay := item.disputeDelay
	item.disputeDelay = min(max(2*previousDelay, antiEntropyInterval), maxDisputeDelay)
	item.disputeEndTime = time.Now().Add(item.disputeDelay)
	if err != nil {
		return false, nil // anti-entropy with the other peer reports it
	}
	// It no longer delays catch-up, since a faulty peer may hold it for ever.
	if item.requiredSize = 0; item.disputeDelay == maxDisputeDelay && previousDelay < maxDisputeDelay {
		e.logger.Warn("ignoring a removal that only one peer has made", "peer", e.options.Peers[p.index].Name, "tombstone", item.Name)
	}
	var data []byte
	for encoded := range slices.Chunk(unapproved, object.RemovalSize) {
		if len(selectUncovered(confirmed, encoded)) == 0 {
			data = append(data, encoded...)
		}
	}
	if len(data) == 0 {
		return false, nil
	}
	return false, e.saveTombstone(data)
}

// confirmRemovals returns those of the encoded removals that the peer has made, and those whose object neither
// it nor this store has. A disk of release 0.1.0 may have tombstones of the latter.
func (p *peer) confirmRemovals(encoded []byte) (object.Removals, error) {
	confirmed, err := p.findRemoved(encoded, 0)
	var absent []byte
	for _, removal := range selectUncovered(confirmed, encoded) {
		if !p.engine.hasFile(removal.Fingerprint) {
			absent = object.AppendRemoval(absent, removal)
		}
	}
	if err != nil || len(absent) == 0 {
		return confirmed, err
	}
	harmless, err := p.findRemoved(absent, storerpc.IncludeAbsent)
	for fingerprint, length := range harmless {
		if !p.engine.hasFile(fingerprint) { // it may have been copied meanwhile
			confirmed.Add(object.Removal{Fingerprint: fingerprint, Length: length})
		}
	}
	return confirmed, err
}

// findRemoved returns those of the encoded candidates that the peer has removed. limit is 0 or storerpc.IncludeAbsent.
func (p *peer) findRemoved(candidates []byte, limit uint64) (object.Removals, error) {
	ctx, cancel := stall.WithTimeout(p.engine.ctx, disputeTimeout)
	defer cancel()
	response, err := storerpc.Call(ctx, p.engine.store.connections[p.index], &storerpc.Request{Method: storerpc.MethodFindRemoved, Limit: limit, Payload: [][]byte{candidates}})
	if err != nil {
		return nil, err
	}
	removals, err := object.DecodeRemovals(response.Payload)
	return object.NewRemovals(removals), err
}

func selectUncovered(removed object.Removals, encoded []byte) []object.Removal {
	removals, _ := object.DecodeRemovals(encoded) // this store has encoded them
	return slices.DeleteFunc(removals, func(removal object.Removal) bool { return removed.Covers(removal.Fingerprint, uint64(removal.Length)) })
}

// approveRemoval serves MethodApproveRemoval.
func (e *engine) approveRemoval(request *storerpc.Request, response *storerpc.Response) error {
	encoded := joinParts(request.Payload)
	removals, err := object.DecodeRemovals(encoded)
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	if request.Run == "" && e.options.Signer != nil {
		return e.approveMerge(encoded, response)
	}
	if e.options.CheckRemoval == nil || e.options.Signer == nil {
		return storerpc.CodeFenced.Errorf("this store has no retention policy")
	}
	if err := e.options.CheckRemoval(e.ctx, request.Run, removals); err != nil {
		return storerpc.CodeFenced.Errorf("%v", err)
	}
	response.Payload = e.options.Signer.Sign(storerpc.GetApprovalMessage(encoded))
	return nil
}

// getStreamAges serves MethodGetStreamAges. The age of a stream that this process has written is measured on the monotonic clock.
func (e *engine) getStreamAges(request *storerpc.Request, response *storerpc.Response) (err error) {
	oldest := map[string]storerpc.StreamAge{} // of the generations
	for _, stream := range e.listKind(request.Run, object.KindStream) {
		age := storerpc.StreamAge{Name: stream.file.key.Name, Length: stream.end.Length, Age: max(time.Since(e.getModificationTime(stream.file)), 0)}
		if other := oldest[age.Name]; age.Length > other.Length || age.Length == other.Length && age.Age > other.Age {
			oldest[age.Name] = age
		}
	}
	response.Payload, err = json.Marshal(slices.Collect(maps.Values(oldest)))
	return err
}
