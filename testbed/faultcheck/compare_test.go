package faultcheck

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/testbed/driver"
)

// newAccessLog returns a script of 100 iterations that are 10 ms apart.
func newAccessLog(isComplete bool) *AccessLog {
	accessLog := &AccessLog{Name: "host.script", Accesses: []Access{{Call: "sendto", Result: greetingSize, Payload: make([]byte, greetingSize)}}}
	for iteration := range 100 {
		decoded := message{Time: int64(iteration) * int64(10*time.Millisecond), ReceiveResult: -11}
		copy(decoded.Schedstat[:], "1 0 1\n")
		if isComplete && iteration == 99 {
			decoded.IsLast = 1
		}
		encoded, _ := binary.Append(nil, binary.LittleEndian, decoded)
		accessLog.addIteration(decoded, encoded)
	}
	return accessLog
}

func newFaithfulRows(accessLog *AccessLog) (rows []Row) {
	for index, access := range accessLog.Accesses {
		row := Row{DumpRow: driver.DumpRow{Access: index + 1, Call: access.Call, Payload: slices.Clone(access.Payload)}, Result: new(access.Result)}
		if access.Result < 0 {
			row.Errno = "EAGAIN"
		}
		rows = append(rows, row)
	}
	return rows
}

func newGap(kind string, firstAccess int, accessCount *int) Row {
	return Row{DumpRow: driver.DumpRow{Gap: kind, FirstAccess: firstAccess, AccessCount: accessCount}}
}

