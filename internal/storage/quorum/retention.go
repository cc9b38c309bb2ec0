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
	"reprise/internal/storage/storerpc"
)

// pinPollInterval is how often Pin checks whether an expiry has ended or was cancelled.
const pinPollInterval = 250 * time.Millisecond

// removalIntentTag is in the name of the intent of a removal, and of no expiry, whose random part has no lower case.
const removalIntentTag = "rm-"

// Pin exempts the streams that a run has now from expiry. If an expiry is under way, Pin waits until it has ended or
// CancelExpiry has run. After ErrExpiring the pin still stops later attempts.
func (c *Client) Pin(ctx context.Context, name string) error {
	_, err := c.PinWithPrefix(ctx, name, "")
	return err
}

// PinWithPrefix is Pin with a pin whose name starts with namePrefix. It returns the snapshot that the pin covers.
func (c *Client) PinWithPrefix(ctx context.Context, name, namePrefix string) (*Run, error) {
	before, err := c.getExistingRun(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := c.savePin(ctx, before, namePrefix); err != nil {
		return nil, err
	}
	// The pin also covers the tail that only the last store to fill has accepted, but cannot promise it.
	for saved := before; ; {
		err := c.repairData(ctx, saved)
		if err == nil {
			if err = c.checkNotExpired(ctx, saved); err == nil {
				err = c.saveRestoredPin(ctx, before, namePrefix)
			}
			return before, err
		}
		unsaved, isUnsaved := errors.AsType[unsavedError](err)
		if !isUnsaved {
			return nil, err
		}
		saved = &Run{Name: name, objects: slices.DeleteFunc(saved.ListObjects(), func(listed Object) bool { return listed.Key == unsaved.key })}
		for _, listed := range saved.objects {
			saved.addObject(listed)
		}
	}
}

// ConfirmKept returns nil if no expiry can remove the snapshot before. A record that makes later expiries keep the
// run must be saved or in before, and is then the caller's intent. It pins only a run that is being expired.
// A removal takes a kept run too, so its intent gets no pin, which would make it fail.
func (c *Client) ConfirmKept(ctx context.Context, before *Run) error {
	if err := c.repairData(ctx, before); err != nil { // an expiry can miss a record that only one store has
		return err
	}
	run, err := c.getVerifiedRun(ctx, before.Name)
	isExpiry := func(intent Object) bool { return !strings.Contains(intent.Name, removalIntentTag) }
	if err == nil && slices.ContainsFunc(run.selectObjects(object.KindExpiry), isExpiry) {
		err = c.savePin(ctx, before, "")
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
func (c *Client) savePin(ctx context.Context, before *Run, namePrefix string) error {
	name := before.Name
	pin, err := c.putIntent(ctx, name, object.KindPin, namePrefix, before.EncodeCoverage())
	if err == nil {
		err = c.CopyCoverage(ctx, before, pin.Key)
	}
	if err != nil {
		return err
	}
	waiting, cancel := stall.WithTimeout(context.Background(), 2*c.timeout)
	defer cancel()
	for ; waiting.Err() == nil; time.Sleep(pinPollInterval) {
		if run, err := c.getVerifiedRun(ctx, name); err != nil || !run.HasExpiryIntent() {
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

// Expire removes selected, which are objects of the snapshot run on which the caller based its decision. It fails
// with ErrPinned, with ErrNotApproved, or with ErrRunChanged if the run has other data by now.
func (c *Client) Expire(ctx context.Context, run *Run, selected []Object) error {
	if coverage, err := c.GetPinCoverage(ctx, run); err != nil {
		return err
	} else if !coverage.permitsExpiry(run, selected) {
		return fmt.Errorf("expire run %q: %w", run.Name, ErrPinned)
	}
	check := func(current *Run) error { return checkExpirable(run, current, selected) }
	return c.removeUnderIntent(ctx, run, selected, check, true)
}

// removeUnderIntent removes selected if check accepts a listing that follows the intent. If isFenced is set, stores that have a later pin refuse.
func (c *Client) removeUnderIntent(ctx context.Context, run *Run, selected []Object, check func(current *Run) error, isFenced bool) error {
	if err := check(run); err != nil {
		return err
	}
	named, derived := splitDerived(selected)
	tombstone, err := c.approveRemoval(ctx, run.Name, named)
	if err != nil {
		return err
	}
	intent, err := c.saveCheckedIntent(ctx, run, "", tombstone, check)
	if err != nil {
		return err
	}
	// The intent goes last: while it exists no pin is confirmed. Intents of
	// other attempts go too, if those can remove nothing that is left.
	// It stays after a refusal, which does not prove that no store has the tombstone.
	var fence object.Key
	if isFenced {
		fence = intent.Key
	}
	if err := c.saveTombstone(ctx, listGroupsOf(append([]Object{intent}, named...)), tombstone, fence); err != nil {
		return err
	}
	selectGroups := listGroupsOf
	if len(derived) > 0 { // after a restore of their group, those of the streams show that they are restored
		selectGroups = func(batch []Object) []*group { return listGroupsOf(slices.Concat(batch, named)) }
	}
	return c.removeInBatches(ctx, slices.Concat(derived, c.selectFinishedIntents(ctx, run.selectObjects(object.KindExpiry)), []Object{intent}), nil, selectGroups)
}

func splitDerived(objects []Object) (others, derived []Object) {
	for _, listed := range objects {
		if listed.Kind == object.KindDerived {
			derived = append(derived, listed)
		} else {
			others = append(others, listed)
		}
	}
	return others, derived
}

// Remove removes a run, even if it is pinned, except for the records whose names start with one of keptPrefixes.
// Blobs that no other run uses go with it. Only an administrator may call it.
func (c *Client) Remove(ctx context.Context, name string, keptPrefixes ...string) error {
	return c.RemoveWithOptions(ctx, name, RemovalOptions{Force: true, KeptPrefixes: keptPrefixes})
}

// RemovalOptions configure RemoveWithOptions.
type RemovalOptions struct {
	// Force removes a run that is pinned.
	Force        bool
	KeptPrefixes []string
	// EarlierRecords get a tombstone before the run's objects do, as from RemoveRecords.
	EarlierRecords []string
	// SharedRecords are named in the tombstones of the run's objects. A group that has the removal of those
	// therefore has that of the objects, also after the restore of another group.
	SharedRecords []string
}

// RemoveWithOptions is Remove. Without Force it saves an intent, as Expire does, so either it or a concurrent pin
// fails.
func (c *Client) RemoveWithOptions(ctx context.Context, name string, options RemovalOptions) error {
	run, err := c.getVerifiedRun(ctx, name)
	if err != nil {
		return err
	}
	if len(run.objects) == 0 { // a lost group may leave only links and pins
		return fmt.Errorf("run %q: %w", name, ErrNotFound)
	}
	removed := slices.DeleteFunc(run.ListObjects(), func(listed Object) bool {
		return storerpc.NeedsData(listed.Key, options.KeptPrefixes)
	})
	var intents []Object
	if !options.Force {
		if intents, err = c.blockPins(ctx, run, removed); err != nil {
			return err
		}
	}
	for index := range removed {
		removed[index].Length = math.MaxUint64 // also what a stream has gained since the listing
	}
	if err := c.RemoveRecords(ctx, name, options.EarlierRecords); err != nil {
		return err
	}
	if err := c.saveRemovalMarkers(ctx, run.Streams); err != nil {
		return err
	}
	if err := c.removeInBatches(ctx, removed, c.newRecordObjects(name, options.SharedRecords), listGroupsOf); err != nil {
		return err
	}
	if err := c.RemoveObjects(ctx, intents); err != nil || options.Force {
		return err
	}
	// The stores copy a run past the tombstone if a pin has waited for a removal that was slow.
	if current, err := c.getVerifiedRun(ctx, name); err == nil && current.IsPinned && len(current.Streams) > 0 &&
		includesNames(current.Streams, run.Streams) {
		return fmt.Errorf("remove run %q: %w", name, ErrPinned)
	}
	return nil
}

// blockPins returns the intent to remove selected from run, during which no pin is confirmed. It fails if the run has
// a pin.
func (c *Client) blockPins(ctx context.Context, run *Run, selected []Object) ([]Object, error) {
	check := func(current *Run) error {
		if current.IsPinned {
			return fmt.Errorf("remove run %q: %w", run.Name, ErrPinned)
		}
		return nil
	}
	if err := check(run); err != nil {
		return nil, err
	}
	named := (&Run{objects: selected}).selectObjects(copiedKinds...)
	intent, err := c.saveCheckedIntent(ctx, run, removalIntentTag, c.newTombstone(named).Encode(), check)
	return []Object{intent}, err
}

// saveCheckedIntent saves the intent to save tombstone, and withdraws it unless check accepts a listing that follows.
func (c *Client) saveCheckedIntent(
	ctx context.Context, run *Run, tag string, tombstone []byte, check func(*Run) error,
) (Object, error) {
	var lastGeneration uint64 // for CancelExpiry
	for _, listed := range run.objects {
		lastGeneration = max(lastGeneration, listed.Generation)
	}
	intent, err := c.putIntent(ctx, run.Name, object.KindExpiry, fmt.Sprint(lastGeneration, "-", tag), tombstone)
	var current *Run
	if err == nil {
		current, err = c.getVerifiedRun(ctx, run.Name)
	}
	if err == nil {
		err = check(current)
	}
	if err != nil {
		err = errors.Join(err, c.RemoveObjects(context.WithoutCancel(ctx), []Object{intent}))
	}
	return intent, err
}

func (c *Client) putIntent(ctx context.Context, run string, kind object.Kind, namePrefix string, data []byte) (Object, error) {
	key := object.Key{Run: run, Kind: kind, Name: namePrefix + rand.Text()}
	intent := Object{Info: object.Info{Key: key, Position: Position{}.Advance(object.Entry{Data: data, IsFinal: true})}, group: c.selectGroup(key)}
	return intent, c.putEntry(ctx, intent.group, key, data)
}

func (c *Client) getVerifiedRun(ctx context.Context, name string, recordPrefixes ...string) (*Run, error) {
	run, err := c.getRun(ctx, name, false, recordPrefixes...)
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

// checkExpirable returns nil if the decision to remove selected, made on the snapshot decided, still holds for
// current. If a stream stays, so do its scripts, which may go on writing: only a new record, such as a mark, then matters.
func checkExpirable(decided, current *Run, selected []Object) error {
	kinds := []object.Kind{object.KindStream, object.KindRecord, object.KindDerived, object.KindLink}
	if remaining := (Run{objects: selected}); len(remaining.selectObjects(object.KindStream)) < len(decided.selectObjects(object.KindStream)) {
		kinds = []object.Kind{object.KindRecord}
	}
	var err error
	switch {
	case !decided.IsVerified:
		err = ErrNoQuorum
	case !decided.includesObjects(current.selectObjects(object.KindPin)):
		err = ErrPinned
	case !decided.includesObjects(slices.DeleteFunc(current.selectObjects(kinds...), isWitness)): // each new start has one
		err = ErrRunChanged
	default:
		return nil
	}
	return fmt.Errorf("expire run %q: %w", decided.Name, err)
}

// ListObjects returns all objects of the run, of every kind and generation.
func (r *Run) ListObjects() []Object { return slices.Clone(r.objects) }

func (r *Run) selectObjects(kinds ...object.Kind) []Object {
	return slices.DeleteFunc(r.ListObjects(), func(listed Object) bool { return !slices.Contains(kinds, listed.Kind) })
}

// HasExpiryIntent reports whether an expiry of the run is in progress, or was interrupted.
func (r *Run) HasExpiryIntent() bool {
	return slices.ContainsFunc(r.objects, func(listed Object) bool { return listed.Kind == object.KindExpiry })
}

// includesObjects reports whether r has each of objects, and no shorter.
func (r *Run) includesObjects(objects []Object) bool {
	sizes := map[object.Key]uint64{}
	for _, listed := range r.objects {
		sizes[listed.Key] = max(sizes[listed.Key], listed.Size)
	}
	return !slices.ContainsFunc(objects, func(listed Object) bool { return sizes[listed.Key] < listed.Size })
}

// HasLink reports whether the run has a link with the given name.
func (r *Run) HasLink(name string) bool {
	key := object.Key{Run: r.Name, Kind: object.KindLink, Name: name}
	index, _ := slices.BinarySearchFunc(r.objects, key, Object.Compare)
	return index < len(r.objects) && r.objects[index].Kind == key.Kind && r.objects[index].Name == name
}

// AllowsEarlyExpiry reports whether some stream of the run has the storerpc.EarlyExpiryPrefix.
func (r *Run) AllowsEarlyExpiry() bool {
	return slices.ContainsFunc(r.Streams, func(stream Object) bool { return storerpc.AllowsEarlyExpiry(stream.Name) })
}
