package pki

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"reprise/internal/base/glob"
)

// Each limit is another organizational unit of a certificate. Releases up to 0.4.0 find no role in such a certificate,
// so they serve it nothing.
const (
	hostLimitPrefix  = "host="
	labelLimitPrefix = "label="
)

// Scope is the limits of a reader's certificate, separated by spaces. The empty scope has no limit.
type Scope string

// NewScope returns the scope of the scripts that run on one of hostPatterns and have all of labels, each KEY or
// KEY=VALUE.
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
	isSeparator := func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) }
	for _, value := range slices.Concat(hostPatterns, labels) {
		if value == "" || !utf8.ValidString(value) || strings.ContainsFunc(value, isSeparator) {
			return "", fmt.Errorf("the limit %q of a certificate must be printable text without spaces", value)
		}
	}
	slices.Sort(limits)
	return Scope(strings.Join(slices.Compact(limits), " ")), nil
}

func (s Scope) listLimits() []string { return strings.Fields(string(s)) }

// ListLabels returns the labels that a script needs, each KEY or KEY=VALUE.
func (s Scope) ListLabels() []string { return s.listValues(labelLimitPrefix) }

// ListHostPatterns returns the patterns of which the host of a script must match one, if there are any.
func (s Scope) ListHostPatterns() []string { return s.listValues(hostLimitPrefix) }

func (s Scope) listValues(prefix string) (values []string) {
	for _, limit := range s.listLimits() {
		if value, hasPrefix := strings.CutPrefix(limit, prefix); hasPrefix {
			values = append(values, value)
		}
	}
	return values
}

// Includes reports whether a script on host that has labels, each KEY=VALUE, is within the scope.
func (s Scope) Includes(host string, labels []string) bool {
	hasHostLimit, matchesHost := false, false
	for _, limit := range s.listLimits() {
		if pattern, isHostLimit := strings.CutPrefix(limit, hostLimitPrefix); isHostLimit {
			hasHostLimit = true
			matchesHost = matchesHost || host != "" && glob.MatchText(strings.ToLower(pattern), strings.ToLower(host))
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
