package kvstore

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/redcon"
)

const (
	integerError = "ERR value is not an integer or out of range"
	syntaxError  = "ERR syntax error"
)

// A commandFunction appends its reply. arguments excludes the command name.
type commandFunction func(d *database, reply []byte, arguments [][]byte) []byte

var commands = map[string]struct {
	minimumArgumentCount int
	execute              commandFunction
}{
	"PING":     {0, replyPong},
	"CLIENT":   {1, replyOK},
	"GET":      {1, getString},
	"MGET":     {1, getStrings},
	"SET":      {2, setString},
	"SETNX":    {2, setStringIfAbsent},
	"GETSET":   {2, swapString},
	"APPEND":   {2, appendString},
	"INCR":     {1, newIncrement(1)},
	"INCRBY":   {2, newIncrement(1)},
	"DECR":     {1, newIncrement(-1)},
	"DECRBY":   {2, newIncrement(-1)},
	"DEL":      {1, newKeyCounter((*entry).clear)},
	"EXISTS":   {1, newKeyCounter(func(*entry) {})},
	"RPUSH":    {2, pushElements},
	"LPOP":     {1, popElement},
	"LLEN":     {1, countElements},
	"LRANGE":   {3, getElements},
	"FLUSHALL": {0, clearDatabase},
}

func replyPong(_ *database, reply []byte, _ [][]byte) []byte {
	return redcon.AppendString(reply, "PONG")
}

func replyOK(_ *database, reply []byte, _ [][]byte) []byte { return redcon.AppendOK(reply) }

func getString(d *database, reply []byte, arguments [][]byte) []byte {
	value := d.getEntry(arguments[0]).value
	if value == nil {
		return redcon.AppendNull(reply)
	}
	return redcon.AppendBulk(reply, value)
}

func getStrings(d *database, reply []byte, keys [][]byte) []byte {
	reply = redcon.AppendArray(reply, len(keys))
	for index := range keys {
		reply = getString(d, reply, keys[index:])
	}
	return reply
}

// setString implements SET with the options NX, XX, EX and PX.
func setString(d *database, reply []byte, arguments [][]byte) []byte {
	target := d.getEntry(arguments[0])
	isAllowed := true
	var deadline time.Time
	for options := arguments[2:]; len(options) > 0; options = options[1:] {
		switch option := strings.ToUpper(string(options[0])); {
		case option == "NX" || option == "XX":
			isAllowed = target.exists() == (option == "XX")
		case (option == "EX" || option == "PX") && len(options) > 1:
			options = options[1:]
			count, err := strconv.ParseUint(string(options[0]), 10, 31)
			if err != nil {
				return redcon.AppendError(reply, integerError)
			}
			unit := time.Second
			if option == "PX" {
				unit = time.Millisecond
			}
			deadline = time.Now().Add(time.Duration(count) * unit)
		default:
			return redcon.AppendError(reply, syntaxError)
		}
	}
	if !isAllowed {
		return redcon.AppendNull(reply)
	}
	target.setValue(arguments[1])
	target.deadline = deadline
	return redcon.AppendOK(reply)
}

func setStringIfAbsent(d *database, reply []byte, arguments [][]byte) []byte {
	target := d.getEntry(arguments[0])
	if target.exists() {
		return redcon.AppendInt(reply, 0)
	}
	target.setValue(arguments[1])
	return redcon.AppendInt(reply, 1)
}

func swapString(d *database, reply []byte, arguments [][]byte) []byte {
	reply = getString(d, reply, arguments)
	target := d.getEntry(arguments[0])
	target.clear()
	target.setValue(arguments[1])
	return reply
}

func appendString(d *database, reply []byte, arguments [][]byte) []byte {
	target := d.getEntry(arguments[0])
	target.setValue(append(target.value, arguments[1]...))
	return redcon.AppendInt(reply, int64(len(target.value)))
}

// newIncrement returns a command that adds sign times its second argument (default 1).
func newIncrement(sign int64) commandFunction {
	return func(d *database, reply []byte, arguments [][]byte) []byte {
		target := d.getEntry(arguments[0])
		var counter, step int64 = 0, 1
		var counterError, stepError error
		if target.value != nil {
			counter, counterError = strconv.ParseInt(string(target.value), 10, 63)
		}
		if len(arguments) > 1 {
			step, stepError = strconv.ParseInt(string(arguments[1]), 10, 63)
		}
		if counterError != nil || stepError != nil {
			return redcon.AppendError(reply, integerError)
		}
		counter += sign * step
		var digits [20]byte
		target.setValue(strconv.AppendInt(digits[:0], counter, 10))
		return redcon.AppendInt(reply, counter)
	}
}

// newKeyCounter returns a command that visits and counts the named keys that exist.
func newKeyCounter(visit func(*entry)) commandFunction {
	return func(d *database, reply []byte, keys [][]byte) []byte {
		var keyCount int64
		for _, key := range keys {
			if target := d.getEntry(key); target.exists() {
				visit(target)
				keyCount++
			}
		}
		return redcon.AppendInt(reply, keyCount)
	}
}

func pushElements(d *database, reply []byte, arguments [][]byte) []byte {
	target := d.getEntry(arguments[0])
	for _, element := range arguments[1:] {
		target.list = append(target.list, bytes.Clone(element))
	}
	target.version++
	return countElements(d, reply, arguments)
}

func popElement(d *database, reply []byte, arguments [][]byte) []byte {
	target := d.getEntry(arguments[0])
	if len(target.list) == 0 {
		return redcon.AppendNull(reply)
	}
	reply = redcon.AppendBulk(reply, target.list[0])
	target.list = slices.Delete(target.list, 0, 1)
	target.version++
	return reply
}

func countElements(d *database, reply []byte, arguments [][]byte) []byte {
	return redcon.AppendInt(reply, int64(len(d.getEntry(arguments[0]).list)))
}

// getElements implements LRANGE: both bounds are inclusive, and a negative bound counts from the end.
func getElements(d *database, reply []byte, arguments [][]byte) []byte {
	list := d.getEntry(arguments[0]).list
	var bounds [2]int
	for index := range bounds {
		bound, err := strconv.Atoi(string(arguments[1+index]))
		if err != nil {
			return redcon.AppendError(reply, integerError)
		}
		if bound < 0 {
			bound += len(list)
		}
		bounds[index] = bound
	}
	first, last := max(bounds[0], 0), min(bounds[1], len(list)-1)
	if first > last {
		return redcon.AppendArray(reply, 0)
	}
	reply = redcon.AppendArray(reply, last-first+1)
	for _, element := range list[first : last+1] {
		reply = redcon.AppendBulk(reply, element)
	}
	return reply
}

func clearDatabase(d *database, reply []byte, _ [][]byte) []byte {
	for _, target := range d.entries {
		target.clear()
	}
	return redcon.AppendOK(reply)
}
