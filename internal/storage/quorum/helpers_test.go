package quorum_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/storage/quorum"
	"reprise/testbed/require"
)

var requireSuccess = require.NoError

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func generateSegments(count, size int) []quorum.Segment {
	segments := make([]quorum.Segment, count)
	for index := range segments {
		segments[index] = quorum.Segment{Metadata: []byte{byte(index), byte(index >> 8)}, Data: generateBytes(byte(index), size+index%7)}
	}
	return segments
}

func newBlob(data []byte) quorum.Blob {
	return quorum.Blob{Hash: sha256.Sum256(data), Open: quorum.NewBytesContent(data)}
}

// saveSegments appends segments at start, waits until they are saved and returns the range of the whole stream.
func saveSegments(t testing.TB, client *quorum.Client, run, name string, start quorum.Position, segments []quorum.Segment) (quorum.StreamRange, quorum.Position) {
	t.Helper()
	writer, err := client.OpenStream(run, name, start)
	requireSuccess(t, err)
	defer writer.Close()
	end := start
	for _, segment := range segments {
		end, err = writer.Append(segment)
		requireSuccess(t, err)
	}
	requireSuccess(t, writer.WaitUntilSaved(t.Context(), end.Length))
	return quorum.StreamRange{Run: run, Name: name, Length: end.Length, Head: end.Head}, end
}

func readSegments(t testing.TB, client *quorum.Client, selected quorum.StreamRange) (segments []quorum.Segment, err error) {
	err = client.ReadStream(t.Context(), selected, func(segment quorum.Segment, _ quorum.Position) error {
		segments = append(segments, segment)
		return nil
	})
	return segments, err
}

func requireSegments(t testing.TB, client *quorum.Client, selected quorum.StreamRange, expected []quorum.Segment) {
	t.Helper()
	actual, err := readSegments(t, client, selected)
	requireSuccess(t, err)
	if !slices.EqualFunc(actual, expected, func(a, b quorum.Segment) bool {
		return bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Metadata, b.Metadata)
	}) {
		t.Fatalf("read %d segments that differ from the %d that were written", len(actual), len(expected))
	}
}

func restrictToStore(t testing.TB, client *quorum.Client, index int) *quorum.Client {
	t.Helper()
	restricted, err := client.WithStore(client.GetStoreNames()[index])
	requireSuccess(t, err)
	return restricted
}

func getRun(t testing.TB, client *quorum.Client, name string) *quorum.Run {
	t.Helper()
	run, err := client.GetRun(t.Context(), name)
	requireSuccess(t, err)
	return run
}
