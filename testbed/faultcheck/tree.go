package faultcheck

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"reprise/testbed/driver"
)

// setupAccessCount is the openat, the socket and the connect that precede every greeting.
const setupAccessCount = 3

// lostSuffix names the process that stands for children whose forks are inside gaps.
const lostSuffix = "/lost"

// checkTree checks a script that has children or threads. rows are those of all its processes.
func (j *judge) checkTree(ctx context.Context, root *AccessLog, rows []Row) error {
	accessLogs := []*AccessLog{root}
	for _, name := range j.memberNames[root.Name] {
		accessLog, err := ReadAccessLog(j.Directory, name)
		if err != nil {
			return err
		}
		accessLogs = append(accessLogs, accessLog)
	}
	if root.greeting.Kind == kindThreaded {
		j.checkProcess(root.Name, root, compareThreads(j.verdict, accessLogs, rows, j.greetingAccess))
	} else {
		j.checkChildren(accessLogs, rows)
	}
	original, err := os.ReadFile(getOutputPath(j.Directory, root.Name))
	if slices.ContainsFunc(rows, isGap) {
		return j.checkTreeReplayToGap(ctx, root.Name, string(original), err == nil)
	}
	if _, isHostLost := j.expectation.LostHosts[root.GetHost()]; isHostLost && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	j.expectOutput(root.Name, string(original))
	return err
}

func isGap(row Row) bool { return row.Gap != "" }

// checkLostProcess accepts the process NAME/lost only as a gap beside another gap of its kind that can hide a fork.
// It returns the rows of the other processes.
func checkLostProcess(verdict *Verdict, root *AccessLog, rows []Row) []Row {
	isLost := func(row Row) bool { return row.Process == root.Name+lostSuffix }
	otherRows := slices.DeleteFunc(slices.Clone(rows), isLost)
	for _, row := range rows {
		canHideFork := row.Gap == gapDataLoss || row.Gap == gapOverflow && root.greeting.Kind == kindForking
		if isLost(row) && (!canHideFork || !slices.ContainsFunc(otherRows, func(other Row) bool { return other.Gap == row.Gap })) {
			verdict.addViolation(Accounting, "%s has the row %+v, and no gap of the script explains it", row.Process, row.DumpRow)
		}
	}
	return otherRows
}

// findAccessLog returns the index of the access log whose greeting rows contain, or -1.
func findAccessLog(accessLogs []*AccessLog, rows []Row) int {
	index := slices.IndexFunc(rows, func(row Row) bool { return row.Call == "sendto" && len(row.Payload) == greetingSize })
	var first greeting
	if index < 0 || binary.Read(bytes.NewReader(rows[index].Payload), binary.LittleEndian, &first) != nil {
		return -1
	}
	return slices.IndexFunc(accessLogs, func(accessLog *AccessLog) bool { return accessLog.Name == first.getName() })
}

// checkChildren identifies each child by its greeting, because a fork inside a gap changes the names of later children.
func (j *judge) checkChildren(accessLogs []*AccessLog, rows []Row) {
	root, children := accessLogs[0], slices.Clone(accessLogs[1:])
	processRows := map[string][]Row{}
	for _, row := range rows {
		processRows[row.Process] = append(processRows[row.Process], row)
	}
	rootResult := compareRows(j.verdict, root, processRows[root.Name], j.greetingAccess)
	j.checkProcess(root.Name, root, rootResult)
	delete(processRows, root.Name)
	// A gap of unknown size in the script, or the process NAME/lost, stands for any number of children.
	coversAnyChild := slices.ContainsFunc(rows, func(row Row) bool {
		return isGap(row) && (row.Process == root.Name && row.AccessCount == nil || row.Process == root.Name+lostSuffix)
	})
	unidentifiedCount := 0
	for name, rows := range processRows {
		index := findAccessLog(children, rows)
		if index < 0 {
			unidentifiedCount++
			j.checkUnidentifiedChild(root, name, rows)
			continue
		}
		child, greetingAccess := children[index], setupAccessCount+1
		if number, _ := strconv.Atoi(strings.TrimPrefix(child.Name, root.Name+"+")); number%2 == 1 { // it executed the program again
			greetingAccess = j.greetingAccess
		}
		j.checkProcess(name, child, compareRows(j.verdict, child, rows, greetingAccess))
		children = slices.Delete(children, index, index+1)
	}
	if len(children) > unidentifiedCount && !coversAnyChild {
		j.verdict.addViolation(Accounting, "%s: %d children ran and have no saved greeting, among them %s, but only %d are marked as gaps",
			root.Name, len(children), children[0].Name, unidentifiedCount)
	}
}

