package quorum_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestHostIsLateUnlessAStoreHasALaterRenewal(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		var tables [quorum.GroupSize]*lease.Table
		cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
			tables[index] = lease.OpenTable(storetest.NewMemoryDisk())
			options.ServeLeases = tables[index].ServeRequest
		})
		renewLease := func(index int, host string, sequence uint64) {
			payload, _ := json.Marshal(lease.Renewal{ID: host, Host: host, Sequence: sequence})
			_, err := tables[index].ServeRequest("agent", storerpc.MethodRenewLease, payload)
			requireSuccess(t, err)
		}
		cluster.StopStore(2) // it has confirmed all that only one other store has
		renewLease(0, "late", 1)
		renewLease(0, "renewed", 1)
		time.Sleep(time.Minute)
		renewLease(1, "renewed", 2)
		leases := cluster.NewClient(pki.RoleReader).ListLeases(t.Context())
		if hosts := leases.ListLateHosts(); !slices.Equal(hosts, []string{"late"}) {
			t.Errorf("the late hosts are %v, expected the one that the second store does not know", hosts)
		}
	})
}
