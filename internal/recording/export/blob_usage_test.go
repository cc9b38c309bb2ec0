package export_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/export"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/testbed/require"
)

// Release 0.3.0 saved whole blocks, and after a restart of the agent the checkpoint of a process without a gap.
func TestUnreadBytesAndStrayCheckpointsAreOmittedOrNamed(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	block, memory := []byte("unread1 interface is up unread2"), []byte("memory")
	blockHash, memoryHash := sha256.Sum256(block), sha256.Sum256(memory)
	reference := event.Reference(nil).AppendPiece([]byte("<"), event.Extent{Blob: blockHash, Offset: 8, Size: 15}).AppendLastPiece([]byte(">"))
	reader := log.AddScript("reader", "10.0.0.1").
		AddInput(unix.SYS_GETRANDOM, 17, eventtest.NewBuffers(event.RolePayload|event.RoleReference, []byte(reference))).ExitProcess(0)
	daemon := log.AddScript("daemon", "10.0.0.1").
		AddInput(event.CallCheckpoint, 0, eventtest.NewBuffers(event.RoleFileContent|event.RoleReference, memoryHash[:])).ExitProcess(0)
	require.NoError(t, f.Client.SaveBlobs(t.Context(), "run", "host/blocks", []quorum.Blob{
		{Hash: blockHash, Open: quorum.NewBytesContent(block)}, {Hash: memoryHash, Open: quorum.NewBytesContent(memory)}}))
	f.SaveStream("run", recordingtest.NewStream("host", reader, daemon))

	var found export.Unsearched
	options := export.Options{ReportUnsearched: func(unsearched export.Unsearched, err error) {
		require.NoError(t, err)
		found = unsearched
	}}
	path := filepath.Join(t.TempDir(), "export")
	_, err := export.WriteFile(t.Context(), f.newCatalog(), "run", options, path)
	require.NoError(t, err)
	requireEqual(t, "the report for the whole run", found,
		export.Unsearched{CheckpointedProcesses: []string{"daemon"}, ProcessesWithUnreadBytes: []string{"reader"}})

	options.Patterns = []string{"reader"}
	_, err = export.WriteFile(t.Context(), f.newCatalog(), "run", options, path)
	require.NoError(t, err)
	requireEqual(t, "the report for the subset", found, export.Unsearched{})
	exported, err := os.ReadFile(path)
	require.NoError(t, err)
	requireEqual(t, "whether the subset has unread bytes", bytes.Contains(exported, []byte("unread")), false)
	opened, err := newLocalCatalog(t).OpenRecording(t.Context(), path)
	require.NoError(t, err)
	defer opened.Close()
	trimmed := reference.ReplaceBlobs(func(event.Hash) event.Hash { return sha256.Sum256(append(make([]byte, 8), "interface is up"...)) })
	reader.Events[len(reader.Events)-3].Buffers = eventtest.NewBuffers(event.RolePayload|event.RoleReference, []byte(trimmed))
	requireEvents(t, opened, reader.Events)
	payload, err := (&event.Resolver{Log: opened}).ReadReference(t.Context(), trimmed)
	require.NoError(t, err)
	requireEqual(t, "the payload", string(payload), "<interface is up>")
}
