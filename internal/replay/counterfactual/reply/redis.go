package reply

import (
	"bytes"
	"slices"

	"github.com/tidwall/redcon"
)

// parseRedisTable has a row for a string or an integer, and one for each element of a flat array.
func parseRedisTable(reply []byte) *table {
	if !isBoundedRESP(reply) {
		return nil
	}
	size, value := redcon.ReadNextRESP(reply)
	if size == 0 || size != len(reply) || value.Type == redcon.Error {
		return nil
	}
	if value.Type != redcon.Array {
		parsed := &table{encode: func(rows [][][]byte) []byte { return encodeRedisScalar(value.Type, rows) }}
		if value.Data != nil {
			parsed.rows = [][][]byte{{value.Data}}
		}
		return parsed
	}
	var elements []redcon.RESP
	parsed := &table{}
	value.ForEach(func(element redcon.RESP) bool {
		elements, parsed.rows = append(elements, element), append(parsed.rows, [][]byte{element.Data})
		return true
	})
	parsed.encode = func(rows [][][]byte) []byte {
		encoded := redcon.AppendArray(nil, len(rows))
		for index, row := range rows {
			original := slices.IndexFunc(elements, func(element redcon.RESP) bool { return bytes.Equal(element.Data, row[0]) })
			switch {
			case original >= 0:
				encoded = append(encoded, elements[original].Raw...)
			case len(rows) == len(elements):
				encoded = append(encoded, encodeRedisScalar(elements[index].Type, [][][]byte{row})...)
			default:
				encoded = redcon.AppendBulk(encoded, row[0])
			}
		}
		return encoded
	}
	return parsed
}

// isBoundedRESP rejects lengths that overflow, and nesting deeper than replies have.
func isBoundedRESP(reply []byte) bool {
	const maxArrayCount, maxDigitCount = 1000, 10
	for line := range bytes.SplitSeq(reply, []byte("\r\n")) {
		if len(line) > 1+maxDigitCount && (line[0] == '$' || line[0] == '*') && getIntegerPattern().Match(line[1:1+maxDigitCount]) {
			return false
		}
	}
	return bytes.Count(reply, []byte("\n*")) < maxArrayCount
}

// encodeRedisScalar keeps an integer reply an integer, such as that of EXISTS.
func encodeRedisScalar(valueType redcon.Type, rows [][][]byte) []byte {
	switch last := len(rows) - 1; {
	case valueType == redcon.Integer && last < 0:
		return redcon.AppendInt(nil, 0)
	case valueType == redcon.Integer && (last > 0 || !bytes.Equal(getIntegerPattern().Find(rows[0][0]), rows[0][0])):
		return redcon.AppendInt(nil, 1)
	case last < 0:
		return redcon.AppendNull(nil)
	case valueType == redcon.Integer:
		return slices.Concat([]byte(":"), rows[0][0], []byte("\r\n"))
	default:
		return redcon.AppendBulk(nil, rows[last][len(rows[last])-1])
	}
}

// newRedisSuccess answers each command of a request. The commands that return OK are the few that no integer fits.
func newRedisSuccess(request, _ []byte) (encoded []byte) {
	var queued []byte
	queuedCount, isInTransaction := 0, false
	for isBoundedRESP(request) && len(request) > 0 {
		size, command := redcon.ReadNextRESP(request)
		if size == 0 {
			return nil
		}
		var name string
		command.ForEach(func(word redcon.RESP) bool { name = string(bytes.ToUpper(word.Data)); return false })
		result := redcon.AppendInt(nil, 1)
		if slices.Contains([]string{"SET", "SETEX", "PSETEX", "MSET", "HMSET", "RENAME", "WATCH", "UNWATCH", "SELECT", "AUTH", "CLIENT", "QUIT", "MULTI", "DISCARD"}, name) {
			result = redcon.AppendOK(nil)
		} else if slices.Contains([]string{"GET", "HGET", "HGETALL", "MGET", "LRANGE", "SMEMBERS", "KEYS", "LPOP", "RPOP", "BLPOP", "BRPOP"}, name) {
			return nil
		}
		switch request = request[size:]; {
		case name == "EXEC":
			result, isInTransaction = append(redcon.AppendArray(nil, queuedCount), queued...), false
		case isInTransaction:
			queued, queuedCount, result = append(queued, result...), queuedCount+1, redcon.AppendString(nil, "QUEUED")
		case name == "MULTI":
			queued, queuedCount, isInTransaction = nil, 0, true
		}
		encoded = append(encoded, result...)
	}
	return encoded
}
