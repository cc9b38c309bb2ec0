package quorum

// Pin and Expire each save an intent and then read the other's from a verified
// listing, so at least one of them sees the other, and a confirmed pin never
// loses. An intent has a random number as its name, and is withdrawn by a
// tombstone that names it, so a withdrawal cannot cancel a later intent.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"reprise/internal/object"
)

// maxTombstoneObjectCount keeps a tombstone below object.MaxDataSize.
const maxTombstoneObjectCount = 16384

// Pin exempts a run from expiry. After ErrExpiring the pin stops later
// attempts, but one that is under way may still remove the run.
func (c *Client) Pin(ctx context.Context, name string) error {
	before, err := c.getExistingRun(ctx, name)
	if err != nil {
		return err
	}
	if _, err := c.putIntent(ctx, name, object.KindPin); err != nil {
		return err
	}
	intents, err := c.getVerifiedRun(ctx, name)
	if err != nil {
		return err
	}
	// A listing is not atomic across stores: it can show that an expiry withdrew
	// its intent and miss the removal that came before. A later one cannot.
	after, err := c.getVerifiedRun(ctx, name)
	if err != nil {
		return err
	}
	isRemoved := func(listed Object) bool { return after.removals[listed.group].Covers(listed.Info) }
	if slices.ContainsFunc(before.selectObjects(object.KindStream, object.KindRecord), isRemoved) {
		return fmt.Errorf("pin run %q: %w", name, ErrExpiring)
	}
	if len(intents.selectObjects(object.KindExpiry)) > 0 {
		return fmt.Errorf("pin run %q: %w, or its expiry was interrupted: the pin is saved and stops "+
			"every later attempt, but only an export protects the run from this one", name, ErrExpiring)
	}
	return nil
}

// Unpin withdraws all pins of a run.
func (c *Client) Unpin(ctx context.Context, name string) error {
	run, err := c.getExistingRun(ctx, name)
	if err != nil {
		return err
	}
	return c.RemoveObjects(ctx, run.selectObjects(object.KindPin))
}

// Expire removes the objects in the snapshot on which the caller based its
// decision. It fails with ErrPinned, or with ErrRunChanged if the run has other
// data by now.
func (c *Client) Expire(ctx context.Context, run *Run) error {
	if err := checkExpirable(run, run); err != nil {
		return err
	}
	intent, err := c.putIntent(ctx, run.Name, object.KindExpiry)
	var current *Run
	if err == nil {
		current, err = c.getVerifiedRun(ctx, run.Name)
	}
	if err == nil {
		err = checkExpirable(run, current)
	}
	if err != nil {
		return errors.Join(err, c.RemoveObjects(context.WithoutCancel(ctx), []Object{intent}))
	}
	// The intent goes last: while it exists no pin is confirmed. Intents of
	// other attempts go too, since those can remove nothing that is left.
	if err := c.RemoveObjects(ctx, current.selectData()); err != nil {
		return err
	}
	return c.RemoveObjects(ctx, append(run.selectObjects(object.KindExpiry), intent))
}

// Remove removes a run, even if it is pinned. Blobs that no other run uses go with it.
func (c *Client) Remove(ctx context.Context, name string) error {
	run, err := c.getExistingRun(ctx, name)
	if err != nil {
		return err
	}
	for index := range run.objects {
		run.objects[index].Size = math.MaxUint64 // also what a stream has gained since the listing
	}
	return c.RemoveObjects(ctx, run.objects)
}

// RemoveObjects saves tombstones for listed objects of one run. Each store frees
// their space when it receives the tombstone.
func (c *Client) RemoveObjects(ctx context.Context, objects []Object) error {
	for _, group := range c.groups {
		var infos []object.Info
		for _, listed := range objects {
			if listed.Run != objects[0].Run {
				return fmt.Errorf("objects to remove belong to runs %q and %q, expected one run", objects[0].Run, listed.Run)
			}
			if listed.group == group {
				infos = append(infos, listed.Info)
			}
		}
		for batch := range slices.Chunk(infos, maxTombstoneObjectCount) {
			data := object.EncodeTombstone(batch)
			key := object.Key{Run: batch[0].Run, Kind: object.KindTombstone, Name: Hash(sha256.Sum256(data)).String()}
			if err := c.putEntry(ctx, group, key, data); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) putIntent(ctx context.Context, run string, kind object.Kind) (Object, error) {
	key := object.Key{Run: run, Kind: kind, Name: rand.Text()}
	intent := Object{Info: object.Info{Key: key, Position: Position{}.Advance(object.Entry{IsFinal: true})}, group: c.selectGroup(key)}
	return intent, c.putEntry(ctx, intent.group, key, nil)
}

func (c *Client) getVerifiedRun(ctx context.Context, name string) (*Run, error) {
	run, err := c.getRun(ctx, name)
	if err == nil && !run.IsVerified {
		err = fmt.Errorf("list run %q: %w: two caught-up stores or all three must answer", name, ErrNoQuorum)
	}
	return run, err
}

func (c *Client) getExistingRun(ctx context.Context, name string) (*Run, error) {
	run, err := c.getVerifiedRun(ctx, name)
	if err == nil && run.IsEmpty() {
		err = fmt.Errorf("run %q: %w", name, ErrNotFound)
	}
	return run, err
}

// checkExpirable returns nil if a decision made on the snapshot decided still holds for current.
func checkExpirable(decided, current *Run) error {
	var err error
	switch {
	case !decided.IsVerified:
		err = ErrNoQuorum
	case current.IsPinned:
		err = ErrPinned
	case !decided.includesData(current):
		err = ErrRunChanged
	default:
		return nil
	}
	return fmt.Errorf("expire run %q: %w", decided.Name, err)
}

func (r *Run) selectObjects(kinds ...object.Kind) []Object {
	return slices.DeleteFunc(slices.Clone(r.objects), func(listed Object) bool { return !slices.Contains(kinds, listed.Kind) })
}

func (r *Run) selectData() []Object {
	return r.selectObjects(object.KindStream, object.KindRecord, object.KindDerived, object.KindLink)
}

// includesData reports whether r has every data object of other, and no shorter.
func (r *Run) includesData(other *Run) bool {
	sizes := map[object.Key]uint64{}
	for _, listed := range r.objects {
		sizes[listed.Key] = listed.Size
	}
	return !slices.ContainsFunc(other.selectData(), func(listed Object) bool { return sizes[listed.Key] < listed.Size })
}
