package lease

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	tickInterval = time.Second
	// exchangeInterval is the time between two requests for the other stores' leases.
	exchangeInterval = 3 * time.Second
	// saveInterval bounds the age of the renewals on the disk. An older one only widens a window.
	saveInterval  = time.Minute
	maxLeaseCount = 1 << 18
	checksumSize  = 4
	fileDirectory = "table"
)

// fileNames are written in turn, so a torn write leaves the previous one. Each has a CRC-32C and the JSON of a Set,
// which the rest of a longer predecessor may follow.
var fileNames = [2]string{fileDirectory + "/0", fileDirectory + "/1"}

// Table is the leases that one store knows. It is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	set   Set
	// changeCount counts the changes that must be on the disk before a renewal is confirmed.
	changeCount, savedCount uint64
	isDirty                 bool
	// tickTime is that of the latest advanceTime. After a pause of the store, pauseTime is the last one before it,
	// until the renewals that have waited meanwhile are applied.
	tickTime, pauseTime time.Time
	// unsavedCounts has, by key, the changeCount after the latest change of a lease, until that is saved.
	unsavedCounts map[string]uint64

	saveMutex     sync.Mutex // lets concurrent renewals share a write
	nextFileIndex int
	disk          disk.Disk // nil while the store's disk is too full to create it
}

// OpenTable loads the table in directory, which may be nil. The other stores replace what is damaged.
func OpenTable(directory disk.Disk) *Table {
	t := &Table{disk: directory, changeCount: 1, unsavedCounts: map[string]uint64{}}
	t.set.Merge(Set{KnownSince: time.Now().Round(0)})
	var latestCount uint64
	for index, name := range fileNames {
		if saved, err := readFile(directory, name); err == nil {
			if t.set.Merge(saved.Set); saved.ChangeCount >= latestCount {
				latestCount, t.nextFileIndex = saved.ChangeCount, 1-index
			}
		}
	}
	t.changeCount += latestCount
	return t
}

// SetDirectory gives a table that was opened without a directory a new one.
func (t *Table) SetDirectory(directory disk.Disk) {
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	t.disk = directory
}

type tableFile struct {
	Set
	ChangeCount uint64 `json:"change_count"`
}

func readFile(directory disk.Disk, name string) (saved tableFile, _ error) {
	if directory == nil {
		return saved, errNoDisk
	}
	size, err := directory.GetSize(name)
	if err != nil {
		return saved, err
	}
	content := make([]byte, size)
	if _, err := directory.ReadAt(name, content, 0); err != nil {
		return saved, err
	}
	var document json.RawMessage
	err = json.NewDecoder(bytes.NewReader(content[min(checksumSize, size):])).Decode(&document)
	if err != nil || binary.LittleEndian.Uint32(content) != object.Checksum(document) {
		return saved, fmt.Errorf("the file %s does not match its checksum", name)
	}
	err = json.Unmarshal(document, &saved)
	return saved, err
}

var errNoDisk = errors.New("the store's disk is too full to save a lease")

