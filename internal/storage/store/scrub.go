package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	repairInterval = 2 * time.Second
	// scrubFileCost is what opening a file counts against the scrub rate, in bytes.
	scrubFileCost = 16 << 10
)

var errDiscarded = errors.New("no peer has that part")

// runRepair scrubs suspect objects until each is intact.
func (e *engine) runRepair() {
	e.repeatStep(repairInterval, e.scrubWakeup, func() bool {
		e.mutex.Lock()
		suspects := slices.SortedFunc(maps.Keys(e.suspects), func(a, b *objectFile) int { return a.key.Compare(b.key) })
		e.mutex.Unlock()
		isDone := true
		var discardErr error
		for _, file := range suspects {
			err := e.scrubFile(file, e.repairEntries, func(int) {})
			if errors.Is(err, errDiscarded) && !errors.Is(discardErr, lsm.ErrDamaged) {
				discardErr = err
			}
			if err != nil && !errors.Is(err, storerpc.CodeRemoved) {
				isDone = false
				continue
			}
			e.mutex.Lock()
			e.setDamagedLocked(file, false)
			delete(e.suspects, file)
			e.mutex.Unlock()
			_ = e.applyContent(file) // a failure makes it a suspect again
			if file.key.Kind == object.KindLink {
				for _, peer := range e.peers {
					peer.hasRepairedLink.Store(true)
				}
			}
		}
		if errors.Is(discardErr, lsm.ErrDamaged) {
			e.checkIndexError(discardErr)
		}
		if discardErr != nil {
			e.fail(discardErr)
		}
		return isDone
	})
}

// runScrubber reads every object at a limited rate, in random order so that
// frequent restarts starve none, and hands damaged ones to runRepair.
func (e *engine) runScrubber() {
	sleep := func(duration time.Duration) {
		select {
		case <-e.ctx.Done():
		case <-time.After(duration):
		}
	}
	throttle := func(size int) {
		_ = e.pacer.wait(e.ctx, size) // scrubFile checks the context
		sleep(time.Duration(size+scrubFileCost) * time.Second / time.Duration(e.options.ScrubBytesPerSecond))
	}
	report := func(file *objectFile, _ object.Position, _ []byte, cause error) error {
		return e.classifyReadError(file, cause)
	}
	for delay := min(e.options.ScrubInterval, time.Minute); ; delay = e.options.ScrubInterval {
		sleep(delay)
		files := e.listOpenFiles()
		rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		for _, file := range files {
			_ = e.scrubFile(file, report, throttle)
		}
		if e.scrubArchive(sleep); e.ctx.Err() != nil {
			return
		}
	}
}

// scrubArchive verifies the archived objects from a random one on. It takes at least half of the scrub interval, so that the store stays idle.
func (e *engine) scrubArchive(sleep func(time.Duration)) {
	const batchLength = 256
	lastSequence := e.archive.lastSequence.Load()
	start := rand.Uint64N(lastSequence + 1)
	for _, part := range [][2]uint64{{start, lastSequence + 1}, {0, start}} {
		for next, end := part[0], part[1]; next < end && e.ctx.Err() == nil; {
			var batch []*archivedObject
			e.checkIndexError(e.archive.index.Scan(changePrefix+encodeSequence(next), changePrefix+encodeSequence(end), func(_, value string) bool {
				batch = append(batch, decodeArchived(value))
				return len(batch) < batchLength
			}))
			if len(batch) == 0 {
				break
			}
			size := 0
			for _, archived := range batch {
				if err := archived.verify(e.disk); err != nil {
					_ = e.classifyReadError(e.newArchivedFile(archived), err)
				}
				size, next = size+int(archived.ByteCount), archived.sequence+1
				if e.pacer.wait(e.ctx, int(archived.ByteCount)) != nil {
					return
				}
			}
			e.mutex.Lock()
			share := float64(len(batch)) / float64(max(e.objectCount, batchLength))
			e.mutex.Unlock()
			sleep(max(time.Duration(share*float64(e.options.ScrubInterval/2)), time.Duration(size)*time.Second/time.Duration(e.options.ScrubBytesPerSecond)))
		}
	}
}

// damageHandler is called with the position of a damaged entry, or with a
// replacement for a damaged header. If it returns nil, the scrub reads again.
type damageHandler func(file *objectFile, at object.Position, header []byte, cause error) error

// scrubFile verifies the header and the whole hash chain of an object.
func (e *engine) scrubFile(file *objectFile, handleDamage damageHandler, throttle func(size int)) error {
	e.mutex.Lock()
	end := file.durable
	e.mutex.Unlock()
	if end.Size == 0 || file.isClosed() || e.ctx.Err() != nil {
		return e.ctx.Err()
	}
	header := make([]byte, file.dataOffset)
	_, err := file.readAt(e.disk, header, 0)
	if file.isClosed() {
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = e.classifyReadError(file, err); !errors.Is(err, storerpc.CodeRemoved) {
			e.fail(err) // the directory was changed underneath the store; more may be lost
		}
		return err
	}
	if key, _, headerErr := e.decodeHeader(header); headerErr != nil || key != file.key {
		if err := handleDamage(file, object.Position{}, e.encodeHeader(file.key, object.Position{}), errors.Join(err, headerErr, object.ErrCorrupt)); err != nil {
			return err
		}
	}
	repairedSize := ^uint64(0)
	for position := (object.Position{}); position.Size < end.Size && e.ctx.Err() == nil; {
		entries, err := file.readEntries(e.disk, position.Size, end.Size, scanBatchSize)
		if err == nil {
			position, err = object.VerifyEntries(position, entries, nil)
		}
		if err != nil && position.Size == repairedSize {
			return fmt.Errorf("%s is still damaged after its repair: %w", file.key, err)
		}
		if err != nil {
			if err := handleDamage(file, position, nil, err); err != nil {
				return err
			}
			repairedSize = position.Size
		}
		throttle(len(entries))
	}
	return e.ctx.Err()
}

