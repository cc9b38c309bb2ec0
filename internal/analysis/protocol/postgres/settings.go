package postgres

import (
	"cmp"
	"strings"
)

// The run-time parameters that change what a statement means.
const (
	settingSearchPath       = "search_path"
	settingIsolation        = "transaction_isolation"
	settingDefaultIsolation = "default_transaction_isolation"
	settingStandby          = "in_hot_standby"
)

type settings struct {
	schema                string // the first of the search path
	defaultIsolationLevel string
	isStandby             bool
}

// applyStartupParameters also reads the "-c name=value" and "--name=value" of the parameter "options".
func (s *session) applyStartupParameters(parameters map[string]string) {
	for option := range strings.FieldsSeq(parameters["options"]) {
		name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "--"), "-c"), "=")
		s.applySetting(name, value)
	}
	s.applySetting(settingSearchPath, parameters[settingSearchPath])
	s.applySetting(settingDefaultIsolation, parameters[settingDefaultIsolation])
}

func (s *session) applySetting(name, value string) {
	if value == "" {
		return
	}
	switch name {
	case settingSearchPath:
		first, _, _ := strings.Cut(value, ",")
		s.schema = strings.Trim(first, `" `)
	case settingIsolation:
		s.isolationLevel = value
	case settingDefaultIsolation:
		s.defaultIsolationLevel = value
	case settingStandby:
		s.isStandby = value == "on"
	}
}

// getSchemaPrefix returns "schema." for a table that is named with schema or without any, and "" for the default schema.
func (s *session) getSchemaPrefix(schema string) string {
	switch schema = cmp.Or(schema, s.schema); schema {
	case "", "public", "$user", "default":
		return ""
	default:
		return schema + "."
	}
}

// mayReadStale reports whether a read may come from a standby or from the snapshot of an earlier statement.
func (s *session) mayReadStale() bool {
	level := strings.ToLower(cmp.Or(s.isolationLevel, s.defaultIsolationLevel))
	return s.isStandby || s.isExplicit && (strings.HasPrefix(level, "repeatable") || level == "serializable")
}
