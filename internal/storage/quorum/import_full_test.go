package quorum_test

import (
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/knownissue"
)

func TestImportUsesAGroupWithRoom(t *testing.T) {
	t.Parallel()
	const quota = 10000
	cluster := storetest.StartGroups(t, 2, func(index int, options *store.Options) {
		if index < quorum.GroupSize {
			options.MaxStoredBytes = quota
		}
	})
	client := cluster.NewClient(pki.RoleAdmin)
	importRecord := func(run string) error {
		key := object.Key{Run: run, Kind: object.KindRecord, Name: "record"}
		return client.ImportObject(t.Context(), cluster.Groups[0].Name, key,
			func(_ object.Key, visit func(object.Entry, quorum.Position) error) error {
				return visit(object.Entry{Data: generateBytes(1, 2*quota)}, quorum.Position{Length: 1})
			})
	}
	requireSuccess(t, importRecord("first"))
	cluster.WaitUntilReplicated()
	knownissue.ExpectFailure(t, "restore-ignores-group-with-room", "full", importRecord("second"))
}
