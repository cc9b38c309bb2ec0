package mysql

import (
	"math"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol/sql"
)

// The types of columns and parameters, other than strings.
const (
	typeDecimal    = 0x00
	typeTiny       = 0x01
	typeShort      = 0x02
	typeLong       = 0x03
	typeFloat      = 0x04
	typeDouble     = 0x05
	typeNull       = 0x06
	typeTimestamp  = 0x07
	typeLongLong   = 0x08
	typeInt24      = 0x09
	typeDate       = 0x0a
	typeTime       = 0x0b
	typeDateTime   = 0x0c
	typeYear       = 0x0d
	typeBit        = 0x10
	typeJSON       = 0xf5
	typeNewDecimal = 0xf6
	typeGeometry   = 0xff
)

// The flags of a column.
const (
	flagPrimaryKey = 1 << 1
	flagUniqueKey  = 1 << 2
	flagUnsigned   = 1 << 5
	flagSet        = 1 << 11
)

type valueType struct {
	code              byte
	isUnsigned, isSet bool
}

// metadata describes the columns of a result.
type metadata struct {
	columns []sql.Column
	types   []valueType
}

func (m *metadata) addColumn(payload []byte, capabilities uint64) {
	const characterSetAndLengthSize = 7 // after the size of the fixed fields
	fields := reader{content: payload}
	var texts [6][]byte // the catalog, the database, the table and the column, each of the last two also without its alias
	for index := range texts {
		texts[index] = fields.takeString()
	}
	if capabilities&capabilityExtendedMetadata != 0 {
		fields.takeString()
	}
	fields.takeBytes(characterSetAndLengthSize)
	code, flags := byte(fields.takeInteger(1)), fields.takeInteger(2)
	m.columns = append(m.columns, sql.Column{Name: strings.ToLower(string(texts[5])), IsKey: flags&(flagPrimaryKey|flagUniqueKey) != 0})
	m.types = append(m.types, valueType{code, flags&flagUnsigned != 0, flags&flagSet != 0})
}

func (t valueType) isNumber() bool {
	return t.code <= typeDouble || t.code == typeLongLong || t.code == typeInt24 || t.code == typeNewDecimal
}

// isReformatted reports whether the server prints values differently from how clients may write them.
func (t valueType) isReformatted() bool {
	return !t.isNumber() && t.code <= typeYear || t.code == typeBit || t.code == typeJSON || t.code == typeGeometry || t.isSet
}

// takeBinaryValue reads a value of the binary protocol. It returns the text of all but dates and times.
func (t valueType) takeBinaryValue(fields *reader) string {
	var size uint64
	switch t.code {
	case typeNull:
		return ""
	case typeTiny:
		size = 1
	case typeShort, typeYear:
		size = 2
	case typeLong, typeInt24:
		size = 4
	case typeLongLong:
		size = 8
	case typeFloat:
		return strconv.FormatFloat(float64(math.Float32frombits(uint32(fields.takeInteger(4)))), 'f', -1, 32)
	case typeDouble:
		return strconv.FormatFloat(math.Float64frombits(fields.takeInteger(8)), 'f', -1, 64)
	case typeTimestamp, typeDate, typeTime, typeDateTime:
		fields.takeString()
		return ""
	default:
		return string(fields.takeString())
	}
	number, unusedBitCount := fields.takeInteger(size), 64-8*size
	if t.isUnsigned {
		return strconv.FormatUint(number, 10)
	}
	return strconv.FormatInt(int64(number<<unusedBitCount)>>unusedBitCount, 10)
}

func (t valueType) newResult(text string) sql.Datum {
	switch {
	case t.isNumber():
		return sql.NewDecimal(text)
	case t.isReformatted():
		return sql.Datum{Text: text}
	default:
		return sql.Datum{Text: text, Class: sql.ClassText}
	}
}

func (t valueType) takeParameter(fields *reader) sql.Datum {
	switch text := t.takeBinaryValue(fields); {
	case t.code == typeNull:
		return sql.Datum{Class: sql.ClassNull}
	case t.isNumber():
		return sql.Datum{Text: text, Class: sql.ClassNumber}
	case t.isReformatted():
		return sql.Datum{Text: text}
	default: // the server converts a string to the type of the column
		return sql.Datum{Text: text, Class: sql.ClassUntyped}
	}
}

func isBitSet(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// decodeRow returns nil if the payload does not fit the columns.
func (m *metadata) decodeRow(payload []byte, isBinary bool) []sql.Datum {
	const reservedBitCount = 2
	fields, values := reader{content: payload}, make([]sql.Datum, len(m.types))
	var nullBitmap []byte
	if isBinary {
		fields.takeBytes(1)
		nullBitmap = fields.takeBytes(uint64(len(m.types)+reservedBitCount+7) / 8)
	}
	for index, columnType := range m.types {
		switch {
		case isBitSet(nullBitmap, index+reservedBitCount):
			values[index].Class = sql.ClassNull
		case isBinary:
			values[index] = columnType.newResult(columnType.takeBinaryValue(&fields))
		case len(fields.content) > 0 && fields.content[0] == markerNull:
			values[index].Class, fields.content = sql.ClassNull, fields.content[1:]
		default:
			values[index] = columnType.newResult(string(fields.takeString()))
		}
	}
	if fields.isTruncated || len(fields.content) > 0 {
		return nil
	}
	return values
}
