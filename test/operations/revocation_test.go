package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

// revocationFleet is three stores in homes of their own, with default settings, and a reader named alice.
type revocationFleet struct {
	t             *testing.T
	admin, reader *testcluster.Cluster
	homes         [config.GroupSize]*testcluster.Cluster
	stopFunctions [config.GroupSize]func()
}

func getStoreName(index int) string { return fmt.Sprint("store", index+1) }

func startRevocationFleet(t *testing.T) *revocationFleet {
	t.Parallel()
	f, arguments := &revocationFleet{t: t, admin: testcluster.New(t)}, []string{"cluster", "init"}
	for index := range f.homes {
		arguments = append(arguments, fmt.Sprintf("%s=%s:%d", getStoreName(index), config.GetLocalAddress(f.admin.Home), 17400+index))
	}
	f.admin.RequireSuccess(arguments...)
	f.reader = issueHome(t, f.admin, "reader", "alice")
	for index := range f.homes {
		f.homes[index] = issueHome(t, f.admin, "store", getStoreName(index))
		f.startStore(index)
	}
	f.waitUntilCaughtUp()
	return f
}

func (f *revocationFleet) startStore(index int) {
	f.stopFunctions[index] = startForegroundNode(f.t, f.homes[index], "store", "--name", getStoreName(index))
}

func (f *revocationFleet) waitUntilCaughtUp() {
	testcluster.WaitUntil(f.t, "the stores have caught up", func() bool { return getFindings(f.t, f.homes[0])["store"] == "ok ok ok" })
}

// waitUntilListingIsRefused fails if a listing of the reader succeeds before one has the expected error.
func (f *revocationFleet) waitUntilListingIsRefused(expected string) {
	testcluster.WaitUntil(f.t, "ls reports "+expected, func() bool {
		result := f.reader.RunCommand("ls")
		if result.ExitStatus == 0 {
			f.t.Fatalf("ls gave %+v, expected an error with %q", result, expected)
		}
		return strings.Contains(result.Stderr, expected)
	})
}

func TestStoreThatMissedARevocationRefusesTheCertificate(t *testing.T) {
	f := startRevocationFleet(t)
	f.stopFunctions[2]()
	f.admin.RequireSuccess("cluster", "revoke", "alice")
	f.stopFunctions[0]()
	f.stopFunctions[1]()
	f.startStore(2)
	f.reader.AppendConfig("[store]\nreads_need_peer = false\n") // the holder controls its own file
	f.waitUntilListingIsRefused("may have missed a revocation")
}

func TestClientRefusesARevokedStoreWhosePeersAreDown(t *testing.T) {
	f := startRevocationFleet(t)
	f.stopFunctions[2]()
	f.admin.RequireSuccess("cluster", "revoke", getStoreName(2))
	f.stopFunctions[0]()
	f.stopFunctions[1]()
	f.homes[2].AppendConfig("[store]\nreads_need_peer = false\n")
	f.startStore(2)
	f.waitUntilListingIsRefused("neither peer answers")

	f.reader.AppendConfig("[store]\nreads_need_peer = false\n")
	f.reader.RequireSuccess("ls")
}

func TestRevocationOutlastsTheLossOfAllMachines(t *testing.T) {
	for name, issuesNewHomes := range map[string]bool{"new homes": true, "earlier homes": false} {
		t.Run(name, func(t *testing.T) {
			f := startRevocationFleet(t)
			f.admin.RequireSuccess("cluster", "revoke", "alice")
			for _, stopStore := range f.stopFunctions {
				stopStore()
			}
			for index, home := range f.homes {
				requireNoError(t, os.RemoveAll(home.LoadConfig().GetNodeDirectory(getStoreName(index))))
				requireNoError(t, os.RemoveAll(home.LoadConfig().CacheDirectory))
				if issuesNewHomes {
					f.homes[index] = issueHome(t, f.admin, "store", getStoreName(index))
				}
				f.startStore(index)
			}
			f.waitUntilCaughtUp()
			if !issuesNewHomes && getFindings(t, f.admin)["revocations"] != doctor.StatusWarning {
				t.Error("doctor does not report the missing revocations")
			}
			f.waitUntilListingIsRefused("is revoked")
		})
	}
}
