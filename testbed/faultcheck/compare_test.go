package faultcheck

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/testbed/driver"
)

// newAccount returns a script of 100 iterations that are 10 ms apart.
// getRunQueueTime gives its time in the run queue before each iteration.
func newAccount(isComplete bool, getRunQueueTime func(iteration int) time.Duration) *Account {
	account := &Account{Name: "host.script", Accesses: []Access{{Call: "sendto", Result: greetingSize, Payload: make([]byte, greetingSize)}}}
	for iteration := range 100 {
		decoded := message{Time: int64(iteration) * int64(10*time.Millisecond), ReceiveResult: -11}
		copy(decoded.Schedstat[:], fmt.Sprintf("1 %d 1\n", getRunQueueTime(iteration)))
		if isComplete && iteration == 99 {
			decoded.IsLast = 1
		}
		encoded, _ := binary.Append(nil, binary.LittleEndian, decoded)
		account.addIteration(decoded, encoded)
	}
	return account
}

func getZeroTime(int) time.Duration { return 0 }

func newFaithfulRows(account *Account) (rows []Row) {
	for index, access := range account.Accesses {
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
		account, verdict := newAccount(test.isComplete, getZeroTime), newVerdict()
		expectation.checkGaps(verdict, account, compareRows(verdict, account, test.change(newFaithfulRows(account)), 1))
		if actual := slices.Sorted(maps.Keys(verdict.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violations are %v, expected those of %v", test.name, verdict.Violations, test.expected)
		}
	}
}

func TestDelayExcludesOnlyTheRunQueue(t *testing.T) {
	getFullTime := func(iteration int) time.Duration { return time.Duration(iteration) * 10 * time.Millisecond }
	for expectedCount, getRunQueueTime := range []func(int) time.Duration{getFullTime, getZeroTime} {
		verdict := newVerdict()
		Expectation{AdmissionTimeout: time.Second}.checkDelays(verdict, "script", newAccount(true, getRunQueueTime).measureDelays())
		if len(verdict.Violations[Delay]) != expectedCount {
			t.Errorf("violations are %v, expected %d", verdict.Violations, expectedCount)
		}
	}
}
