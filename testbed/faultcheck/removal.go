package faultcheck

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

const (
	smallPayloadSize = 256 << 10
	largePayloadSize = 34 << 20 // a store publishes the pack of a run of over 32 MiB
	// The reads of a file of smallPayloadSize are saved in the run's events, and those of a larger one in blocks that runs share.
	sharedPayloadSize = 2 << 20
	// markerInterval puts a marker in every compressed block. The rest of a payload is random, so the first one is stored as it is.
	markerInterval = 4096
)

// removalLoad removes failed runs while something writes them, and then searches the stores' disks for their payloads.
type removalLoad struct {
	*Fleet
	mutex   sync.Mutex
	markers map[string][]byte // of the runs whose rm was confirmed
}

// listRemovalFaults races rm with every writer, while all stores are up and while one is away.
func listRemovalFaults(i *injector) []fault {
	race := func(suffix string) step {
		delay := time.Duration(i.random.Int64N(int64(50 * time.Millisecond)))
		return func() error { return i.removals.raceWriters(i.ctx, suffix, delay) }
	}
	first, second := i.stores[0], i.stores[1]
	return []fault{
		newFault("remove runs", race("up")),
		newFault("remove runs and kill a store", race("kill"), first.kill, i.wait),
		newFault("remove runs and restore a disk from that time", second.kill, i.backUpDisk(second), i.recoverNodes, race("back"), second.kill, i.restoreDisk(second)),
	}
}

// raceWriters removes each run delay after its writer has started.
func (l *removalLoad) raceWriters(ctx context.Context, suffix string, delay time.Duration) error {
	var races errgroup.Group
	for index := range 4 {
		races.Go(func() error { return l.raceScript(ctx, fmt.Sprint("script-", suffix, index)) })
	}
	for prefix, waitsForEnd := range map[string]bool{"": true, "unsaved-": false} {
		for index := range 4 {
			races.Go(func() error {
				return l.raceSeal(ctx, fmt.Sprint(prefix, "seal-", suffix, index), time.Duration(index)*delay/4, smallPayloadSize, waitsForEnd)
			})
		}
		races.Go(func() error { return l.raceSeal(ctx, prefix+"blocks-"+suffix, delay, sharedPayloadSize, waitsForEnd) })
	}
	races.Go(func() error {
		run := "pack-" + suffix
		return l.racePublication(ctx, run, delay, func(store *node, recording string) bool {
			paths, _ := filepath.Glob(filepath.Join(store.getDataDirectory(), "*", "repack", "recordings", recording, "pack?"))
			return len(paths) > 0 || hasPublishedPack(store, recording)
		})
	})
	races.Go(func() error { return l.racePublication(ctx, "index-"+suffix, delay, hasPublishedPack) })
	return races.Wait()
}

// hasPublishedPack reports whether store has logged the upload of the recording's pack, which that of its index follows.
func hasPublishedPack(store *node, recording string) bool {
	return store.hasLogLine("pack published", recording[:12])
}

func (n *node) hasLogLine(texts ...string) bool {
	log, _ := os.ReadFile(filepath.Join(n.Home, "node.log"))
	return slices.ContainsFunc(bytes.Split(log, []byte("\n")), func(line []byte) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !bytes.Contains(line, []byte(text)) })
	})
}

