// Command comparefollower compares what a follower has published of a run with an undivided build from its segments:
// every event of the pack, and the list of secrets.
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"reprise/experiments/home"
	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: comparefollower RUN EXPORT_FILE")
		os.Exit(2)
	}
	if err := compareRun(context.Background(), os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "comparefollower:", err)
		os.Exit(1)
	}
}

// compareRun takes the result of 'reprise export --causes=false RUN', for which nothing is published.
func compareRun(ctx context.Context, run, exportPath string) error {
	published, _, err := home.OpenRecording(ctx, run)
	if err != nil {
		return err
	}
	defer published.Close()
	var actual, expected bytes.Buffer
	file, err := published.OpenPublishedFile(ctx, inspect.GetSecretsFileName())
	if err == nil {
		_, err = actual.ReadFrom(file)
	}
	actualHashes, hashErr := hashProcesses(ctx, published)
	if err = errors.Join(err, hashErr); err != nil {
		return err
	} else if local, _ := published.GetCacheDirectory(); hasLocalPack(local) {
		return errors.New("the cache has a pack of the run, so the published one was not read")
	}
	undivided, _, err := home.OpenRecording(ctx, exportPath)
	if err != nil {
		return err
	}
	defer undivided.Close()
	expectedHashes, err := hashProcesses(ctx, undivided)
	if err = errors.Join(err, inspect.WriteSecrets(ctx, undivided, &expected)); err != nil {
		return err
	}
	var actualSecrets, expectedSecrets []inspect.Secret
	err = errors.Join(gob.NewDecoder(&actual).Decode(&actualSecrets), gob.NewDecoder(&expected).Decode(&expectedSecrets))
	switch {
	case err != nil:
		return err
	case published.ID != undivided.ID || !slices.Equal(actualHashes, expectedHashes):
		return errors.New("the events differ")
	case !slices.Equal(actualSecrets, expectedSecrets):
		return fmt.Errorf("the %d published secrets differ from the expected %d", len(actualSecrets), len(expectedSecrets))
	}
	fmt.Printf("equal: the events of %d processes, and %d secrets\n", len(actualHashes), len(actualSecrets))
	return nil
}

func hasLocalPack(derivedDirectory string) bool {
	_, err := os.Stat(filepath.Join(filepath.Dir(derivedDirectory), pack.Version))
	return err == nil
}

func hashProcesses(ctx context.Context, log event.Log) ([]event.Hash, error) {
	hashes := make([]event.Hash, len(log.ListProcesses()))
	return hashes, parallel.RunWithLimit(ctx, len(hashes), 16, func(ctx context.Context, index int) error {
		reader, err := log.OpenEvents(ctx, index)
		if err != nil {
			return err
		}
		defer reader.Close()
		for digest := sha256.New(); ; {
			events, err := reader.ReadBatch()
			if errors.Is(err, io.EOF) {
				digest.Sum(hashes[index][:0])
				return nil
			} else if err != nil {
				return err
			}
			for _, read := range events {
				read.Buffers = append(event.Buffers{}, read.Buffers...) // nil and empty have other snapshots
				encoded, err := new(snapshot.Codec).Encode(&read)
				if digest.Write(encoded); err != nil {
					return err
				}
			}
		}
	})
}
