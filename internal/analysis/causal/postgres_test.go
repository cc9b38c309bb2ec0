package causal_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/services"
)

// rowOperation is what one request did to one row.
type rowOperation struct {
	request traffic.RequestID
	key     string
}

// A trigger counts the versions of each row, which statements return only as an expression, so inference cannot use them.
func TestAccuracyAgainstPostgresVersions(t *testing.T) {
	t.Parallel()
	const scriptName = "postgres_client.py"
	url := startService(t, services.PostgreSQL).GetVariable("POSTGRES_URL")
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "/usr/bin/python3", getTestdataPath(t, scriptName), url))
	cluster := testcluster.Start(t)
	log, outputs := recordScripts(t, cluster, newLocalLauncher(cluster), scriptName, url)
	index, ranks := openIndex(t, log, infer.Config{}), map[rowOperation]int{}
	for processIndex, process := range log.ListProcesses() {
		var scriptIndex int
		if _, err := fmt.Sscanf(process.Name, "p%d", &scriptIndex); err != nil {
			t.Fatal(err)
		}
		addRanks(t, index, processIndex, strings.NewReader(outputs[scriptIndex]), ranks)
	}
	byConfidence := map[infer.Confidence]*ratio{infer.Guess: {}, infer.Likely: {}, infer.Proven: {}}
	for _, edge := range listEdges(t, index) {
		row, _, _ := strings.Cut(edge.Key, "[")
		from, to := ranks[rowOperation{edge.FromRequest, row}], ranks[rowOperation{edge.ToRequest, row}]
		if from == 0 || to == 0 || edge.IsRejected {
			continue
		}
		if byConfidence[edge.Confidence].addSample(from < to); from >= to && edge.Confidence >= infer.Likely {
			t.Errorf("the ranks are %d and %d for %+v", from, to, edge)
		}
	}
	if t.Log("right edges:", byConfidence); byConfidence[infer.Likely].total < *requestCount {
		t.Errorf("expected at least %d likely edges", *requestCount)
	}
}

// addRanks gives each decoded operation on the column vlan its position in the true order of its row.
func addRanks(t *testing.T, index *causal.Index, processIndex int, output *strings.Reader, ranks map[rowOperation]int) {
	t.Helper()
	err := index.ReadRequests(t.Context(), processIndex, func(request *traffic.Request) {
		for _, operation := range request.Operations {
			if string(operation.Field) != "vlan" {
				continue
			}
			var kind, row string
			var version int
			if _, err := fmt.Fscan(output, &kind, &row, &version); err != nil || kind != operation.Kind.String() || "id="+row != string(operation.Key) {
				t.Fatalf("decoded %s, but the script printed %s %s (%v)", &operation, kind, row, err)
			}
			rank := 2*version + 1 // a read follows the write of its version
			if !operation.Kind.IsMutation() {
				rank++
			}
			ranks[rowOperation{request.ID, strings.TrimSuffix(operation.FormatTarget(), "[vlan]")}] = rank
		}
	})
	if _, scanErr := fmt.Fscan(output, new(string)); err != nil || scanErr == nil {
		t.Fatalf("the script printed more operations than were decoded (%v)", err)
	}
}
