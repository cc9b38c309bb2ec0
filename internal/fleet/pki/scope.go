package pki

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"reprise/internal/base/glob"
)

// Each limit is another organizational unit of a certificate. Release 0.2.0 finds no role in such a certificate, so it serves it nothing.
const (
	hostLimitPrefix  = "host="
	labelLimitPrefix = "label="
)

// Scope is the limits of a reader's certificate, separated by spaces. The empty scope has no limit.
type Scope string

// NewScope returns the scope of the scripts that run on one of hostPatterns and have all of labels, each KEY or KEY=VALUE.
func NewScope(hostPatterns, labels []string) (Scope, error) {
	var limits []string
	for _, pattern := range hostPatterns {
		if _, err := glob.MatchPath(pattern, ""); err != nil {
			return "", fmt.Errorf("host pattern %q: %w", pattern, err)
		}
		limits = append(limits, hostLimitPrefix+pattern)
	}
	for _, label := range labels {
		limits = append(limits, labelLimitPrefix+label)
	}
	for _, value := range slices.Concat(hostPatterns, labels) {
		if value == "" || strings.ContainsFunc(value, unicode.IsSpace) {
			return "", fmt.Errorf("the limit %q of a certificate is empty or has a space", value)
		}
	}
	return Scope(strings.Join(limits, " ")), nil
}

func (s Scope) listLimits() []string { return strings.Fields(string(s)) }

// Includes reports whether a script on host that has labels, each KEY=VALUE, is within the scope.
func (s Scope) Includes(host string, labels []string) bool {
	hasHostLimit, matchesHost := false, false
	for _, limit := range s.listLimits() {
		if pattern, isHostLimit := strings.CutPrefix(limit, hostLimitPrefix); isHostLimit {
			hasHostLimit, matchesHost = true, matchesHost || host != "" && glob.MatchText(strings.ToLower(pattern), strings.ToLower(host))
			continue
		}
		// A limit of a later release matches no label.
		hasLabel := slices.ContainsFunc(labels, func(label string) bool {
			key, _, _ := strings.Cut(label, "=")
			return limit == labelLimitPrefix+label || limit == labelLimitPrefix+key
		})
		if !hasLabel {
			return false
		}
	}
	return matchesHost || !hasHostLimit
}

// parseUnits returns no role unless the organizational units are one role and, for a reader, limits.
func parseUnits(units []string) (Role, Scope) {
	isRole := func(unit string) bool { return !strings.Contains(unit, "=") }
	limits := slices.DeleteFunc(slices.Sorted(slices.Values(units)), isRole)
	if len(units) != len(limits)+1 || len(limits) > 0 && !slices.Contains(units, string(RoleReader)) {
		return "", ""
	}
	return Role(units[slices.IndexFunc(units, isRole)]), Scope(strings.Join(limits, " "))
}