func TestComparisonFindsEachDefect(t *testing.T) {
	const isComplete, isDestroyed = true, false
	replaceTen := func(gap Row) func([]Row) []Row {
		return func(rows []Row) []Row { return slices.Replace(rows, 10, 20, gap) }
	}
	loseTail := func(savedCount int) func([]Row) []Row {
		return func(rows []Row) []Row { return append(rows[:savedCount], newGap(gapLostTail, savedCount+1, nil)) }
	}
	for _, test := range []struct {
		name       string
		isComplete bool
		change     func([]Row) []Row
		expected   []Promise
	}{
		{"faithful", isComplete, slices.Clone[[]Row], nil},
		{"exact gap", isComplete, replaceTen(newGap("overflow", 11, new(10))), nil},
		{"short tail", isDestroyed, loseTail(300), nil},
		{"missing access", isComplete, func(rows []Row) []Row { return slices.Delete(rows, 10, 11) }, []Promise{Accounting}},
		{"doubled access", isComplete, func(rows []Row) []Row { return slices.Insert(rows, 10, rows[10]) }, []Promise{Accounting}},
		{"missing end", isComplete, func(rows []Row) []Row { return rows[:300] }, []Promise{Accounting}},
		{"other payload", isComplete, func(rows []Row) []Row { rows[3].Payload[0]++; return rows }, []Promise{Accounting}},
		{"other errno", isComplete, func(rows []Row) []Row { rows[2].Errno = "EINTR"; return rows }, []Promise{Accounting}},
		{"missing exit", isComplete, func(rows []Row) []Row { rows[3].Result = nil; return rows }, []Promise{Accounting}},
		{"short gap", isComplete, replaceTen(newGap("overflow", 11, new(9))), []Promise{Accounting}},
		{"forbidden gap", isComplete, replaceTen(newGap("data_loss", 11, new(10))), []Promise{NoLoss}},
		{"long tail", isDestroyed, loseTail(100), []Promise{Tail}},
		{"unmarked tail", isDestroyed, slices.Clone[[]Row], []Promise{Tail}},
	} {
		expectation := Expectation{PermittedGaps: []string{"overflow"}, AdmissionTimeout: time.Second}
		if !test.isComplete {
			expectation.LostHosts = map[string]time.Duration{"host": 250 * time.Millisecond}
		}
		accessLog, verdict := newAccessLog(test.isComplete), newVerdict()
		expectation.checkGaps(verdict, accessLog, compareRows(verdict, accessLog, test.change(newFaithfulRows(accessLog)), 1))
		if actual := slices.Sorted(maps.Keys(verdict.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violations are %v, expected those of %v", test.name, verdict.Violations, test.expected)
		}
	}
}

// newTree returns the access logs of a script and of its two children or threads.
func newTree(kind scriptKind) (accessLogs []*AccessLog) {
	for _, name := range []string{"host.tree", "host.tree+16", "host.tree+18"} {
		accessLog := newAccessLog(true)
		accessLog.Name = name
		copy(accessLog.Accesses[0].Payload, name)
		if kind == kindThreaded && len(accessLogs) > 0 {
			accessLog.Accesses = accessLog.Accesses[:len(accessLog.Accesses)-1] // only the main thread calls exit_group
		}
		accessLogs = append(accessLogs, accessLog)
	}
	return accessLogs
}

// joinRows numbers the rows of access logs as one process, with a thread for each, after setupCount other accesses.
func joinRows(process string, setupCount int, accessLogs ...*AccessLog) []Row {
	rows := slices.Repeat([]Row{{Result: new(int64(0))}}, setupCount)
	for thread, accessLog := range accessLogs {
		for _, row := range newFaithfulRows(accessLog) {
			row.Thread = thread
			rows = append(rows, row)
		}
	}
	for index := range rows {
		rows[index].Process, rows[index].Access = process, index+1
	}
	return rows
}

func TestThreadComparisonFindsEachDefect(t *testing.T) {
	for name, test := range map[string]struct {
		isDefect bool
		change   func([]Row) []Row
	}{
		"faithful":       {false, slices.Clone[[]Row]},
		"exact gap":      {false, func(rows []Row) []Row { return slices.Replace(rows, 400, 410, newGap("overflow", 401, new(10))) }},
		"short gap":      {true, func(rows []Row) []Row { return slices.Replace(rows, 400, 410, newGap("overflow", 401, new(9))) }},
		"missing end":    {true, func(rows []Row) []Row { return rows[:len(rows)-1] }},
		"other call":     {true, func(rows []Row) []Row { rows[400].Call = "read"; return rows }},
		"another thread": {true, func(rows []Row) []Row { rows[400].Thread = 0; return rows }},
	} {
		accessLogs, verdict := newTree(kindThreaded), newVerdict()
		compareThreads(verdict, accessLogs, test.change(joinRows("host.tree", extraThreadCount*setupAccessCount, accessLogs...)), 1)
		if (len(verdict.Violations) > 0) != test.isDefect {
			t.Errorf("%s: violations are %v, expected any: %t", name, verdict.Violations, test.isDefect)
		}
	}
}

func TestEveryChildMustBeSavedOrMarked(t *testing.T) {
	accessLogs := newTree(kindForking)
	newWholeGap := func(process string) []Row {
		gap := newGap("overflow", 1, nil)
		gap.Process = process
		return []Row{gap}
	}
	secondChild := joinRows("host.tree/2", setupAccessCount, accessLogs[2])
	for name, test := range map[string]struct {
		isDefect bool
		rows     []Row
	}{
		"saved":     {false, secondChild},
		"whole gap": {false, newWholeGap("host.tree/2")},
		"lost fork": {false, newWholeGap("host.tree/lost")},
		"absent":    {true, nil},
		"truncated": {true, secondChild[:100]},
	} {
		j := &judge{verdict: newVerdict(), expectation: permitGaps("overflow"), greetingAccess: 1, gapCounts: map[string]int{}}
		j.checkChildren(accessLogs, slices.Concat(joinRows("host.tree", 0, accessLogs[0]), joinRows("host.tree/1", setupAccessCount, accessLogs[1]), test.rows))
		if (len(j.verdict.Violations) > 0) != test.isDefect {
			t.Errorf("%s: violations are %v, expected any: %t", name, j.verdict.Violations, test.isDefect)
		}
	}
}
