package syntax

import (
	"testing"

	"reprise/internal/analysis/protocol"
)

func TestTrialConstraintsComeFromTheGrammar(t *testing.T) {
	for _, test := range []struct {
		text     string
		isMySQL  bool
		expected protocol.TrialConstraints
	}{
		{"UPDATE blocks SET note = 'nextval concurrently row_count()' /* savepoint */", false, 0},
		{"SELECT row_count, current_setting('app.tenant') FROM clocks", false, 0},
		{"SELECT (SELECT count(*) FROM pg_catalog.pg_locks)", false, protocol.ObservesLocks},
		{"DO $$ BEGIN PERFORM pg_advisory_lock(1); END $$", false, protocol.ObservesLocks},
		{"SELECT current_setting('transaction_isolation')", false, protocol.ReadsIsolationLevel},
		{"SHOW TRANSACTION ISOLATION LEVEL", false, protocol.ReadsIsolationLevel},
		{"SELECT @@session.transaction_isolation", true, protocol.ReadsIsolationLevel},
		{"SELECT ROW_COUNT( )", true, protocol.ReadsRowCount},
		{"SELECT @a, @@b FROM t WHERE @c = 1", true, protocol.ReadsVariable},
		{"INSERT INTO t VALUES (@a)", true, protocol.ReadsVariable},
		{"SELECT a, b INTO @a, @b FROM t WHERE c = @c", true, protocol.AssignsVariable | protocol.ReadsVariable},
		{"SELECT @row := @row + 1 FROM t, (SELECT @row := 0) r", true, protocol.AssignsVariable},
		{"SELECT @row:=1+@row FROM t", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SELECT a, @b + sum(b) INTO @a, @b FROM t", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SET @a = @a + 1", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SELECT @x := v, @x * 2 FROM t", true, protocol.AssignsVariable},
		{"SELECT @row := @row + 1 FROM t, (SELECT @row := -1) r", true, protocol.AssignsVariable},
		{"SELECT @row := @row + 1 FROM t, (SELECT @row := 0 r FROM dual) r", true, protocol.AssignsVariable},
		{"SELECT @x, @x := v FROM t", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SELECT @x := v, v FROM t WHERE v > @x", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SELECT if(v, @row := @row + 1, @row := 0), v FROM t", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SELECT (SELECT @row := 1 + @row)", true, protocol.AssignsVariable | protocol.UpdatesVariable | protocol.ReadsVariable},
		{"SAVEPOINT a", false, protocol.UsesSavepoint},
		{"CREATE INDEX CONCURRENTLY i ON ports (vlan)", false, protocol.SurvivesRollback},
		{"INSERT INTO ports VALUES (nextval('s'))", false, protocol.SurvivesRollback},
	} {
		if actual := Parse(test.text, Dialect{IsMySQL: test.isMySQL})[0].GetTrialConstraints(); actual != test.expected {
			t.Errorf("%q has the constraints %b, expected %b", test.text, actual, test.expected)
		}
	}
}
