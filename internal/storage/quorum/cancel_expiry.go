package quorum

// An expiry that has saved its intent may be dead, or only paused before its tombstone, and
// no one can tell which. But the tombstone names exact keys, none with a generation above
// the one in the intent's name. A copy of the run in a later generation is therefore out
// of its reach, and every later expiry sees the pin.
//
// Stores refuse the tombstone of an expiry that resumes late, but one that a single store accepted
// in time, before it was cut off, may still spread during the copy. An intent therefore lists the
// streams, records and links that it will remove, and is itself copied first. That copy is withdrawn only
// once they all are safe, so no pin is confirmed on a part of a run.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// copiedKinds are the kinds that a run needs, in the order in which they are copied.
var copiedKinds = []object.Kind{object.KindLink, object.KindRecord, object.KindStream}

// copyIntents returns the entries of the run's intents that no other removal has taken, except those of an expiry
// that has removed them all.
func (c *Client) copyIntents(ctx context.Context, run *Run) (required []object.Removal, err error) {
	for _, intent := range run.selectObjects(object.KindExpiry) {
		data, err := c.readData(ctx, intent.Key)
		if err != nil {
			return nil, err
		}
		entries, err := object.DecodeRemovals(data)
		if err != nil {
			return nil, err
		}
		originalName, isCopy := strings.CutSuffix(intent.Name, storerpc.IntentCopySuffix)
		present := run.selectPresent(entries, getLastGeneration(intent), 0)
		switch count := len(present); {
		case count == 0 && !isCopy:
			if isSaved, err := c.confirmRemoval(ctx, data); !isSaved {
				return nil, cmp.Or(err, fmt.Errorf("run %q: %w, and no store that answers has its tombstone", run.Name, ErrExpiring))
			}
			continue
		case count < len(entries):
			if count == 0 || !c.isPartlyExpiredSinceRemoval(ctx, intent, data, entries, present) {
				return nil, newPartialExpiryError(run.Name)
			}
		}
		key := object.Key{Run: run.Name, Kind: object.KindExpiry, Name: originalName + storerpc.IntentCopySuffix}
		if err := c.putEntry(ctx, intent.group, key, data); err != nil {
			return nil, err
		}
		required = append(required, present...)
	}
	return required, nil
}

// isPartlyExpiredSinceRemoval reports whether intent is that of an rm that has removed nothing, and other tombstones
// have taken those of its entries that are not present, as when repetitions expire after an rm was killed.
// A store that had the one tombstone of that rm would have removed them all.
func (c *Client) isPartlyExpiredSinceRemoval(
	ctx context.Context, intent Object, data []byte, entries, present []object.Removal,
) bool {
	if !strings.Contains(intent.Name, removalIntentTag) || len(entries) > maxRemovalCount/2 {
		return false
	}
	removed := c.collectRemovals(ctx, data, entries)
	return countCovered(removed, present) == 0 && countCovered(removed, entries) == len(entries)-len(present)
}

func newPartialExpiryError(run string) error {
	return fmt.Errorf("run %q: %w, and a part of it is gone: it cannot be pinned, and the stores will remove the rest", run, ErrExpiring)
}

// HasInterruptedExpiry reports whether the run has a pin that cannot be confirmed before CancelExpiry.
func (r *Run) HasInterruptedExpiry() bool { return r.IsPinned && r.HasExpiryIntent() }