// checkUnidentifiedChild requires a permitted gap in a child whose greeting is not saved or did not reach the reference server.
func (j *judge) checkUnidentifiedChild(root *AccessLog, name string, rows []Row) {
	var result comparison
	for _, row := range rows {
		if isGap(row) {
			result.addGap(row)
		} else {
			result.savedCount++
		}
	}
	if result.firstGap == 0 {
		j.verdict.addViolation(Accounting, "%s has no gap, and matches no access log", name)
	}
	j.checkProcess(name, &AccessLog{Name: root.Name + "+unidentified", IsComplete: true}, result)
}

// threadCursor follows one thread through its access log.
type threadCursor struct {
	accessLog  *AccessLog
	next       int  // index in access log.Accesses
	isAfterGap bool // next is only a lower bound, until the thread's next sendto
}

// advance reports whether row can be the thread's next access.
func (c *threadCursor) advance(row Row) bool {
	remaining := c.accessLog.Accesses[c.next:]
	if c.isAfterGap {
		if row.Call != "sendto" || len(row.Payload) == 0 {
			return true
		}
		index := slices.IndexFunc(remaining, func(access Access) bool { return isSameAccess(row, access) })
		c.next, c.isAfterGap = c.next+index+1, index < 0
		return index >= 0 || !c.accessLog.IsComplete
	}
	if len(remaining) == 0 { // a destroyed host may have saved accesses whose report had not reached the reference server
		return !c.accessLog.IsComplete
	}
	c.next++
	return isSameAccess(row, remaining[0])
}

// compareThreads requires each thread's rows to follow its access log except across gaps, and
// the rows and the gaps together to number all accesses of access logs.
func compareThreads(verdict *Verdict, accessLogs []*AccessLog, rows []Row, greetingAccess int) (result comparison) {
	name, nextAccess, hasUnknownEnd := accessLogs[0].Name, 1, false
	cursors := map[int]*threadCursor{}
	for position, row := range rows {
		if hasUnknownEnd || max(row.Access, row.FirstAccess) != nextAccess {
			verdict.addViolation(Accounting, "%s: row %+v follows access %d", name, row.DumpRow, nextAccess-1)
			return result
		}
		if isGap(row) {
			result.addGap(row)
			if hasUnknownEnd = row.AccessCount == nil; !hasUnknownEnd {
				nextAccess += *row.AccessCount
			}
			for _, cursor := range cursors {
				cursor.isAfterGap = cursor.isAfterGap || !hasUnknownEnd
			}
			continue
		}
		nextAccess++
		result.savedCount++
		if row.Result == nil && row.Call != "exit_group" && !slices.ContainsFunc(rows[position:], isGap) {
			verdict.addViolation(Accounting, "%s: %s has no result, and no gap follows", row.GetAccessName(), row.Call)
		}
		if cursors[row.Thread] == nil {
			index := findAccessLog(accessLogs, rows[position:position+1])
			if index < 0 {
				continue
			}
			cursors[row.Thread] = &threadCursor{accessLog: accessLogs[index]}
		}
		if cursor := cursors[row.Thread]; !cursor.advance(row) {
			verdict.addViolation(Accounting, "%s is %s with errno %q and payload %x, expected access %d of access log %s",
				row.GetAccessName(), row.Call, row.Errno, row.Payload, cursor.next, cursor.accessLog.Name)
			return result
		}
	}
	expectedCount := greetingAccess - 1 + extraThreadCount*setupAccessCount
	for _, accessLog := range accessLogs {
		expectedCount += len(accessLog.Accesses)
	}
	if !hasUnknownEnd && nextAccess-1 != expectedCount || result.firstGap == 0 && len(cursors) != len(accessLogs) {
		verdict.addViolation(Accounting, "%s: saved accesses plus gaps are %d in %d threads, expected %d in %d", name, nextAccess-1, len(cursors), expectedCount, len(accessLogs))
	}
	for _, cursor := range cursors {
		if hasUnknownEnd && !cursor.isAfterGap {
			result.tail = max(result.tail, cursor.accessLog.measureTail(cursor.next))
		}
	}
	return result
}

// checkTreeReplayToGap requires a halt at a gap, after a subsequence of the original output's lines.
func (j *judge) checkTreeReplayToGap(ctx context.Context, name, original string, hasOriginal bool) error {
	replay, err := j.replayScripts(ctx, "", name)
	if err != nil {
		return err
	}
	if replay.ExitStatus != driver.ExitGap || replay.Report.Status != "gap" {
		j.verdict.addViolation(Replay, "%s: exit status %d, expected a halt at a gap: %s", name, replay.ExitStatus, replay.Describe())
	}
	output, _ := os.ReadFile(getOutputPath(replay.OutputDirectory, name)) // a missing file is empty output
	for line := range strings.Lines(string(output)) {
		var isFound bool
		if _, original, isFound = strings.Cut(original, line); !isFound && hasOriginal {
			j.verdict.addViolation(Replay, "%s: output line %q is not in the original output, or is out of order", name, line)
			break
		}
	}
	return nil
}
