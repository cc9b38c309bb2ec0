package finding

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"reprise/internal/debug/explain/graph"
)

// Statement is a sentence that has not been rendered. Its arguments are masked and escaped.
// Findings are combined by joining their statements, so no rendered text is ever edited.
type Statement struct {
	format    string
	arguments []any
	// unwrittenRead is the read of which the sentence says that no write was found, or nil.
	unwrittenRead *graph.Operation
}

// NewStatement takes the arguments of fmt.Sprintf.
func NewStatement(format string, arguments ...any) Statement {
	if false {
		_ = fmt.Sprintf(format, arguments...) // makes go vet check the callers
	}
	return Statement{format: format, arguments: arguments}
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

// AddDenial appends the sentence text, which says that no write was found of the state that read saw.
func (f *Finding) AddDenial(read *graph.Operation, text string) {
	f.AddStatement("%s", text)
	f.Statements[len(f.Statements)-1].unwrittenRead = read
}

// GetUnwrittenRead returns the read of AddDenial, or nil for another sentence.
func (s Statement) GetUnwrittenRead() *graph.Operation { return s.unwrittenRead }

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
	return slices.EqualFunc(f.Statements, other.Statements, func(first, second Statement) bool {
		return first.format == second.format && reflect.DeepEqual(first.arguments, second.arguments)
	})
}
