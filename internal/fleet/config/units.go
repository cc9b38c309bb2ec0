package config

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Duration is written with a unit: "200ms", "1h30m" or "7d".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	compact := strings.ToLower(strings.ReplaceAll(string(text), " ", ""))
	value, err := time.ParseDuration(compact)
	if days, rest, hasDayUnit := strings.Cut(compact, "d"); hasDayUnit {
		var nanoseconds int64
		if value, err = time.ParseDuration(cmp.Or(rest, "0")); err == nil {
			nanoseconds, err = scaleNumber(days, float64(24*time.Hour))
		}
		value += time.Duration(nanoseconds) // an overflow is negative
	}
	if err != nil || value < 0 {
		return fmt.Errorf(`invalid duration %q: expected a number and a unit, such as "200ms", "72h" or "7d"`, text)
	}
	if strings.TrimFunc(string(text), func(character rune) bool { return !unicode.IsLetter(character) }) == "M" {
		return fmt.Errorf(`invalid duration %q: the unit "M" is ambiguous; write minutes as "m", and months in days, such as "90d"`, text)
	}
	d.Duration = value
	return nil
}

// Size is a number of bytes, written as an integer or with a unit: "512MiB" or "2 GB".
type Size int64

// Binary units of Size.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var sizeUnits = map[string]Size{
	"": 1, "b": 1,
	"kib": KiB, "mib": MiB, "gib": GiB, "tib": TiB,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	number := strings.TrimRightFunc(trimmed, unicode.IsLetter)
	unit, isKnownUnit := sizeUnits[strings.ToLower(trimmed[len(number):])]
	value, err := scaleNumber(strings.TrimSpace(number), float64(unit))
	if !isKnownUnit || err != nil {
		return fmt.Errorf(`invalid size %q: expected a number of bytes or a unit, such as "512MiB" or "2GB"`, text)
	}
	*s = Size(value)
	return nil
}

func scaleNumber(number string, factor float64) (int64, error) {
	value, err := strconv.ParseFloat(number, 64)
	if product := value * factor; err == nil && product >= 0 && product < math.MaxInt64 {
		return int64(product), nil
	}
	return 0, strconv.ErrRange
}
