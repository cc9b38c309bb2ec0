package sql

import "reprise/internal/analysis/protocol/sql/syntax"

// ResolveCursor lets OnColumnValue receive the rows of a FETCH under the names in the query of its cursor.
func (s *Session) ResolveCursor(e *Execution) {
	if s.OnColumnValue == nil || e.declaration != nil {
		return
	}
	switch keyword, name := syntax.ParseCursorCommand(e.Text, e.Dialect); keyword {
	case "DECLARE":
		if s.cursors == nil || len(s.cursors) >= MaxPreparedCount {
			s.cursors = map[string]*Execution{}
		}
		s.cursors[name] = &Execution{Instance: e.Instance, Parameters: e.Parameters}
	case "CLOSE":
		delete(s.cursors, name)
	case "FETCH":
		e.declaration = s.cursors[name]
	}
}
