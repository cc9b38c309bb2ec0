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
		absent, err := prober.LinkStoredBlobs(t.Context(), run, "resent/", []quorum.Hash{sha256.Sum256(code)})
		if requireSuccess(t, err); len(absent) > 0 {
			t.Fatalf("the code of run %s is absent", run)
		}
		var saved bytes.Buffer
		requireSuccess(t, prober.ReadBlob(t.Context(), sha256.Sum256(code), &saved))
		if listed := getRun(t, filler, run); len(listed.Streams) != 1 || len(listed.Derived) != 1 || saved.String() != run {
			t.Fatalf("run %s has %d streams, %d derived objects and the code %q", run, len(listed.Streams), len(listed.Derived), saved.String())
		}
	}
}

// startWithTwoFullStores returns two groups, of whose first only the third store has room.
func startWithTwoFullStores(t *testing.T) *storetest.Cluster {
	var quota uint64
	cluster := storetest.StartGroups(t, 2, func(index int, options *store.Options) {
		if index < 2 {
			options.MaxStoredBytes = quota
		}
	})
	client := cluster.NewClient(pki.RoleAdmin)
	for index := range 16 {
		requireSuccess(t, client.PutRecord(t.Context(), fmt.Sprint("filler", index), "record", nil))
	}
	cluster.WaitUntilReplicated()
	quota = 1
	for index := range 2 {
		cluster.StopStore(index)
		cluster.StartStore(index)
	}
	cluster.WaitUntilCaughtUp()
	return cluster
}

// A restarted agent opens its streams before its first probe, and possibly before the stores have started.
func TestStreamThatPrecedesTheFirstStatusAvoidsAFullGroup(t *testing.T) {
	t.Parallel()
	cluster := startWithTwoFullStores(t)
	expected := cluster.GetStatus(2).ObjectCount
	for stoppedCount := range 3 {
		for index := range stoppedCount {
			cluster.StopStore(index)
		}
		groups := cluster.Groups[:1+stoppedCount%2] // a stale file lists only the full group
		client := cluster.NewConfiguredClient(quorum.Config{Groups: groups, Identity: cluster.IssueIdentity("host", pki.RoleAgent)})
		var writers []*quorum.StreamWriter
		for index := range 16 {
			writer, err := client.OpenUniqueStream(fmt.Sprint("run", index), fmt.Sprint("stream", stoppedCount))
			requireSuccess(t, err)
			defer writer.Close()
			_, err = writer.Append(generateSegments(1, 10)[0])
			requireSuccess(t, err)
			writers = append(writers, writer)
		}
		for index := range stoppedCount {
			cluster.StartStore(index)
		}
		for _, writer := range writers {
			cluster.WaitUntil("the segment is saved", func() bool {
				saved, _ := writer.GetSaved()
				return saved.Length == 1
			})
		}
	}
	if actual := cluster.GetStatus(2).ObjectCount; actual != expected {
		t.Errorf("the third store of the full group has %d objects, expected %d", actual, expected)
	}
}

func TestCommandWritesNothingToAGroupWithTwoFullStores(t *testing.T) {
	t.Parallel()
	cluster := startWithTwoFullStores(t)
	expected, command := cluster.GetStatus(2).ObjectCount, cluster.NewClient(pki.RoleAdmin)
	for index := range 8 {
		requireSuccess(t, command.PutRecord(t.Context(), fmt.Sprint("run", index), "record", nil))
	}
	if actual := cluster.GetStatus(2).ObjectCount; actual != expected {
		t.Fatalf("the third store has %d objects, expected %d", actual, expected)
	}
}