// CancelExpiry makes a run with HasInterruptedExpiry safe from that expiry, and withdraws its
// intent. The run's streams and records then exist twice. An interrupted call can be repeated, and
// is then completed even if the pin has been withdrawn.
func (c *Client) CancelExpiry(ctx context.Context, name string) error {
	run, err := c.getVerifiedRun(ctx, name)
	if err != nil {
		return err
	}
	intents := run.selectObjects(object.KindExpiry)
	if !run.HasInterruptedExpiry() && !slices.ContainsFunc(intents, isIntentCopy) {
		return nil
	}
	if err := c.Repair(ctx, &Run{objects: run.selectObjects(object.KindPin)}); err != nil {
		return err
	}
	required, err := c.copyIntents(ctx, run)
	if err != nil {
		return err
	}
	if len(required) == 0 {
		return c.RemoveObjects(ctx, intents)
	}
	lastGeneration := getLastGeneration(intents...)
	var owner string // of the new links, which none of these intents can have seen
	for _, intent := range intents {
		owner += intent.Name
	}
	for _, kind := range copiedKinds {
		if run, err = c.getVerifiedRun(ctx, name); err != nil {
			return err
		}
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(uploadConcurrency)
		for _, original := range selectNamed(run.selectObjects(kind), required, lastGeneration) {
			if original.Generation <= lastGeneration {
				copies.Go(func() error { return c.copyPastGeneration(ctx, original, lastGeneration, owner) })
			}
		}
		if err := copies.Wait(); err != nil {
			return fmt.Errorf("cancel the expiry of run %q: %w", name, err)
		}
	}
	if run, err = c.getVerifiedRun(ctx, name); err != nil {
		return err
	}
	if run.countPresent(required, lastGeneration, lastGeneration+1) < len(required) {
		return newPartialExpiryError(name)
	}
	// An interrupted call may have left a copy on one store only.
	isOriginal := func(listed Object) bool { return listed.Generation <= lastGeneration }
	if err := c.Repair(ctx, &Run{objects: slices.DeleteFunc(run.selectObjects(copiedKinds...), isOriginal)}); err != nil {
		return err
	}
	for _, listed := range run.selectObjects(object.KindExpiry) {
		if slices.ContainsFunc(intents, func(intent Object) bool { return intent.Name+storerpc.IntentCopySuffix == listed.Name }) {
			intents = append(intents, listed)
		}
	}
	return c.RemoveObjects(ctx, intents)
}

// copyPastGeneration fills the generations of an object up to one after lastGeneration. It skips
// none, because a read takes the first that has no tombstone.
func (c *Client) copyPastGeneration(ctx context.Context, original Object, lastGeneration uint64, owner string) error {
	copyObject := c.copyRecord
	switch original.Kind {
	case object.KindStream:
		copyObject = c.copyStream
	case object.KindLink: // its copy then shows that its blobs are safe
		if err := c.saveLinkedBlobs(ctx, original, owner); err != nil {
			return err
		}
	}
	for target := original.Key; ; {
		target.Generation++
		err := copyObject(ctx, original, target)
		_, isSourceError := errors.AsType[sourceError](err)
		if isSkipped := errors.Is(err, ErrRemoved) && !isSourceError; !isSkipped && (err != nil || target.Generation > lastGeneration) {
			return err
		}
	}
}

func (c *Client) copyRecord(ctx context.Context, original Object, target object.Key) error {
	data, err := c.readData(ctx, original.Key)
	if err != nil {
		return sourceError{err}
	}
	return c.writeToQuorum(ctx, original.group, target, c.newEntryWriter(data, object.Key{}))
}

// saveLinkedBlobs saves the blobs of the link original again, for owner.
func (c *Client) saveLinkedBlobs(ctx context.Context, original Object, owner string) error {
	hashes, err := c.ReadLink(ctx, original)
	if err != nil {
		return err
	}
	var blobs []Blob
	for _, hash := range hashes {
		_, err := c.fetchBatch(ctx, &storerpc.Request{Method: storerpc.MethodReadMetadata, Key: object.GetBlobKey(hash)})
		if errors.Is(err, ErrNotFound) && c.isNeverUploaded(ctx, original, hash) {
			continue
		}
		blobs = append(blobs, Blob{Hash: hash, Open: func() (io.ReadCloser, error) {
			var content bytes.Buffer
			return io.NopCloser(&content), c.ReadBlob(ctx, hash, &content)
		}})
	}
	return c.SaveBlobs(ctx, original.Run, owner, blobs)
}

// isNeverUploaded reports whether the writer of link died before it had saved a blob. A store
// that lacks the blob shows that only if it has the link afterwards: a tombstone may have taken both.
func (c *Client) isNeverUploaded(ctx context.Context, link Object, hash Hash) bool {
	witnessCount := 0
	for _, member := range link.group.members {
		absent, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodReadMetadata, Key: object.GetBlobKey(hash)})
		if !errors.Is(err, ErrNotFound) {
			continue
		}
		present, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodReadMetadata, Key: link.Key})
		if err == nil && present.Generation == link.Generation && present.View.Own == absent.View.Own {
			witnessCount++
		}
	}
	return witnessCount >= 2
}

func (c *Client) copyStream(ctx context.Context, original Object, target object.Key) error {
	writer := c.newStreamWriter(original.group, target, Position{})
	writer.window.isRemovalFinal = true
	return c.writeStream(ctx, writer, func(visit func(Segment, Position) error) error {
		return c.ReadStream(ctx, original.GetRange(), visit)
	})
}
