package live

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/replay"
)

// lateEvidence has two commits whose times suggest the wrong order. Only a later aggregate shows the right one.
var lateEvidence = []timedStatement{
	{client: 0, text: "INSERT INTO jobs (state) VALUES (1)", start: 1, end: 2},
	{client: 0, text: "UPDATE ports SET vlan = vlan * 10 WHERE vlan + 0 > 0", start: 8, end: 30},
	{client: 1, text: "UPDATE ports SET vlan = vlan + 1 WHERE vlan + 0 > 0", start: 5, end: 10},
	{client: 1, text: "SELECT sum(vlan) FROM ports", start: 40, end: 41},
	{client: 1, text: "SELECT count(*), max(id) FROM jobs", start: 42, end: 43},
}

// lostUpdate has no requests that overlap, so that its edges are not guesses.
var lostUpdate = []timedStatement{
	{client: 0, text: "SELECT vlan FROM ports WHERE id = 1", start: 1, end: 2}, {client: 1, text: "SELECT vlan FROM ports WHERE id = 1", start: 3, end: 4},
	{client: 0, text: "UPDATE ports SET vlan = 10 WHERE id = 1", start: 5, end: 6}, {client: 1, text: "UPDATE ports SET vlan = 20 WHERE id = 1", start: 7, end: 8},
	{client: 0, text: "SELECT vlan FROM ports WHERE id = 1", start: 9, end: 10},
}

// runSequencer forwards all requests to a database, without the scripts. change may edit the steps first.
func runSequencer(t *testing.T, options Options, change func(steps []*step)) (*replay.Divergence, Counts) {
	t.Helper()
	standIn, err := Prepare(t.Context(), options)
	requireNoError(t, err)
	change(standIn.sequencers[0].steps)
	return finishStandIn(t, standIn)
}

func finishStandIn(t *testing.T, standIn *StandIn) (*replay.Divergence, Counts) {
	t.Helper()
	standIn.Start(t.Context(), func() {})
	result := &replay.Result{Status: replay.StatusReproduced}
	_, err := standIn.Finish(result)
	requireNoError(t, err)
	return result.Divergence, standIn.GetCounts()
}

func findStep(steps []*step, text string) *step {
	for _, current := range steps {
		if strings.Contains(current.summary, text) {
			return current
		}
	}
	return nil
}

func TestDatabaseIsRestoredToReverseCommits(t *testing.T) {
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			administrator := server.Connect(t)
			replayStatements := func(t *testing.T, statements []timedStatement, change func([]*step)) (*replay.Divergence, Counts) {
				const resetJobs = "DROP TABLE IF EXISTS extra; DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial PRIMARY KEY, state int); INSERT INTO jobs (state) VALUES (0)"
				administrator.RequireStatement(resetJobs)
				log := recordStatements(t, server, statements)
				administrator.RequireStatement(resetJobs)
				return runSequencer(t, newOptions(t, log, server.Address, 0, 1), change)
			}
			t.Run("rows and generated IDs", func(t *testing.T) {
				if divergence, counts := replayStatements(t, lateEvidence, func([]*step) {}); divergence != nil || counts != (Counts{RestartCount: 1, ReorderedCount: 1}) {
					t.Errorf("divergence %+v and counts %+v, expected 1 restart and 1 reordered statement", divergence, counts)
				}
			})
			t.Run("not after a change of the schema", func(t *testing.T) {
				statements := append([]timedStatement{{client: 0, text: "CREATE TABLE IF NOT EXISTS extra (id int)", start: 0, end: 0}}, lateEvidence...)
				if divergence, counts := replayStatements(t, statements, func([]*step) {}); divergence == nil || !strings.Contains(divergence.Reason, "changed the schema") || counts.RestartCount != 0 {
					t.Errorf("divergence %+v and counts %+v, expected no restart because of the schema", divergence, counts)
				}
			})
			t.Run("not on a server that refuses the checkpoint", func(t *testing.T) {
				log := recordStatements(t, server, lateEvidence[1:4])
				standIn, err := Prepare(t.Context(), newOptions(t, log, server.Address, 0, 1))
				requireNoError(t, err)
				statements := *standIn.sequencers[0].statements
				statements.CreateCheckpoint, standIn.sequencers[0].statements = "BEGIN NOT SUPPORTED", &statements // as Oracle MySQL sees a compound statement
				if divergence, counts := finishStandIn(t, standIn); divergence == nil || !strings.Contains(divergence.Reason, "copy the scratch database: error") || counts.RestartCount != 0 {
					t.Errorf("divergence %+v and counts %+v, expected no restart because of the failed copy", divergence, counts)
				}
			})
			t.Run("not against an edge that is more than a guess", func(t *testing.T) {
				divergence, _ := replayStatements(t, lateEvidence, func(steps []*step) {
					findStep(steps, "vlan * 10").required = []*step{findStep(steps, "vlan + 1 WHERE")}
				})
				if divergence == nil {
					t.Error("the replay reproduced, expected a divergence")
				}
			})
			t.Run("a lost update needs its edges", func(t *testing.T) {
				if divergence, counts := replayStatements(t, lostUpdate, func([]*step) {}); divergence != nil || counts != (Counts{}) {
					t.Errorf("divergence %+v and counts %+v, expected neither", divergence, counts)
				}
				divergence, _ := replayStatements(t, lostUpdate, func(steps []*step) {
					first, second := findStep(steps, "vlan = 10"), findStep(steps, "vlan = 20")
					if len(second.required) == 0 {
						t.Error("the second update has no required predecessor")
					}
					first.predecessors, first.required, second.predecessors, second.required = []*step{second}, []*step{second}, nil, nil
				})
				if divergence == nil {
					t.Error("the replay reproduced with the edge between the updates reversed")
				}
			})
		})
	}
}

func TestNoCheckpointCoversSeveralDatabases(t *testing.T) {
	selected, err := decode.FindProtocol(sqltest.PostgreSQL)
	requireNoError(t, err)
	created := &sequencer{statements: selected.Trials}
	for _, database := range []string{"first", "second"} {
		startup, err := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "fleet", "database": database}}).Encode(nil)
		requireNoError(t, err)
		created.steps = append(created.steps, &step{effect: &effect{Recorded: protocol.Recorded{Sent: startup}}})
	}
	if err := created.createCheckpoint(); err == nil || !strings.Contains(err.Error(), "2 databases") {
		t.Errorf("the error is %v, expected a refusal of 2 databases", err)
	}
}
