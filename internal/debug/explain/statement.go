package explain

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// statement is a sentence that has not been rendered. Its arguments are masked and escaped.
// Findings are combined by joining their statements, so no rendered text is ever edited.
type statement struct {
	format    string
	arguments []any
}

// newStatement takes the arguments of fmt.Sprintf.
func newStatement(format string, arguments ...any) statement {
	if false {
		_ = fmt.Sprintf(format, arguments...) // makes go vet check the callers
	}
	return statement{format, arguments}
}

// String renders the sentence. A quoted text at its end may bring its own period.
func (s statement) String() string {
	text := fmt.Sprintf(strings.TrimSuffix(s.format, "."), s.arguments...)
	if strings.HasSuffix(text, ".") {
		return text
	}
	return text + "."
}

// addStatement appends a sentence to the description.
func (f *finding) addStatement(format string, arguments ...any) {
	f.statements = append(slices.Clip(f.statements), newStatement(format, arguments...))
}

// prependStatement begins the description with a sentence.
func (f *finding) prependStatement(format string, arguments ...any) {
	f.statements = append([]statement{newStatement(format, arguments...)}, f.statements...)
}

// setStatement replaces the description by one sentence.
func (f *finding) setStatement(format string, arguments ...any) {
	f.statements = []statement{newStatement(format, arguments...)}
}

// hasSameStatements reports whether two findings are one anomaly, which may have been seen at different reads.
func (f *finding) hasSameStatements(other *finding) bool {
	return reflect.DeepEqual(f.statements, other.statements)
}
