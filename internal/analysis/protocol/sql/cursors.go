package sql

import "strings"

// splitCursorCommand returns the words of text in lower case if the first is keyword, and otherwise nil.
func splitCursorCommand(text, keyword string) []string {
	if text = strings.TrimSpace(text); len(text) < len(keyword) || !strings.EqualFold(text[:len(keyword)], keyword) {
		return nil
	}
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return strings.ContainsRune(" \t\r\n\";", character) })
}

// ResolveCursor lets OnColumnValue receive the rows of a FETCH under the names in the query of its cursor.
func (s *Session) ResolveCursor(e *Execution) {
	if s.OnColumnValue == nil || e.declaration != nil {
		return
	}
	if words := splitCursorCommand(e.Text, "declare"); len(words) > 1 {
		if s.cursors == nil || len(s.cursors) >= MaxPreparedCount {
			s.cursors = map[string]*Execution{}
		}
		s.cursors[words[1]] = &Execution{Instance: e.Instance, Parameters: e.Parameters}
	} else if words = splitCursorCommand(e.Text, "close"); len(words) > 1 {
		delete(s.cursors, words[1])
	} else if words = splitCursorCommand(e.Text, "fetch"); len(words) > 1 {
		e.declaration = s.cursors[words[len(words)-1]]
	}
}
