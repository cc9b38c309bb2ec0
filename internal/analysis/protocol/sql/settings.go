package sql

import (
	"cmp"
	"maps"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// settings is the state of a session that a rollback restores in PostgreSQL. Copies share no mutable state.
type settings struct {
	// schema is the first of the search path, and localSchema overrides it until the end of the transaction.
	schema, localSchema string
	defaultIsolation    protocol.Isolation
	// temporaryTables maps each to whether the commit drops it.
	temporaryTables map[string]bool
}

// SetInitialSetting applies a setting that the connection starts with, and to which RESET returns.
func (s *Session) SetInitialSetting(name, value string) {
	s.applySetting(name, value, false)
	s.resetSettings, s.initialSettings = s.settings, nil
}

func (s *Session) saveSettings() {
	if s.initialSettings == nil {
		s.initialSettings = new(s.settings)
	}
}

func (s *Session) applySettings(e *Execution) {
	for _, setting := range e.Settings {
		if setting.Value.Kind != syntax.OperandDefault {
			s.applySetting(setting.Name, e.evaluateOperand(setting.Value).Text, setting.IsLocal)
			continue
		}
		s.saveSettings()
		if setting.Name == syntax.SettingSearchPath && setting.IsLocal {
			s.localSchema = cmp.Or(s.resetSettings.schema, "public")
		} else if setting.Name == syntax.SettingSearchPath || setting.Name == syntax.SettingAll {
			s.schema, s.localSchema = s.resetSettings.schema, ""
		}
		if setting.Name == syntax.SettingDefaultIsolation || setting.Name == syntax.SettingAll {
			s.defaultIsolation = s.resetSettings.defaultIsolation
		}
	}
}

func (s *Session) applySetting(name, value string, isLocal bool) {
	switch name {
	case syntax.SettingSearchPath:
		first, _, _ := strings.Cut(value, ",")
		if s.saveSettings(); !isLocal {
			s.schema = strings.Trim(first, `" `)
		}
		s.localSchema = strings.Trim(first, `" `)
	case syntax.SettingIsolation:
		s.isolation = parseIsolation(value)
	case syntax.SettingDefaultIsolation:
		if s.saveSettings(); s.isOpen { // the open transaction keeps its level
			s.isolation = s.getEffectiveIsolation()
		}
		if !isLocal {
			s.defaultIsolation = parseIsolation(value)
		}
	}
}

// learnSetting uses the result of a statement that shows the isolation level, as ORMs send when they connect.
func (s *Session) learnSetting(e *Execution) {
	if len(e.Rows) != 1 || len(e.Rows[0]) != 1 || e.ShownSetting != syntax.SettingIsolation && e.ShownSetting != syntax.SettingDefaultIsolation || s.isolation != protocol.IsolationUnknown {
		return
	}
	if s.defaultIsolation == protocol.IsolationUnknown {
		s.defaultIsolation = parseIsolation(e.Rows[0][0].Text)
		s.resetSettings.defaultIsolation = s.defaultIsolation
	}
}

func parseIsolation(text string) protocol.Isolation {
	text = strings.ToLower(strings.ReplaceAll(text, "-", " "))
	for level := protocol.IsolationReadUncommitted; level <= protocol.IsolationSerializable; level++ {
		if strings.HasPrefix(text, level.String()) {
			return level
		}
	}
	return protocol.IsolationUnknown
}

// changeTemporaryTables passes change a copy of the map.
func (s *Session) changeTemporaryTables(change func(tables map[string]bool)) {
	const maxTemporaryTableCount = 1 << 8 // further ones count as shared
	s.saveSettings()
	tables := map[string]bool{}
	maps.Copy(tables, s.temporaryTables)
	if change(tables); len(tables) <= maxTemporaryTableCount {
		s.temporaryTables = tables
	}
}

func (s *Session) isTemporary(table *syntax.Table) bool {
	_, isListed := s.temporaryTables[table.Name]
	return table.Schema == "pg_temp" || isListed && (table.Schema == "" || s.Dialect.IsMySQL && table.Schema == s.Database)
}

func (s *Session) endLocalSettings() {
	if s.localSchema = ""; s.initialSettings != nil && len(s.temporaryTables) > 0 {
		s.changeTemporaryTables(func(tables map[string]bool) {
			maps.DeleteFunc(tables, func(_ string, isDroppedOnCommit bool) bool { return isDroppedOnCommit })
		})
	}
}

// getSchemaPrefix returns "schema." for a PostgreSQL table, and "" in the default schema.
func (s *Session) getSchemaPrefix(table *syntax.Table) string {
	switch schema := cmp.Or(table.Schema, s.localSchema, s.schema); {
	case s.Dialect.IsMySQL, schema == "", schema == "public", schema == "$user":
		return ""
	default:
		return schema + "."
	}
}