// repairEntries overwrites damage in place with a peer's bytes at the same offset.
func (e *engine) repairEntries(file *objectFile, at object.Position, header []byte, cause error) error {
	e.mutex.Lock()
	end, wasDamaged := file.durable, file.isDamaged
	e.setDamagedLocked(file, end.Size > 0)
	e.mutex.Unlock()
	if !wasDamaged {
		e.logger.Error("object is damaged; repairing it from a peer", "object", file.key.String(), "offset", at.Size, "error", cause)
	}
	replacement, offset := header, int64(0)
	var isOnlyCopy bool
	if header == nil {
		replacement, isOnlyCopy = e.fetchReplacement(file.key, at, end)
		offset = file.dataOffset + int64(at.Size)
	}
	if isOnlyCopy && file.isOpenedFromArchive() { // the part before the damage must outlast the archived copy
		if err := e.syncAndWait(file); err != nil {
			return err
		}
	}
	file.mutex.Lock()
	var err error
	switch {
	case file.isRemoved:
		err = storerpc.CodeRemoved.Errorf("%s was removed", file.key)
	case isOnlyCopy && errors.Is(cause, object.ErrCorrupt) && !file.hasReadError: // an I/O error may pass
		err = e.discardDamage(file, at)
	case replacement == nil:
		err = fmt.Errorf("no peer supplied %s at offset %d", file.key, at.Size)
	default:
		if err = file.flushBuffer(e.disk); err == nil {
			err = e.disk.WriteAt(file.path, replacement, offset)
		}
	}
	file.mutex.Unlock()
	if err != nil {
		return err
	}
	e.metrics.repairs.Inc()
	return e.syncAndWait(file)
}

// discardDamage gives up an object from a damaged entry that neither peer has, which would otherwise block
// their catch-up for ever. Unless another disk has failed too, that entry was never saved. The store has lost
// data, so runRepair ends its incarnation; recovery then cuts the file at the first damage after the slot's position.
func (e *engine) discardDamage(file *objectFile, at object.Position) error {
	err := fmt.Errorf("%s is damaged at offset %d, and %w", file.key, at.Size, errDiscarded)
	if file.key.Kind != object.KindStream {
		at = object.Position{}
	}
	if writeErr := e.disk.WriteAt(file.path, e.encodeSlot(at), int64(slotOffset)); writeErr != nil {
		return writeErr
	}
	// The archived copy stays if it is intact, and then replaces the file.
	if archived := file.archived; archived != nil && archived.verify(e.disk) != nil {
		if eraseErr := e.disk.Erase(getBundlePath(archived.Bundle), archived.Offset, int64(bundleFieldOffset)); isIOError(eraseErr) {
			return eraseErr
		}
		return fmt.Errorf("%w: %w", lsm.ErrDamaged, err)
	}
	return err
}

// fetchReplacement returns a peer's entries from at, up to end at most, or nil.
// isOnlyCopy is set if both peers have answered that they lack them, or that their copy of a record is corrupt too.
func (e *engine) fetchReplacement(key object.Key, at, end object.Position) (replacement []byte, isOnlyCopy bool) {
	type result struct {
		entries []byte
		err     error
	}
	results := make(chan result, len(e.peers))
	for _, peer := range e.peers {
		go func() {
			var entries []byte
			response, err := peer.callPeer(&storerpc.Request{Method: storerpc.MethodRead, Key: key, Position: at, Limit: scanBatchSize})
			if err == nil && end.Size > at.Size {
				entries = response.Payload[:min(uint64(len(response.Payload)), end.Size-at.Size)]
			}
			if reached, err := object.VerifyEntries(at, entries, nil); err != nil || ((reached.IsFinal || reached.Size == end.Size) && reached != end) {
				entries = nil
			}
			results <- result{entries, err}
		}()
	}
	// An unreadable record fails every listing. Other objects stay, since discarding a link, a pin or a mark would release intact data.
	mayDiscardAll := key.Kind == object.KindRecord && !storerpc.KeepsStreams(key)
	isOnlyCopy = true
	for range e.peers {
		next := <-results
		if len(next.entries) > 0 {
			return next.entries, false
		}
		isCorrupt := errors.Is(next.err, storerpc.CodeDamaged) && strings.Contains(next.err.Error(), object.ErrCorrupt.Error()) // an I/O error may pass
		isOnlyCopy = isOnlyCopy && (isCorrupt && mayDiscardAll || isAbsence(next.err) || errors.Is(next.err, storerpc.CodeBehind))
	}
	return nil, isOnlyCopy
}
