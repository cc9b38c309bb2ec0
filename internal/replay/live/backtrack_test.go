package live

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/replay"
	"reprise/testbed/knownissue"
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
				const resetJobs = "DROP TABLE IF EXISTS extra; DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial PRIMARY KEY, state int, worker int); INSERT INTO jobs (state) VALUES (0)"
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
			t.Run("a cause behind many writes of another column", func(t *testing.T) {
				statements := []timedStatement{{client: 0, text: "UPDATE jobs SET state = state * 10 WHERE id = 1", start: 8, end: 30}, {client: 1, text: "UPDATE jobs SET state = state + 1 WHERE id = 1", start: 5, end: 10}}
				for index := range 2 * maxSuspectCount {
					start := 40 + index/2*10 + index%2
					statements = append(statements, timedStatement{client: index % 2, text: fmt.Sprintf("UPDATE jobs SET worker = %d WHERE id = 1", index), start: start, end: start + 5})
				}
				statements = append(statements, timedStatement{client: 1, text: "SELECT state FROM jobs WHERE id = 1", start: 1000, end: 1001})
				if divergence, counts := replayStatements(t, statements, func([]*step) {}); divergence != nil || counts.RestartCount != 1 {
					t.Errorf("divergence %+v and counts %+v, expected 1 restart", divergence, counts)
				}
			})
			t.Run("a statement that may begin early must not end early", func(t *testing.T) {
				statements := []timedStatement{{client: 0, text: "UPDATE ports SET vlan = 7 WHERE vlan + 0 = 9", start: 5, end: 10}, {client: 1, text: "UPDATE ports SET vlan = 9 WHERE id = 1", start: 8, end: 30}}
				if divergence, _ := replayStatements(t, statements, func(steps []*step) {
					first, second := findStep(steps, "vlan = 7"), findStep(steps, "vlan = 9 WHERE")
					first.requiredToEnd, second.predecessors, second.required = []*step{second}, nil, nil
				}); divergence == nil {
					t.Error("the replay reproduced, expected a divergence")
				}
			})
			t.Run("not without inferred edges", func(t *testing.T) {
				options := newOptions(t, recordStatements(t, server, lostUpdate), server.Address, 0, 1)
				options.UseInferred = false
				standIn, err := Prepare(t.Context(), options)
				if requireNoError(t, err); len(standIn.sequencers) > 0 || slices.ContainsFunc(standIn.clients[1].effects, func(current *effect) bool { return len(current.dependencies) > 0 }) {
					t.Error("the requests have a sequencer or dependencies, expected neither")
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

// The servers choose by what no recording shows, so the scratch table differs here in a way that leads to the other choice.
func TestRacesInsideStatementsAreImposed(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	administrator := server.Connect(t)
	const upsert, insert = "INSERT INTO jobs VALUES (3, 9) ON CONFLICT (id) DO UPDATE SET state = 9", "INSERT INTO jobs VALUES (3, 9)"
	for _, current := range []struct {
		name, recordedRows, scratchRows string
		statements                      []timedStatement
		isReproduced                    bool
	}{
		{"an upsert beside an insert", "(1, 9)", "(1, 1)", []timedStatement{
			{client: 0, text: "INSERT INTO jobs VALUES (3, 3)", start: 1, end: 10}, {client: 1, text: upsert, start: 2, end: 11}}, true},
		{"an upsert alone", "(1, 9)", "(1, 1)", []timedStatement{
			{client: 0, text: "INSERT INTO jobs VALUES (3, 3)", start: 1, end: 2}, {client: 1, text: upsert, start: 5, end: 11}}, false},
		{"a plain insert", "(1, 9)", "(1, 1)", []timedStatement{
			{client: 0, text: "INSERT INTO jobs VALUES (4, 4)", start: 1, end: 10}, {client: 1, text: insert, start: 2, end: 11}}, false},
		{"a changed row that is stored before a locked one", "(1, 1), (2, 2)", "(2, 2), (1, 1)", []timedStatement{
			{client: 1, text: "BEGIN ISOLATION LEVEL REPEATABLE READ", start: 1, end: 2}, {client: 1, text: "SELECT count(*) FROM jobs", start: 3, end: 4},
			{client: 0, text: "UPDATE jobs SET state = 5 WHERE id = 1", start: 5, end: 6}, {client: 0, text: "BEGIN; UPDATE jobs SET state = 6 WHERE id = 2", start: 7, end: 8},
			{client: 1, text: "UPDATE jobs SET state = state + 10", start: 9, end: 10}, {client: 1, text: "ROLLBACK", start: 11, end: 12}, {client: 0, text: "COMMIT", start: 13, end: 14}}, true},
	} {
		t.Run(current.name, func(t *testing.T) {
			const resetJobs = "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, state int UNIQUE); INSERT INTO jobs VALUES "
			administrator.RequireStatement(resetJobs + current.recordedRows)
			log := recordStatements(t, server, current.statements)
			administrator.RequireStatement(resetJobs + current.scratchRows)
			if divergence, counts := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); (divergence == nil) != current.isReproduced || (counts.InjectedCount == 1) != current.isReproduced {
				t.Errorf("divergence %+v and counts %+v, expected that reproduction with 1 imposed error is %t", divergence, counts, current.isReproduced)
			}
		})
	}
}

func TestDeadlockVictimMayPrecedeTheHolder(t *testing.T) {
	interval := protocol.Recorded{SendTime: time.Unix(1, 0)}
	holder := &effect{Recorded: interval, recordedDuration: time.Second, statement: statementInfo{mayWait: true}}
	victim := &effect{Recorded: interval, recordedDuration: time.Second, statement: statementInfo{mayWait: true, rejection: protocol.RejectionDeadlock}}
	for _, isReversed := range []bool{false, true} {
		held, released := newEdgeDependency(holder, victim, infer.Likely), newEdgeDependency(victim, holder, infer.Likely)
		dependencies := []*dependency{held, released}
		if isReversed {
			slices.Reverse(dependencies)
		}
		if breakCycles(dependencies); !held.isDropped || released.isDropped {
			t.Errorf("the dependencies are %+v and %+v, expected that only the first is dropped", held, released)
		}
	}
}

// The last update chose its rows before the first one, and was still uncommitted at the query. The unrecorded statement gives it that reply.
func TestStatementSpansAnotherCommit(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	log := recordStatements(t, server, []timedStatement{
		{client: 0, text: "UPDATE ports SET vlan = 1 WHERE id = 2", start: 5, end: 10}, {client: 0, text: "SELECT count(*) FROM ports WHERE vlan = 1", start: 12, end: 14},
		{client: 0, text: "UPDATE ports SET vlan = 2 WHERE id = 2", isUnrecorded: true}, {client: 1, text: "UPDATE ports SET vlan = 5 WHERE vlan = 1", start: 4, end: 30}})
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		t.Fatalf("divergence %+v, expected none", divergence)
	}
	if summary := server.Connect(t).RequireStatement("SELECT sum(id * vlan) FROM ports").Summary; !strings.HasSuffix(summary, `["7"]`) {
		t.Errorf("the table gives %s, expected 7 from the committed VLANs 5 and 1", summary)
	}
}

// The first insert drew its ID before the second, and committed after the query. The unrecorded statements give the replies of that.
func TestInsertCommitsAfterTheNextID(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	const resetJobs = "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial, state int)"
	administrator := server.Connect(t)
	administrator.RequireStatement(resetJobs)
	log := recordStatements(t, server, []timedStatement{
		{client: 0, text: "INSERT INTO jobs (state) VALUES (7) RETURNING id", start: 1, end: 30}, {client: 0, text: "DELETE FROM jobs", isUnrecorded: true},
		{client: 1, text: "INSERT INTO jobs (state) VALUES (8) RETURNING id", start: 5, end: 6}, {client: 1, text: "SELECT sum(state) FROM jobs", start: 7, end: 8}})
	administrator.RequireStatement(resetJobs)
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		t.Errorf("divergence %+v, expected none", divergence)
	}
}

// The last update chose row 1 before the first update, and locked it after the second. The unrecorded statement gives it that reply.
func TestStatementSpansAWriteOfItsOwnRow(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	log := recordStatements(t, server, []timedStatement{
		{client: 0, text: "UPDATE ports SET vlan = 0 WHERE id = 2", start: 5, end: 10}, {client: 0, text: "UPDATE ports SET vlan = vlan - 1 WHERE id = 1 RETURNING vlan", start: 12, end: 14},
		{client: 0, text: "UPDATE ports SET vlan = 2 WHERE id = 2", isUnrecorded: true}, {client: 1, text: "UPDATE ports SET vlan = 5 WHERE vlan < 2", start: 4, end: 30}})
	var err error
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		err = divergence
	}
	knownissue.ExpectFailure(t, "live-contended-sql-diverges", "from the scratch service", err)
}
