package mysql

import (
	"reprise/internal/analysis/protocol/sql"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// lastStatementID stands in MariaDB for the statement that was prepared last.
const lastStatementID = 1<<32 - 1

// prepared is a statement of the binary protocol.
type prepared struct {
	text           string
	instance       syntax.Instance
	parameterCount int
	parameterTypes []valueType  // a client may send them only once
	isStreamed     map[int]bool // the parameters that came in packets of their own, until the next execution
	metadata                    // MariaDB may send it only once
}

func newUnknownInstance() syntax.Instance { return syntax.Instance{Statement: &syntax.Statement{}} }

// findStatement takes the payload of a command that starts with a statement's ID.
func (d *decoder) findStatement(payload []byte) *prepared {
	fields := reader{content: payload[1:]}
	if found := d.statements[uint32(fields.takeInteger(4))]; found != nil {
		return found
	}
	return &prepared{text: "(unknown statement)", instance: newUnknownInstance()}
}

func takeTypes(fields *reader, count int, hasNames bool) (types []valueType) {
	const flagUnsignedParameter = 0x80
	for len(types) < count && !fields.isTruncated {
		types = append(types, valueType{code: byte(fields.takeInteger(1)), isUnsigned: fields.takeInteger(1)&flagUnsignedParameter != 0})
		if hasNames {
			fields.takeString()
		}
	}
	return types
}

// takeParameters reads count parameters, from their bitmap of NULLs on. It returns nil if they are malformed.
func (p *prepared) takeParameters(fields *reader, count int, hasNames bool) (parameters []sql.Datum) {
	nullBitmap := fields.takeBytes(uint64(count+7) / 8)
	if hasTypes := fields.takeInteger(1) != 0; hasTypes {
		p.parameterTypes = takeTypes(fields, count, hasNames)
	}
	for index, parameterType := range p.parameterTypes {
		switch {
		case p.isStreamed[index]:
			parameters = append(parameters, sql.Datum{})
		case isBitSet(nullBitmap, index):
			parameters = append(parameters, sql.Datum{Class: sql.ClassNull})
		default:
			parameters = append(parameters, parameterType.takeParameter(fields))
		}
	}
	if p.isStreamed = nil; fields.isTruncated {
		return nil
	}
	return parameters
}

// parseExecution returns the parameters of commandExecute.
func (p *prepared) parseExecution(payload []byte, hasAttributes bool) []sql.Datum {
	const flagsOffset, iterationCountSize, flagHasCount = 5, 4, 0x08
	fields, count := reader{content: payload}, p.parameterCount
	fields.takeBytes(flagsOffset)
	flags := fields.takeInteger(1)
	if fields.takeBytes(iterationCountSize); hasAttributes && (count > 0 || flags&flagHasCount != 0) {
		count = int(min(fields.takeLength(), uint64(len(payload))))
	}
	if count == 0 {
		return nil
	}
	return p.takeParameters(&fields, count, hasAttributes)
}

// parseBulkExecution returns the parameters of each row of commandBulkExecute, or one row without any if they are malformed.
func (p *prepared) parseBulkExecution(payload []byte) (rows [][]sql.Datum) {
	const flagsOffset, flagHasTypes, indicatorValue, indicatorNull, maxRowCount = 5, 0x80, 0, 1, 1 << 12
	fields := reader{content: payload}
	if fields.takeBytes(flagsOffset); fields.takeInteger(2)&flagHasTypes != 0 {
		p.parameterTypes = takeTypes(&fields, p.parameterCount, false)
	}
	for len(fields.content) > 0 && len(p.parameterTypes) > 0 && len(rows) < maxRowCount {
		parameters := make([]sql.Datum, len(p.parameterTypes))
		for index, parameterType := range p.parameterTypes {
			if indicator := fields.takeInteger(1); indicator == indicatorValue {
				parameters[index] = parameterType.takeParameter(&fields)
			} else if indicator == indicatorNull {
				parameters[index].Class = sql.ClassNull
			}
		}
		rows = append(rows, parameters)
	}
	if fields.isTruncated || len(fields.content) > 0 || len(rows) == 0 {
		return [][]sql.Datum{nil}
	}
	return rows
}

// parseQuery returns the text of commandQuery, which follows the query attributes.
func parseQuery(payload []byte, hasAttributes bool) string {
	fields := reader{content: payload[1:]}
	if hasAttributes {
		count := min(fields.takeLength(), uint64(len(payload)))
		if fields.takeLength(); count > 0 {
			new(prepared).takeParameters(&fields, int(count), true)
		}
	}
	return string(fields.content)
}