// saveChanges returns once the first changeCount changes are on the disk.
func (t *Table) saveChanges(changeCount uint64) error {
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	t.mutex.Lock()
	if t.savedCount >= changeCount {
		t.mutex.Unlock()
		return nil
	}
	saved := tableFile{Set{KnownSince: t.set.KnownSince, Leases: maps.Clone(t.set.Leases)}, t.changeCount}
	t.isDirty = false
	t.mutex.Unlock()
	if err := t.writeFile(&saved); err != nil {
		return fmt.Errorf("save the leases: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.savedCount, t.nextFileIndex = saved.ChangeCount, 1-t.nextFileIndex
	maps.DeleteFunc(t.unsavedCounts, func(_ string, count uint64) bool { return count <= t.savedCount })
	return nil
}

func (t *Table) writeFile(saved *tableFile) error {
	encoded, err := json.Marshal(saved)
	if err != nil || t.disk == nil {
		return cmp.Or(err, errNoDisk)
	}
	name := fileNames[t.nextFileIndex]
	content := append(binary.LittleEndian.AppendUint32(nil, object.Checksum(encoded)), encoded...)
	_, err = t.disk.ListDirectory(fileDirectory) // creates it
	if err := cmp.Or(err, t.disk.WriteAt(name, content, 0)); err != nil {
		return err
	}
	return cmp.Or(t.disk.Sync(name), t.disk.Sync(fileDirectory), t.disk.Sync("."))
}

// ServeRequest answers a request of the certificate callerName, with one of the methods in storerpc/leases.go.
func (t *Table) ServeRequest(callerName string, method storerpc.Method, payload []byte) ([]byte, error) {
	if method == storerpc.MethodRetireLeases {
		var retired Set
		if err := json.Unmarshal(payload, &retired); err != nil {
			return nil, storerpc.CodeInvalid.Errorf("leases to retire: %v", err)
		}
		return nil, t.saveChanges(t.retireLeases(retired))
	}
	if method == storerpc.MethodListLeases {
		var keys []string
		if err := json.Unmarshal(payload, &keys); err != nil {
			return nil, storerpc.CodeInvalid.Errorf("keys of leases: %v", err)
		}
		return json.Marshal(t.selectLeases(SilenceTimeout, keys))
	}
	var renewal Renewal
	if err := cmp.Or(json.Unmarshal(payload, &renewal), renewal.validate()); err != nil {
		return nil, storerpc.CodeInvalid.Errorf("%v", err)
	}
	changeCount, err := t.applyRenewal(callerName, renewal)
	if err != nil || changeCount == 0 {
		return nil, err
	}
	return nil, t.saveChanges(changeCount)
}

// applyRenewal returns the number of changes that must be saved before the confirmation, or 0 if they are.
func (t *Table) applyRenewal(owner string, renewal Renewal) (changeCount uint64, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key, now := owner+" "+renewal.ID, time.Now().Round(0)
	known, isKnown := t.set.Leases[key]
	switch {
	case !isKnown && len(t.set.Leases) >= maxLeaseCount:
		return 0, storerpc.CodeFull.Errorf("the store has %d leases, which is the limit", maxLeaseCount)
	case !isKnown:
		t.endLeasesOf(owner, &renewal, now)
	case renewal.Generation < known.Generation || renewal.Generation == known.Generation && renewal.Nonce != known.Nonce:
		return 0, storerpc.CodeConflict.Errorf("another agent holds the lease %q in generation %d", key, known.Generation)
	}
	if !isKnown || renewal.compareVersion(&known.Renewal) > 0 {
		renewed := Lease{Renewal: renewal, Owner: owner, RenewalTime: t.getEarliestSendTime()}
		renewed.Skew = known.Skew.update(renewal.HostTime, now)
		if !isKnown || renewal.Generation != known.Generation || renewal.IsClosed != known.IsClosed ||
			!known.EndTime.IsZero() || known.HasWindow() && !renewed.HasWindow() {
			t.changeCount++
			t.unsavedCounts[key] = t.changeCount
		}
		t.set.Leases[key], t.isDirty = renewed, true
	}
	return t.unsavedCounts[key], nil
}

// getEarliestSendTime returns when a renewal that arrives now may have been sent. Its host may have been lost since.
func (t *Table) getEarliestSendTime() time.Time {
	if t.wasPaused() {
		return cmp.Or(t.pauseTime, t.tickTime).Round(0)
	}
	return cmp.Or(t.pauseTime, time.Now()).Round(0)
}

func (t *Table) wasPaused() bool {
	return !t.tickTime.IsZero() && time.Since(t.tickTime) > 2*tickInterval
}

// retireLeases ends each lease that has had no later renewal, and returns the number of changes to save.
func (t *Table) retireLeases(retired Set) (changeCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, ended := range retired.Leases {
		ended.EndTime, ended.IsRetired = time.Now().Round(0), true
		t.set.Merge(Set{Leases: map[string]Lease{key: ended}})
	}
	t.changeCount++
	return t.changeCount
}

// endLeasesOf takes a host that opens a new lease, and so has lost what it had not saved under the earlier ones.
// It has lost nothing if it continues a lease with another certificate. No other agent can know that ID.
func (t *Table) endLeasesOf(owner string, opened *Renewal, now time.Time) {
	for key, earlier := range t.set.Leases {
		switch {
		case earlier.Host != opened.Host || !earlier.isCurrent():
		case earlier.ID == opened.ID && earlier.Generation < opened.Generation:
			earlier.Sequence++
			earlier.IsClosed, earlier.IsResumable = true, false
			t.set.Leases[key] = earlier
		case earlier.Owner == owner:
			earlier.EndTime = now
			t.set.Leases[key] = earlier
		}
	}
}

// selectLeases returns those with one of keys, and those that have ended, are behind by at least minDelay,
// are late, or have spooled events or a Skew.
func (t *Table) selectLeases(minDelay time.Duration, keys []string) Set {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := Set{KnownSince: t.set.KnownSince, Leases: map[string]Lease{}}
	isRequested := map[string]bool{}
	for _, key := range keys {
		isRequested[key] = true
	}
	for key, known := range t.set.Leases {
		known.IsLate = !known.IsClosed && known.EndTime.IsZero() && time.Since(known.GetStartTime()) >= lateAge
		isUnusual := known.IsLate || known.isBehindBy(minDelay) || known.HasSpooledEvents() || known.Skew.Offset != 0
		if isUnusual || isRequested[key] {
			selected.Leases[key] = known
		}
	}
	return selected
}

// advanceTime adds one tick to the silence of each current lease, and applies Lifetime.
func (t *Table) advanceTime() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.wasPaused() {
		t.pauseTime = cmp.Or(t.pauseTime, t.tickTime)
	} else {
		t.pauseTime = time.Time{}
	}
	t.tickTime = time.Now()
	now := t.tickTime.Round(0)
	oldestTime := now.Add(-Lifetime)
	if t.set.KnownSince.Before(oldestTime) {
		t.set.KnownSince = oldestTime
	}
	for key, known := range t.set.Leases {
		isFinished := known.IsClosed || !known.EndTime.IsZero()
		if isFinished && cmp.Or(known.EndTime, known.RenewalTime).Before(oldestTime) {
			delete(t.set.Leases, key)
		} else if known.isCurrent() {
			known.Silence += tickInterval
			t.set.Leases[key], t.isDirty = known, true
		}
	}
}

// Run counts the silence of the leases until ctx ends. It also merges the result of fetchLeases, which asks all
// stores, so that a store learns of what it has missed or lost.
func (t *Table) Run(ctx context.Context, fetchLeases func(ctx context.Context, keys []string) Set) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		for retry.SleepFor(ctx, tickInterval) == nil {
			t.advanceTime()
		}
	})
	loops.Go(func() {
		for retry.SleepFor(ctx, saveInterval) == nil {
			t.saveIfDirty()
		}
	})
	for delay := time.Duration(0); retry.SleepFor(ctx, delay) == nil; delay = exchangeInterval {
		silent := t.selectLeases(SilenceTimeout/2, nil) // another store may have a later renewal
		fetched := fetchLeases(ctx, silent.ListKeys())
		t.mutex.Lock()
		t.set.Merge(fetched) // the next renewal of a lease with a window saves it
		t.isDirty = t.isDirty || len(fetched.Leases) > 0
		t.mutex.Unlock()
	}
}

func (t *Table) saveIfDirty() {
	t.mutex.Lock()
	if t.isDirty {
		t.changeCount++
	}
	changeCount := t.changeCount
	t.mutex.Unlock()
	_ = t.saveChanges(changeCount) // each renewal tries again, and reports the failure
}
