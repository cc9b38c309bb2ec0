package cache

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/testbed/require"
)

func TestCacheReturnsOnlyBytesThatHaveTheirHash(t *testing.T) {
	blobs, content, fetchCount := &Cache{directory: t.TempDir()}, []byte("content"), 0
	hash := event.Hash(sha256.Sum256(content))
	requireRead := func(expectedFetchCount int) {
		t.Helper()
		actual, err := blobs.ReadBlob(hash, func() ([]byte, error) { fetchCount++; return content, nil })
		require.NoError(t, err)
		requireEqual(t, "content", actual, content)
		requireEqual(t, "fetch count", fetchCount, expectedFetchCount)
	}
	if _, err := blobs.ReadBlob(hash, func() ([]byte, error) { return []byte("other"), nil }); !errors.Is(err, ErrHashMismatch) {
		t.Fatalf("error is %v, expected %v", err, ErrHashMismatch)
	}
	requireRead(1)
	requireRead(1)
	flipBit(t, blobs.GetBlobPath(hash), 0)
	requireRead(2)
	requireRead(2)
}

func TestEvictionRemovesTheOldestEntriesThatAreNotOpen(t *testing.T) {
	entries := &Cache{directory: t.TempDir(), sizeLimit: 250_000}
	openDirectory, err := entries.LockRecording(event.Hash{1})
	require.NoError(t, err)
	defer openDirectory.Close()
	paths := []string{
		filepath.Join(openDirectory.Name(), "pack"), filepath.Join(entries.GetRecordingDirectory(event.Hash{2}), "pack"),
		entries.GetBlobPath(event.Hash{3}), entries.GetBlobPath(event.Hash{4}),
	}
	for index, path := range paths {
		require.NoError(t, entries.writeFile(path, bytes.Repeat([]byte{1}, 100_000)))
		lastUsed := time.Unix(int64(1+index), 0)
		require.NoError(t, errors.Join(os.Chtimes(path, lastUsed, lastUsed), os.Chtimes(filepath.Dir(path), lastUsed, lastUsed)))
	}
	entries.EvictIfDue()
	var exists []bool
	for _, path := range paths {
		_, err := os.Stat(path)
		exists = append(exists, err == nil)
	}
	requireEqual(t, "existence of the entries", exists, []bool{true, false, false, true})
}

func TestValueIsComputedAgainAfterAnyFlippedBit(t *testing.T) {
	path, computeCount := filepath.Join(t.TempDir(), "secrets"), 0
	expected := []string{"correct-horse", "vlan 4711"}
	requireLoad := func(expectedComputeCount int) {
		t.Helper()
		actual, err := LoadValue(path, func() ([]string, error) { computeCount++; return expected, nil })
		require.NoError(t, err)
		requireEqual(t, "value", actual, expected)
		requireEqual(t, "compute count", computeCount, expectedComputeCount)
	}
	requireLoad(1)
	requireLoad(1)
	status, err := os.Stat(path)
	require.NoError(t, err)
	for bitIndex := range 8 * int(status.Size()) {
		flipBit(t, path, bitIndex)
		requireLoad(2 + bitIndex)
	}
	require.NoError(t, os.Truncate(path, 3))
	requireLoad(computeCount + 1)
}

func TestValueOfAnotherFileIsAMiss(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "output-1"), filepath.Join(t.TempDir(), "output-2")
	_, err := LoadValue(first, func() (int, error) { return 1, nil })
	require.NoError(t, errors.Join(err, os.Rename(first, second)))
	actual, err := LoadValue(second, func() (int, error) { return 2, nil })
	require.NoError(t, err)
	requireEqual(t, "value", actual, 2)
}

func flipBit(t *testing.T, path string, bitIndex int) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[bitIndex/8] ^= 1 << (bitIndex % 8)
	require.NoError(t, os.WriteFile(path, content, privateFileMode))
}

func requireEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
