package postgres

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol/sql"
)

// The OIDs of the types whose values are decoded.
const (
	typeBoolean      = 16
	typeName         = 19
	typeInt8         = 20
	typeInt2         = 21
	typeInt4         = 23
	typeText         = 25
	typeJSON         = 114
	typeFloat4       = 700
	typeFloat8       = 701
	typeInt2Array    = 1005
	typeInt4Array    = 1007
	typeTextArray    = 1009
	typeVarcharArray = 1015
	typeInt8Array    = 1016
	typeCharacter    = 1042
	typeVarchar      = 1043
	typeNumeric      = 1700
	typeVoid         = 2278
	typeUUID         = 2950
	typeUUIDArray    = 2951
	typeJSONB        = 3802
	firstUserType    = 16384 // usually an enumeration
)

// formatBinary returns the text format of a value in the binary format.
func formatBinary(content []byte, typeOID uint32) (text string, isKnown bool) {
	switch size := len(content); {
	case typeOID == typeText, typeOID == typeVarchar, typeOID == typeCharacter, typeOID == typeName, typeOID == typeJSON:
		return string(content), true
	case typeOID == typeJSONB && size > 0 && content[0] == 1: // the version of the format precedes the text
		return string(content[1:]), true
	case typeOID == typeBoolean && size == 1:
		return sql.NewBoolean(content[0] != 0).Text, true
	case typeOID == typeInt2 && size == 2:
		return strconv.Itoa(int(int16(binary.BigEndian.Uint16(content)))), true
	case typeOID == typeInt4 && size == 4:
		return strconv.Itoa(int(int32(binary.BigEndian.Uint32(content)))), true
	case typeOID == typeInt8 && size == 8:
		return strconv.FormatInt(int64(binary.BigEndian.Uint64(content)), 10), true
	case typeOID == typeUUID && size == 16:
		return fmt.Sprintf("%x-%x-%x-%x-%x", content[:4], content[4:6], content[6:8], content[8:10], content[10:]), true
	}
	switch typeOID {
	case typeInt2Array, typeInt4Array, typeInt8Array, typeTextArray, typeVarcharArray, typeUUIDArray:
		return formatBinaryArray(content)
	default:
		return "", false
	}
}

// formatBinaryArray decodes an array of one dimension whose elements need no quotes.
func formatBinaryArray(content []byte) (text string, isKnown bool) {
	const arrayHeaderSize, typeOffset, lengthSize = 20, 8, 4
	if len(content) < arrayHeaderSize || binary.BigEndian.Uint32(content) != 1 {
		return "", false
	}
	var elements []string
	elementType := binary.BigEndian.Uint32(content[typeOffset:])
	for rest := content[arrayHeaderSize:]; len(rest) >= lengthSize; {
		end := lengthSize + int(binary.BigEndian.Uint32(rest))
		if end > len(rest) || elementType > typeText && elementType != typeVarchar && elementType != typeUUID {
			return "", false
		}
		element, isKnown := formatBinary(rest[lengthSize:end], elementType)
		if !isKnown || strings.ContainsAny(element, `,"`) {
			return "", false
		}
		elements, rest = append(elements, element), rest[end:]
	}
	return "{" + strings.Join(elements, ",") + "}", true
}

// decodeText returns a datum of ClassUntyped unless the value is NULL or cannot be decoded.
func decodeText(content []byte, isBinary bool, typeOID uint32) sql.Datum {
	if content == nil {
		return sql.Datum{Class: sql.ClassNull}
	}
	if !isBinary {
		return sql.Datum{Text: string(content), Class: sql.ClassUntyped}
	}
	if text, isKnown := formatBinary(content, typeOID); isKnown {
		return sql.Datum{Text: text, Class: sql.ClassUntyped}
	}
	return sql.Datum{}
}

func decodeParameter(content []byte, isBinary bool, typeOID uint32) sql.Datum {
	datum := decodeText(content, isBinary, typeOID)
	if datum.Class != sql.ClassUntyped {
		return datum
	}
	switch typeOID {
	case typeText, typeVarchar:
		if !strings.HasSuffix(datum.Text, " ") { // a column of type character would drop it
			datum.Class = sql.ClassText
		}
	case typeInt2, typeInt4, typeInt8, typeFloat4, typeFloat8, typeNumeric:
		datum.Class = sql.ClassNumber
	case typeBoolean:
		text := strings.ToLower(strings.TrimSpace(datum.Text))
		return sql.NewBoolean(text == "on" || strings.IndexAny(text, "ty1") == 0)
	}
	return datum
}

func decodeResult(content []byte, isBinary bool, typeOID uint32) sql.Datum {
	datum := decodeText(content, isBinary, typeOID)
	if datum.Class != sql.ClassUntyped {
		return datum
	}
	switch typeOID {
	case typeText, typeVarchar, typeName, typeJSON, typeUUID, typeVoid, typeInt2, typeInt4, typeInt8:
		datum.Class = sql.ClassText
	case typeCharacter:
		return sql.Datum{Text: strings.TrimRight(datum.Text, " "), Class: sql.ClassText}
	case typeFloat4, typeFloat8, typeNumeric:
		return sql.NewDecimal(datum.Text)
	case typeBoolean:
		return sql.NewBoolean(datum.Text == "t")
	default:
		if datum.Class = sql.ClassUnknown; typeOID >= firstUserType && strings.IndexAny(datum.Text, `({["`) != 0 {
			datum.Class = sql.ClassText
		}
	}
	return datum
}
