package operations

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/testcluster"
)

func TestDoctorReportsDisksThatRefuseWrites(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	setFileSizeLimits := func(limit uint64) {
		for _, name := range []string{"store1", "store2"} {
			if err := unix.Prlimit(cluster.GetNode(name).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	setFileSizeLimits(0)
	testcluster.WaitUntil(t, "doctor reports the lost quorum", func() bool {
		output := cluster.RunCommand("doctor").Stdout
		return strings.Contains(output, "store2 cannot write") && strings.Contains(output, "1 of 3 stores")
	})
	setFileSizeLimits(unix.RLIM_INFINITY)
	testcluster.WaitUntil(t, "doctor reports the recovery", func() bool { return strings.Contains(cluster.RunCommand("doctor").Stdout, "3 of 3 stores") })
}
