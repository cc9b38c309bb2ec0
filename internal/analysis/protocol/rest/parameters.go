package rest

import (
	"maps"
	"net/url"
	"slices"
	"strings"
)

var (
	dryRunParameters = []string{"dryrun", "validateonly", "checkmode", "whatif"}
	// optionParameters differ between the requests for one object.
	optionParameters = []string{"", "fields", "select", "expand", "include", "exclude", "format", "updatemask", "force",
		"version", "revision", "rev", "token", "accesstoken", "apikey", "user", "comment", "requestid", "timeout"}
)

// hasParameterName ignores case and separators.
func hasParameterName(names []string, name string) bool {
	return slices.Contains(names, strings.ToLower(strings.ReplaceAll(strings.ReplaceAll(name, "_", ""), "-", "")))
}

// isDryRun reports whether a URL asks the server to check a change without applying it.
func isDryRun(target *url.URL) bool {
	if target.RawQuery == "" {
		return false
	}
	for name, values := range target.Query() {
		isOn := slices.Contains([]string{"true", "1", "yes", "on", "all"}, strings.ToLower(values[0]))
		if hasParameterName(dryRunParameters, name) && isOn {
			return true
		}
	}
	return false
}

// getSelector returns the query without the known options.
func getSelector(target *url.URL) string {
	if target.RawQuery == "" {
		return ""
	}
	parameters := target.Query()
	maps.DeleteFunc(parameters, func(name string, _ []string) bool { return hasParameterName(optionParameters, name) })
	return parameters.Encode()
}
