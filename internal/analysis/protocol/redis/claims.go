package redis

import (
	"bytes"
	"slices"
)

// A replay skips the time for which the entries of a consumer group were idle. So the entries that a command with a minimum idle
// time returned are backdated while it runs, and its minimum becomes one that only those reach.
const (
	backdatedIdleTime, backdatedMinimum = "1000000000000", "900000000000"
	// idleScript takes an idle time, a stream, a group and IDs. It skips a deleted entry, which XCLAIM would remove from the group.
	// With an idle time of 0, it changes only the entries that are still backdated.
	idleScript = `for i = 4, #ARGV do
		local pending = redis.call('XPENDING', ARGV[2], ARGV[3], ARGV[i], ARGV[i], 1)[1]
		if pending and (ARGV[1] ~= '0' or pending[3] > ` + backdatedMinimum + `) and #redis.call('XRANGE', ARGV[2], ARGV[i], ARGV[i]) > 0 then
			redis.call('XCLAIM', ARGV[2], ARGV[3], pending[2], 0, ARGV[i], 'IDLE', ARGV[1], 'JUSTID')
		end
	end`
	// pendingScript takes the IDs that XPENDING returned, each between spaces, and its arguments without IDLE. These may name deleted entries.
	pendingScript = `local selected = {}
	for _, entry in ipairs(redis.call('XPENDING', ARGV[2], ARGV[3], ARGV[4], ARGV[5], 2147483647, unpack(ARGV, 7))) do
		if string.find(ARGV[1], ' ' .. entry[1] .. ' ', 1, true) then table.insert(selected, entry) end
	end
	return selected`
)

// findMinimumIdleTime returns the index of that argument, or -1 unless the command has a positive one and has returned a list.
func findMinimumIdleTime(name string, arguments [][]byte, reply value) int {
	const index = 3
	if len(arguments) <= index || !reply.isAggregate() || name != "XCLAIM" && name != "XAUTOCLAIM" && (name != "XPENDING" || !bytes.EqualFold(arguments[2], []byte("IDLE"))) {
		return -1
	}
	if minimum, _ := parseInteger(arguments[index]); minimum <= 0 {
		return -1
	}
	return index
}

// formatIdleTimeUpdates returns the requests that give idleTime to the entries which command has returned.
func formatIdleTimeUpdates(command []byte, reply value, idleTime string) [][]byte {
	name, arguments, _ := parseCommand(command)
	if findMinimumIdleTime(name, arguments, reply) < 0 || name == "XPENDING" {
		return nil
	}
	if name == "XAUTOCLAIM" {
		reply.takeChild() // the cursor
		reply = reply.takeChild()
	}
	call := slices.Concat([][]byte{[]byte(idleScript), []byte("0"), []byte(idleTime)}, arguments[:2])
	for reply.childCount > 0 {
		entry := reply.takeChild()
		if entry.isAggregate() {
			entry = entry.takeChild()
		}
		call = append(call, entry.content)
	}
	return [][]byte{formatCommand("EVAL", call...)}
}

// rewritePendingRead takes the arguments of XPENDING with IDLE.
func rewritePendingRead(arguments [][]byte, reply value) []byte {
	ids := []byte(" ")
	for reply.childCount > 0 {
		entry := reply.takeChild()
		ids = append(append(ids, entry.takeChild().content...), ' ')
	}
	return formatCommand("EVAL", slices.Concat([][]byte{[]byte(pendingScript), []byte("0"), ids}, arguments[:2], arguments[4:])...)
}
