package sql

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
)

// Class says how the text of a Datum relates to the value that the server holds.
type Class uint8

// The classes.
const (
	// ClassUnknown has a text only for display. It includes the types that the server prints
	// differently from how clients write them, such as timestamps and jsonb.
	ClassUnknown Class = iota
	ClassNull
	ClassUntyped // a string that the server converts to the type of the column
	ClassNumber  // a number that the server may round
	ClassBoolean // "t" or "f"
	ClassText    // exactly the value: a result, or a parameter that is declared as text
)

// Datum is a literal, a parameter or a value of a result.
type Datum struct {
	Text  string
	Class Class
}

// nullText is the value of NULL. No text value of PostgreSQL contains a zero byte.
const nullText = "\x00null"

// NewBoolean returns a Datum of ClassBoolean.
func NewBoolean(isTrue bool) Datum {
	if isTrue {
		return Datum{"t", ClassBoolean}
	}
	return Datum{"f", ClassBoolean}
}

// NewDecimal returns a number of a result without its padding, so that 001.50 and 1.5 are equal.
func NewDecimal(text string) Datum {
	if strings.Contains(text, ".") && !strings.ContainsAny(text, "eE") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	for len(text) > 1 && text[0] == '0' && text[1] != '.' {
		text = text[1:]
	}
	return Datum{text, ClassText}
}

func (d Datum) String() string {
	switch {
	case d.Class == ClassNull:
		return "NULL"
	case d.Class == ClassUnknown && d.Text == "":
		return "unknown"
	default:
		return strconv.Quote(d.Text)
	}
}

// parseInteger accepts only the spelling that the servers print.
func parseInteger(text string) (int64, bool) {
	digits := strings.TrimPrefix(text, "-")
	if digits == "" || digits[0] < '0' || digits[0] > '9' || digits[0] == '0' && text != "0" {
		return 0, false
	}
	number, err := strconv.ParseInt(text, 10, 64)
	return number, err == nil
}

// getValueText returns what a read would show of a column that was given the datum, if that does not depend on the column's type.
// A Boolean is 1 or 0, because clients also write it so.
func (d Datum) getValueText(isMySQL bool) (text string, isKnown bool) {
	switch d.Class {
	case ClassUnknown:
		return "", false
	case ClassNull:
		return nullText, true
	case ClassBoolean:
		if d.Text == "t" {
			return "1", true
		}
		return "0", true
	case ClassNumber:
		_, isInteger := parseInteger(d.Text)
		return d.Text, isInteger
	case ClassUntyped:
		if _, isInteger := parseInteger(d.Text); !isInteger && mayBeConverted(d.Text, isMySQL) {
			return "", false
		}
	case ClassText:
	}
	const uuidSize, macAddressSize = 36, 17
	if size := len(d.Text); (size == uuidSize || size == macAddressSize) && strings.Trim(d.Text, "0123456789abcdefABCDEF:-") == "" {
		return strings.ToLower(d.Text), true
	}
	return d.Text, true
}

// mayBeConverted reports whether a string is also a number or a Boolean, or may lose its padding.
func mayBeConverted(text string, isMySQL bool) bool {
	if text == "" {
		return false
	}
	if text[len(text)-1] == ' ' {
		return true
	}
	if strings.Trim(text, "0123456789+-.eE ") == "" {
		_, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		return err == nil
	}
	return !isMySQL && slices.ContainsFunc([]string{"t", "f", "true", "false", "y", "n", "yes", "no", "on", "off"}, func(word string) bool { return strings.EqualFold(word, text) })
}

func (d Datum) getValue(isMySQL bool) protocol.Value {
	if text, isKnown := d.getValueText(isMySQL); isKnown {
		return protocol.NewValue([]byte(text))
	}
	return protocol.Value{}
}

// getSelector returns the datum for a key or a constraint, in which different bytes must be different values to the server.
func (d Datum) getSelector(isMySQL bool) (selector []byte, isKnown bool) {
	text, isKnown := d.getValueText(isMySQL)
	if !isKnown || d.Class == ClassUntyped && mayHaveOtherSpellings(text) {
		return nil, false
	}
	if isMySQL { // the default collations ignore case, accents and trailing spaces
		if strings.ContainsFunc(text, func(character rune) bool { return character > '~' }) {
			return nil, false
		}
		text = strings.ToLower(strings.TrimRight(text, " "))
	}
	return []byte(text), true
}

// mayHaveOtherSpellings reports whether a string may be a date, a time, JSON, an array or a range.
func mayHaveOtherSpellings(text string) bool {
	const maxYearSize = 4
	rest := strings.TrimLeft(text, "0123456789")
	switch digitCount := len(text) - len(rest); {
	case rest == "":
		return false
	case digitCount == 0:
		return strings.IndexByte("{[(", text[0]) >= 0
	case digitCount > maxYearSize || strings.IndexByte("-/:. ", rest[0]) < 0:
		return false
	}
	if prefix, err := netip.ParsePrefix(text); err == nil {
		return prefix.IsSingleIP()
	}
	_, err := netip.ParseAddr(text)
	return err != nil && strings.Count(text, ":") != 5 // not a MAC address either
}

// listElements returns the elements of a PostgreSQL array such as {1,2}, or nil if it is not that simple.
func (d Datum) listElements() (elements []Datum) {
	list, hasPrefix := strings.CutPrefix(d.Text, "{")
	list, hasSuffix := strings.CutSuffix(list, "}")
	if !hasPrefix || !hasSuffix || strings.ContainsAny(list, "{\\ ") {
		return nil
	}
	for element := range strings.SplitSeq(list, ",") {
		if quoteCount := strings.Count(element, `"`); quoteCount%2 != 0 || element == "" || strings.EqualFold(element, "null") {
			return nil
		}
		elements = append(elements, Datum{strings.Trim(element, `"`), ClassUntyped})
	}
	return elements
}
