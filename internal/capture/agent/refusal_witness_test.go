package agent

import (
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestRefusalGetsAWitness(t *testing.T) {
	cluster := storetest.StartGroups(t, 2, nil)
	admin, a := cluster.NewClient(pki.RoleAdmin), newUploadingAgent(t.Context(), t, cluster)
	a.saveRefusal("run", refusalStreamPrefix+"0123", &upload{segments: [][]byte{{1}}})
	testcluster.WaitUntil(t, "the refusal has a witness", func() bool {
		listed, err := admin.GetRun(t.Context(), "run")
		return err == nil && len(listed.Streams) == 1 && len(listed.Records) == 1 && listed.Records[0].Name == storerpc.WitnessPrefix+listed.Streams[0].Name
	})
}
