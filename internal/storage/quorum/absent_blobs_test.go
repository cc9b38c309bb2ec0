package quorum_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// blobQueryFilter counts the payload of queries for absent blobs, and can answer them as release 0.4.0 does.
type blobQueryFilter struct {
	storerpc.Connection
	payloadSize *atomic.Int64
	isOldStore  bool
}

func (c blobQueryFilter) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method == storerpc.MethodFindAbsentBlobs && c.isOldStore {
		go onResponse(&storerpc.Response{Code: storerpc.CodeInvalid}, nil)
		return
	}
	c.payloadSize.Add(int64(len(slices.Concat(request.Payload...))))
	c.Connection.Send(request, onResponse)
}

func newBlobQueryClient(cluster *storetest.Cluster, areStoresOld bool) (*quorum.Client, *atomic.Int64) {
	identity, payloadSize := cluster.IssueIdentity("reader", pki.RoleReader), new(atomic.Int64)
	dial := func(endpoint quorum.Endpoint) storerpc.Connection {
		return blobQueryFilter{storerpc.NewDialer(identity, nil)(endpoint), payloadSize, areStoresOld}
	}
	config := quorum.Config{Groups: cluster.Groups, Identity: identity, Timeout: storetest.Timeout, Dialer: dial}
	return cluster.NewConfiguredClient(config), payloadSize
}

// saveCode links one blob to the run "single" and 39 to the run "others". hashes starts with the single one.
func saveCode(t *testing.T, cluster *storetest.Cluster, client *quorum.Client) (hashes []quorum.Hash) {
	var blobs []quorum.Blob
	for seed := range byte(40) {
		blobs = append(blobs, newBlob(generateBytes(seed, 100)))
		hashes = append(hashes, blobs[seed].Hash)
	}
	requireSuccess(t, client.SaveBlobs(t.Context(), "single", "owner", blobs[:1]))
	requireSuccess(t, client.SaveBlobs(t.Context(), "others", "owner", blobs[1:]))
	cluster.WaitUntilReplicated()
	return hashes
}

func TestCheckedSetOfBlobsIsNamedByOneHashUntilOneIsLost(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	admin := cluster.NewClient(pki.RoleAdmin)
	hashes := saveCode(t, cluster, admin)
	client, payloadSize := newBlobQueryClient(cluster, false)
	selectAbsent := func() []quorum.Hash {
		absent, err := client.SelectAbsentBlobs(t.Context(), "run", hashes)
		requireSuccess(t, err)
		return absent
	}
	waitUntilNamed := func() {
		cluster.WaitUntil("a check sends no hashes", func() bool {
			payloadSize.Store(0)
			slices.Reverse(hashes)
			return len(selectAbsent()) == 0 && payloadSize.Load() == 0
		})
	}
	single := hashes[0]
	waitUntilNamed()
	requireSuccess(t, admin.Remove(t.Context(), "single"))
	cluster.WaitUntil("the removed blob is absent", func() bool { return slices.Equal(selectAbsent(), []quorum.Hash{single}) })

	saveCode(t, cluster, admin)
	waitUntilNamed()
	for index := range quorum.GroupSize {
		cluster.StopStore(index)
	}
	for index := range quorum.GroupSize {
		cluster.EraseStore(index)
		cluster.StartStore(index)
	}
	cluster.WaitUntilCaughtUp()
	if absent := selectAbsent(); len(absent) != len(hashes) {
		t.Fatalf("%d blobs are absent from empty disks, expected %d", len(absent), len(hashes))
	}
}

func TestAbsentBlobsAreFoundOnStoresOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	hashes, unsaved := saveCode(t, cluster, cluster.NewClient(pki.RoleAdmin)), newBlob([]byte("unsaved")).Hash
	client, _ := newBlobQueryClient(cluster, true)
	absent, err := client.SelectAbsentBlobs(t.Context(), "run", append(hashes, unsaved))
	if requireSuccess(t, err); !slices.Equal(absent, []quorum.Hash{unsaved}) {
		t.Fatalf("absent blobs are %v, expected %v", absent, unsaved)
	}
}
