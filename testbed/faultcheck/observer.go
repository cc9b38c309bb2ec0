package faultcheck

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/testbed/driver"
)

const (
	snapshotsFile  = "snapshots.json"
	commandTimeout = 5 * time.Minute // turns a hang into an error
)

// Snapshot is a recording that was sealed while the faults were in progress.
// A successful seal is the stores' confirmation of everything in it.
type Snapshot struct {
	Recording string
	Processes []driver.Process
	// Hashes maps a store, or "" for any store, to the SHA-256 of its export. Failed exports are absent.
	Hashes map[string]string
}

// Reader reads one run through the command line, as an engineer does.
type Reader struct {
	Client     driver.Client
	Run        string
	StoreNames []string
	Directory  string // holds the access logs and the snapshots
	// Workers, unless empty, are the addresses of workers on which Judge repeats its replay.
	Workers string
}

// clearCache makes the next command read from the stores.
func (r Reader) clearCache() error { return os.RemoveAll(filepath.Join(r.Client.Home, "cache")) }

// hashExport returns the SHA-256 of the export that store, or any store if it is empty, supplies.
func (r Reader) hashExport(ctx context.Context, recording, store string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	path := filepath.Join(r.Directory, "export-"+store+"-"+recording)
	defer os.Remove(path)
	command := r.Client.NewCommand("export", recording, "-o", path)
	if store != "" {
		command.Arguments = append(command.Arguments, "--store", store)
	}
	if _, err := command.RunSuccessfully(ctx); err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// takeSnapshot reports false if the stores confirmed nothing, which a fault may cause.
func (r Reader) takeSnapshot(ctx context.Context, store string) (Snapshot, bool) {
	recording, err := r.Client.Seal(ctx, r.Run)
	if err != nil {
		return Snapshot{}, false
	}
	processes, err := driver.Query[driver.Process](ctx, r.Client, "ps", recording.ID)
	if err != nil || slices.ContainsFunc(processes, func(process driver.Process) bool { return process.Name == "unverified" }) {
		return Snapshot{}, false
	}
	snapshot := Snapshot{Recording: recording.ID, Processes: processes, Hashes: map[string]string{}}
	for _, source := range []string{"", store} {
		exportContext, cancel := context.WithTimeout(ctx, 3*time.Second) // a frozen store must not end the sampling
		if hash, err := r.hashExport(exportContext, recording.ID, source); err == nil {
			snapshot.Hashes[source] = hash
		}
		cancel()
	}
	return snapshot, true
}

// waitUntilGreetingsSaved waits until each of scriptCount long scripts is refused or has saved accesses beyond its start-up.
func (r Reader) waitUntilGreetingsSaved(ctx context.Context, scriptCount int) error {
	const minAccessCount = 50 // the greeting is about the tenth
	return waitUntilSuccess(ctx, func(ctx context.Context) error {
		processes, err := driver.Query[driver.Process](ctx, r.Client, "ps", r.Run)
		processes = slices.DeleteFunc(processes, func(process driver.Process) bool {
			return !strings.Contains(process.Name, ".long") || process.IsRecorded && process.AccessCount < minAccessCount
		})
		if len(processes) != scriptCount {
			return errors.Join(fmt.Errorf("%d of %d scripts have %d saved accesses", len(processes), scriptCount, minAccessCount), err)
		}
		return nil
	})
}

// waitUntilMessagesSaved waits until each concurrent writer has a gap or a saved report of a message from a neighbor.
func (r Reader) waitUntilMessagesSaved(ctx context.Context, names []string) error {
	return waitUntilSuccess(ctx, func(ctx context.Context) error {
		for ; len(names) > 0; names = names[1:] {
			rows, err := driver.Query[Row](ctx, r.Client, "dump", "--reveal", getConcurrentWriterRun(r.Run, names[0]))
			if !slices.ContainsFunc(rows, func(row Row) bool { return isGap(row) || bytes.Contains(row.Payload, []byte(messagePrefix)) }) {
				return errors.Join(fmt.Errorf("%s has no saved message", names[0]), err)
			}
		}
		return nil
	})
}

// Observe takes a snapshot, with an empty cache, after every interval until ctx ends, and then saves them.
func (r Reader) Observe(ctx context.Context, interval time.Duration) error {
	snapshots := []Snapshot{}
	for index := 0; sleepUnlessDone(ctx, interval); index++ {
		if err := r.clearCache(); err != nil {
			return err
		}
		if snapshot, isConfirmed := r.takeSnapshot(ctx, r.StoreNames[index%len(r.StoreNames)]); isConfirmed {
			snapshots = append(snapshots, snapshot)
		}
	}
	return writeJSON(filepath.Join(r.Directory, snapshotsFile), snapshots)
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func readJSON[Value any](path string) (value Value, err error) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &value)
	}
	return value, err
}

// waitUntilSuccess repeats attempt until it returns nil, and returns its last error after recoveryTimeout.
func waitUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if !sleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("after %v: %w", recoveryTimeout, err)
		}
	}
}

// sleepUnlessDone reports whether ctx outlasted duration.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
