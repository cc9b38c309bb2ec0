package quorum_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

func TestNewDataAvoidsAFullGroup(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, func(index int, options *store.Options) {
		if index < quorum.GroupSize {
			options.MaxStoredBytes = 10000
		}
	})
	filler := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Identity: cluster.IssueIdentity("filler", pki.RoleAdmin), Timeout: storetest.Timeout})
	for index := range 16 {
		requireSuccess(t, filler.PutRecord(t.Context(), fmt.Sprint("filler", index), "record", make([]byte, 20000)))
		cluster.WaitUntilReplicated()
	}
	prober := cluster.NewClient(pki.RoleAdmin)
	for _, name := range prober.GetStoreNames() {
		_, err := prober.GetStatus(t.Context(), name)
		requireSuccess(t, err)
	}
	if actual, expected := prober.ListStoresForNewData(), prober.GetStoreNames()[quorum.GroupSize:]; !slices.Equal(actual, expected) {
		t.Fatalf("new data goes to %q, expected %q", actual, expected)
	}
	requireSuccess(t, prober.CheckWritable(t.Context()))
	for index := range 16 {
		run := fmt.Sprint("run", index)
		writer, err := prober.OpenUniqueStream(run, "stream")
		requireSuccess(t, err)
		defer writer.Close()
		_, err = writer.Append(generateSegments(1, 10)[0])
		requireSuccess(t, err)
		requireSuccess(t, writer.WaitUntilSaved(t.Context(), 1))

		// A command has asked for no status.
		code := []byte(run)
		requireSuccess(t, filler.SaveBlobs(t.Context(), run, "stream/", []quorum.Blob{{Hash: sha256.Sum256(code), Open: quorum.NewBytesContent(code)}}))
		requireSuccess(t, filler.PutDerived(t.Context(), run, "derived", quorum.NewBytesContent(code)))
		var saved bytes.Buffer
		requireSuccess(t, prober.ReadBlob(t.Context(), sha256.Sum256(code), &saved))
		if listed := getRun(t, filler, run); len(listed.Streams) != 1 || len(listed.Derived) != 1 || saved.String() != run {
			t.Fatalf("run %s has %d streams, %d derived objects and the code %q", run, len(listed.Streams), len(listed.Derived), saved.String())
		}
	}
}
