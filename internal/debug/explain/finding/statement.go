package finding

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Statement is a sentence that has not been rendered. Its arguments are masked and escaped.
// Findings are combined by joining their statements, so no rendered text is ever edited.
type Statement struct {
	format    string
	arguments []any
}

// NewStatement takes the arguments of fmt.Sprintf.
func NewStatement(format string, arguments ...any) Statement {
	if false {
		_ = fmt.Sprintf(format, arguments...) // makes go vet check the callers
	}
	return Statement{format, arguments}
}

// String renders the sentence. A quoted text at its end may bring its own period.
func (s Statement) String() string {
	text := fmt.Sprintf(strings.TrimSuffix(s.format, "."), s.arguments...)
	if strings.HasSuffix(text, ".") {
		return text
	}
	return text + "."
}

// AddStatement appends a sentence to the description.
func (f *Finding) AddStatement(format string, arguments ...any) {
	f.Statements = append(slices.Clip(f.Statements), NewStatement(format, arguments...))
}

// PrependStatement begins the description with a sentence.
func (f *Finding) PrependStatement(format string, arguments ...any) {
	f.Statements = append([]Statement{NewStatement(format, arguments...)}, f.Statements...)
}

// SetStatement replaces the description by one sentence.
func (f *Finding) SetStatement(format string, arguments ...any) {
	f.Statements = []Statement{NewStatement(format, arguments...)}
}

// HasSameStatements reports whether two findings are one anomaly, which may have been seen at different reads.
func (f *Finding) HasSameStatements(other *Finding) bool {
	return reflect.DeepEqual(f.Statements, other.Statements)
}