// recordPayload records script, which gets as $0 a directory with size bytes, in files of fileSize bytes that contain marker.
func (l *removalLoad) recordPayload(ctx context.Context, run, script string, marker []byte, size, fileSize int) error {
	payload, path := make([]byte, size), l.getPayloadPath(run)
	_, _ = rand.Read(payload) // it never fails
	for block := range slices.Chunk(payload, markerInterval) {
		copy(block[markerInterval/2:], marker)
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	for offset := 0; offset < size; offset += fileSize {
		if err := os.WriteFile(filepath.Join(path, fmt.Sprint(offset)), payload[offset:offset+fileSize], 0o600); err != nil {
			return err
		}
	}
	result, err := l.GetHost().NewRecordCommand(run, "script", driver.Command{Arguments: []string{"sh", "-c", script + "; exit 1", path}}).Run(ctx)
	if err == nil && result.ExitStatus != 1 {
		err = fmt.Errorf("run %s exited with %d, expected 1: %s", run, result.ExitStatus, result.Stderr)
	}
	return errors.Join(err, os.RemoveAll(path))
}

func (l *removalLoad) getPayloadPath(run string) string {
	return filepath.Join(l.options.Directory, run+".payload")
}

const readPayload = `for file in "$0"/*; do dd if="$file" of=/dev/null bs=32k status=none; done`

func newMarker() []byte { return []byte(rand.Text()) }

// waitUntilStored shows that findMarkers can find marker.
func (l *removalLoad) waitUntilStored(ctx context.Context, run string, marker []byte) error {
	return waitUntilSuccess(ctx, func(context.Context) error {
		if len(l.findMarkers(map[string][]byte{run: marker})) == 0 {
			return fmt.Errorf("no store has the payload of run %s", run)
		}
		return nil
	})
}

// raceScript removes a run whose script reads its payload again afterwards.
func (l *removalLoad) raceScript(ctx context.Context, run string) error {
	marker := newMarker()
	var script errgroup.Group
	script.Go(func() error {
		return l.recordPayload(ctx, run, readPayload+`; until [ -e "$0.stop" ]; do sleep 0.2; done; `+readPayload,
			marker, smallPayloadSize, smallPayloadSize)
	})
	err := l.waitUntilStored(ctx, run, marker)
	if err == nil {
		err = l.removeRun(ctx, run, marker)
	}
	return errors.Join(err, os.WriteFile(l.getPayloadPath(run)+".stop", nil, 0o600), script.Wait())
}

// waitUntilEnded returns once the stores have the exit status of the run's script.
func (l *removalLoad) waitUntilEnded(ctx context.Context, run string) error {
	return waitUntilSuccess(ctx, func(ctx context.Context) error {
		listed, err := driver.Query[struct{ State string }](ctx, l.Admin, "ls", "--runs", run)
		if err == nil && (len(listed) != 1 || listed[0].State != "failed") {
			err = fmt.Errorf("run %s is listed as %v, expected failed", run, listed)
		}
		return err
	})
}

// raceSeal removes a run delay after two seals have started. If waitsForEnd is set, there is no remainder, so one rm must remove everything.
func (l *removalLoad) raceSeal(ctx context.Context, run string, delay time.Duration, size int, waitsForEnd bool) error {
	marker := newMarker()
	if err := l.recordPayload(ctx, run, readPayload, marker, size, size); err != nil {
		return err
	}
	if err := l.waitUntilStored(ctx, run, marker); err != nil {
		return err
	}
	if waitsForEnd {
		if err := l.waitUntilEnded(ctx, run); err != nil {
			return err
		}
	}
	var seals sync.WaitGroup
	defer seals.Wait()
	seals.Go(func() { _, _ = l.Admin.Seal(ctx, run) }) // it may find the run removed
	var combined []driver.Recording
	seals.Go(func() { combined, _ = driver.Query[driver.Recording](ctx, l.Admin, "seal", "all-"+run, "--runs", run) })
	time.Sleep(delay)
	notices, err := l.removeRunWithNotices(ctx, run, marker)
	if err != nil {
		return err
	}
	// If the agent saved the script's end after the removal and that remainder was then combined, it is kept, as documented.
	// The first rm must have announced the remainder. The agent's log shows that the first removal took effect.
	// A gap does not: a running script has one, and a remainder may have none.
	if seals.Wait(); waitsForEnd || len(combined) == 0 || !strings.Contains(notices, "has not ended") ||
		!l.agent.hasLogLine("the stores rejected a stream", "removed: ", strconv.Quote(run)) {
		return nil
	}
	listing, err := l.Admin.NewCommand("ps", combined[0].ID).Run(ctx)
	if err == nil && listing.ExitStatus == 0 {
		_, err = l.Admin.NewCommand("rm", run).Run(ctx) // checkRemovedRuns detects a failure
	}
	return err
}

// racePublication removes a large run delay after hasStarted is true of some store.
func (l *removalLoad) racePublication(ctx context.Context, run string, delay time.Duration, hasStarted func(store *node, recording string) bool) error {
	marker := newMarker()
	if err := l.recordPayload(ctx, run, readPayload, marker, largePayloadSize, smallPayloadSize); err != nil {
		return err
	}
	var recording driver.Recording
	err := waitUntilSuccess(ctx, func(ctx context.Context) (err error) {
		if recording.ID == "" || recording.GapCount > 0 {
			recording, err = l.Admin.Seal(ctx, run)
		}
		if err == nil && !slices.ContainsFunc(l.stores, func(store *node) bool { return hasStarted(store, recording.ID) }) {
			err = fmt.Errorf("no store publishes recording %s of run %s", recording.ID, run)
		}
		return err
	})
	if err != nil {
		return err
	}
	time.Sleep(delay)
	return l.removeRun(ctx, run, marker)
}

func (l *removalLoad) removeRun(ctx context.Context, run string, marker []byte) error {
	_, err := l.removeRunWithNotices(ctx, run, marker)
	return err
}

// removeRunWithNotices returns the standard error of rm.
func (l *removalLoad) removeRunWithNotices(ctx context.Context, run string, marker []byte) (string, error) {
	result, err := l.Admin.NewCommand("rm", run).RunSuccessfully(ctx)
	if err != nil {
		return "", err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.markers == nil {
		l.markers = map[string][]byte{}
	}
	l.markers[run] = marker
	return result.Stderr, nil
}

// findMarkers returns, for each run whose marker is in some store's data directory, one file that has it.
func (l *removalLoad) findMarkers(markers map[string][]byte) map[string]string {
	paths := map[string]string{}
	for _, store := range l.stores {
		// The store deletes files meanwhile, so errors are ignored.
		_ = filepath.WalkDir(store.getDataDirectory(), func(path string, _ fs.DirEntry, _ error) error {
			contents, _ := os.ReadFile(path)
			for run, marker := range markers {
				if bytes.Contains(contents, marker) {
					paths[run] = path
				}
			}
			if len(paths) == len(markers) {
				return fs.SkipAll
			}
			return nil
		})
	}
	return paths
}

// checkRemovedRuns requires that ls lists no removed run and that no store has a payload of one, within recoveryTimeout.
func (l *removalLoad) checkRemovedRuns(ctx context.Context, verdict *Verdict) error {
	if len(l.markers) == 0 {
		return nil
	}
	var remains map[string]string
	for deadline := time.Now().Add(recoveryTimeout); ; sleepUnlessDone(ctx, time.Second) {
		listed, err := driver.Query[listedRun](ctx, l.Admin, "ls")
		if err != nil {
			return err
		}
		remains = l.findMarkers(l.markers)
		for _, run := range listed {
			if l.markers[run.Name] != nil {
				remains[run.Name] = "the output of ls"
			}
		}
		if len(remains) == 0 || time.Now().After(deadline) {
			break
		}
	}
	for _, run := range slices.Sorted(maps.Keys(remains)) {
		verdict.addViolation(Removal, "run %s was removed, and is still in %s", run, remains[run])
	}
	verdict.setEvidence(Removal, "%d runs", len(l.markers))
	return nil
}
