package quorum

// Pin and Expire each save an intent and then read the other's from a verified
// listing, so at least one of them sees the other, and a confirmed pin never
// loses. An intent has a random number as its name, and is withdrawn by a
// tombstone that names it, so a withdrawal cannot cancel a later intent.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
)

// pinPollInterval is how often Pin checks whether an expiry has ended or was cancelled.
const pinPollInterval = 250 * time.Millisecond

// Pin exempts a run from expiry. If an expiry is under way, Pin waits until it has ended or
// CancelExpiry has run. After ErrExpiring the pin still stops later attempts.
func (c *Client) Pin(ctx context.Context, name string) error {
	before, err := c.getExistingRun(ctx, name)
	if err != nil {
		return err
	}
	if err := c.savePin(ctx, name); err != nil {
		return err
	}
	if err := c.repairData(ctx, before); err != nil {
		return err
	}
	return c.checkNotExpired(ctx, before)
}

// ConfirmKept returns nil if no expiry can remove the snapshot before. A record that makes later expiries keep the
// run must be saved or in before, and is then the caller's intent. It pins only a run that is being expired.
func (c *Client) ConfirmKept(ctx context.Context, before *Run) error {
	if err := c.repairData(ctx, before); err != nil { // an expiry can miss a record that only one store has
		return err
	}
	run, err := c.getVerifiedRun(ctx, before.Name)
	if err == nil && run.hasExpiryIntent() {
		err = c.savePin(ctx, before.Name)
	}
	if err != nil {
		return err
	}
	return c.checkNotExpired(ctx, before)
}

// repairData saves the streams and records of run, unless one has been removed.
func (c *Client) repairData(ctx context.Context, run *Run) error {
	if err := c.Repair(ctx, &Run{objects: run.selectObjects(object.KindStream, object.KindRecord)}); !errors.Is(err, ErrRemoved) {
		return err
	}
	return nil
}

// checkNotExpired follows repairData and a listing that shows no intent to expire.
func (c *Client) checkNotExpired(ctx context.Context, before *Run) error {
	// A listing is not atomic across stores: it can show that an expiry withdrew
	// its intent and miss the removal that came before. A later one cannot.
	// After repairData, an object that it lacks has been removed.
	after, err := c.getVerifiedRun(ctx, before.Name)
	if err == nil && (!includesNames(after.Streams, before.Streams) || !includesNames(after.Records, before.Records)) {
		return fmt.Errorf("keep run %q: %w", before.Name, ErrExpiring)
	}
	return err
}

// savePin returns once a listing that follows the pin shows no intent to expire.
func (c *Client) savePin(ctx context.Context, name string) error {
	if _, err := c.putIntent(ctx, name, object.KindPin, "", nil); err != nil {
		return err
	}
	waiting, cancel := stall.WithTimeout(context.Background(), 2*c.timeout)
	defer cancel()
	for ; waiting.Err() == nil; time.Sleep(pinPollInterval) {
		if run, err := c.getVerifiedRun(ctx, name); err != nil || !run.hasExpiryIntent() {
			return err
		}
	}
	return fmt.Errorf("pin run %q: %w: the pin is saved, but can be confirmed only once the stores have copied the whole run; their logs say if they cannot", name, ErrExpiring)
}

// includesNames reports whether objects, which is sorted by name, has one of the same name for each of expected, and no shorter.
func includesNames(objects, expected []Object) bool {
	return !slices.ContainsFunc(expected, func(listed Object) bool {
		index, isFound := slices.BinarySearchFunc(objects, listed, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
		return !isFound || objects[index].Length < listed.Length
	})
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
	var lastGeneration uint64 // for CancelExpiry
	for _, listed := range run.objects {
		lastGeneration = max(lastGeneration, listed.Generation)
	}
	intent, err := c.putIntent(ctx, run.Name, object.KindExpiry, fmt.Sprint(lastGeneration, "-"), encodeIntentData(run))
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
	// other attempts go too, if those can remove nothing that is left.
	// It stays after a refusal, which does not prove that no store has the tombstone.
	if err := c.saveTombstones(ctx, run.selectData(), intent); err != nil {
		return err
	}
	return c.RemoveObjects(ctx, append(c.selectFinishedIntents(ctx, run), intent))
}

// Remove removes a run, even if it is pinned. Blobs that no other run uses go with it.
func (c *Client) Remove(ctx context.Context, name string) error {
	run, err := c.getExistingRun(ctx, name)
	if err != nil {
		return err
	}
	for index := range run.objects {
		run.objects[index].Length = math.MaxUint64 // also what a stream has gained since the listing
	}
	return c.RemoveObjects(ctx, run.objects)
}

func (c *Client) putIntent(ctx context.Context, run string, kind object.Kind, namePrefix string, data []byte) (Object, error) {
	key := object.Key{Run: run, Kind: kind, Name: namePrefix + rand.Text()}
	intent := Object{Info: object.Info{Key: key, Position: Position{}.Advance(object.Entry{Data: data, IsFinal: true})}, group: c.selectGroup(key)}
	return intent, c.putEntry(ctx, intent.group, key, data)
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

func (r *Run) hasExpiryIntent() bool {
	return slices.ContainsFunc(r.objects, func(listed Object) bool { return listed.Kind == object.KindExpiry })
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
