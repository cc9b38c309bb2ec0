package faultcheck

import (
	"bytes"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/testbed/driver"
)

// Kinds of gap that the checks treat specially.
const (
	gapDataLoss = "data_loss"
	gapLostTail = "lost_tail"
	gapOverflow = "overflow"
	gapRefused  = "refused"
)

// Row is a line of `dump --json`.
type Row struct {
	driver.DumpRow
	Result *int64 `json:"result"` // nil if the call has no exit
	Errno  string `json:"errno"`
	Thread int    `json:"thread"`
}

// Expectation says what the faults of a run may cost.
type Expectation struct {
	// PermittedGaps are the kinds of gap that any script may have.
	PermittedGaps []string
	// LostHosts maps each host whose scripts were destroyed to the longest tail that it may lose.
	LostHosts map[string]time.Duration
	// AdmissionTimeout is the agents' setting. Zero turns off the checks that depend on timing.
	AdmissionTimeout time.Duration
	// isSavedInOrder says that a lost host has had one group and sent no backlog, so it lacks only its last starts.
	isSavedInOrder bool
}

// comparison is the result of comparing one script's dump with its access log.
type comparison struct {
	savedCount, droppedCount int
	gapKinds                 []string
	firstGap                 int // the first access in a gap; 0 if there is none
	tail                     time.Duration
}

func (c *comparison) addGap(row Row) {
	c.gapKinds = append(c.gapKinds, row.Gap)
	if c.firstGap == 0 {
		c.firstGap = row.FirstAccess
	}
	if row.AccessCount != nil {
		c.droppedCount += *row.AccessCount
	}
}

// findGreeting returns the access number of a script's greeting, or 0 if it is not saved.
func findGreeting(rows []Row) int {
	index := slices.IndexFunc(rows, func(row Row) bool { return row.Call == "sendto" && len(row.Payload) == greetingSize })
	if index < 0 {
		return 0
	}
	return rows[index].Access
}

// isSameAccess compares the call, its result, its errno and its payload.
func isSameAccess(row Row, expected Access) bool {
	switch {
	case row.Call != expected.Call:
		return false
	case row.Result == nil: // the call never returns, or its exit is in the gap that follows
		return len(row.Payload) == 0 || bytes.Equal(row.Payload, expected.Payload)
	case expected.Result == anyProcessID:
		return *row.Result > 0 && row.Errno == ""
	case expected.Result < 0:
		return row.Errno == unix.ErrnoName(syscall.Errno(-expected.Result))
	}
	return *row.Result == expected.Result && row.Errno == "" && bytes.Equal(row.Payload, expected.Payload)
}

// compareRows requires rows to cover each access of access log exactly once, as itself or in a gap.
// greetingAccess is the access number of access log.Accesses[0].
func compareRows(verdict *Verdict, accessLog *AccessLog, rows []Row, greetingAccess int) (result comparison) {
	nextAccess, lastAccess, hasUnknownEnd := 1, greetingAccess+len(accessLog.Accesses)-1, false
	for position, row := range rows {
		if hasUnknownEnd {
			verdict.addViolation(Accounting, "%s: a row follows the gap of unknown size at access %d", accessLog.Name, nextAccess)
			return result
		}
		if row.Gap != "" {
			if row.FirstAccess != nextAccess {
				verdict.addViolation(Accounting, "%s: %s gap starts at access %d, expected %d", accessLog.Name, row.Gap, row.FirstAccess, nextAccess)
				return result
			}
			result.addGap(row)
			if hasUnknownEnd = row.AccessCount == nil; !hasUnknownEnd {
				nextAccess += *row.AccessCount
			}
			continue
		}
		if row.Access != nextAccess {
			verdict.addViolation(Accounting, "%s: access %d follows access %d with no gap", accessLog.Name, row.Access, nextAccess-1)
			return result
		}
		if row.Result == nil && row.Call != "exit_group" && (position+1 == len(rows) || rows[position+1].Gap == "") {
			verdict.addViolation(Accounting, "%s: %s has no result, and no gap follows", row.GetAccessName(), row.Call)
		}
		if row.Access >= greetingAccess && row.Access <= lastAccess {
			if expected := accessLog.Accesses[row.Access-greetingAccess]; !isSameAccess(row, expected) {
				verdict.addViolation(Accounting, "%s is %s with errno %q and payload %x, expected %+v", row.GetAccessName(), row.Call, row.Errno, row.Payload, expected)
				return result
			}
		}
		nextAccess++
		result.savedCount++
	}
	// A destroyed host may have saved accesses whose report had not reached the reference server.
	switch {
	case hasUnknownEnd && nextAccess <= lastAccess:
		result.tail = accessLog.measureTail(max(nextAccess-greetingAccess, 0))
		result.droppedCount += lastAccess - nextAccess + 1
	case nextAccess <= lastAccess, accessLog.IsComplete && nextAccess > lastAccess+1:
		verdict.addViolation(Accounting, "%s: saved accesses plus gaps are %d, expected %d", accessLog.Name, nextAccess-1, lastAccess)
	}
	return result
}

// checkGaps compares a script's gaps with what the faults permit.
func (e Expectation) checkGaps(verdict *Verdict, accessLog *AccessLog, result comparison) {
	maxTail, isHostLost := e.LostHosts[accessLog.GetHost()]
	if !isHostLost && !accessLog.IsComplete {
		verdict.addViolation(NoLoss, "%s did not end normally", accessLog.Name)
	}
	for _, kind := range result.gapKinds {
		if !slices.Contains(e.PermittedGaps, kind) && (kind != gapLostTail || !isHostLost) {
			verdict.addViolation(NoLoss, "%s has a gap of kind %s; its first gap is at access %d", accessLog.Name, kind, result.firstGap)
		}
	}
	hasLostTail := slices.Contains(result.gapKinds, gapLostTail)
	if isHostLost && !accessLog.IsComplete && !hasLostTail && !slices.Contains(result.gapKinds, gapRefused) {
		verdict.addViolation(Tail, "%s was destroyed and has gaps %v, expected %s", accessLog.Name, result.gapKinds, gapLostTail)
	}
	if e.AdmissionTimeout > 0 && isHostLost && hasLostTail && result.tail > maxTail {
		verdict.addViolation(Tail, "%s lost its last %v, expected at most %v", accessLog.Name, result.tail, maxTail)
	}
}
