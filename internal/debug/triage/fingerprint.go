package triage

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/base/cmdline"
	"reprise/internal/debug/message"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
)

const (
	groupIDLength = 10
	placeholder   = "_"
)

var getPatterns = sync.OnceValue(
	func() (patterns struct {
		token, variable, code, list, missingKey, ansible *regexp.Regexp
		status, statusPrefix, otherSuffix                *regexp.Regexp
	}) {
		patterns.token = regexp.MustCompile(`[\pL\pN_/][\pL\pN_./@+-]*`)
		// A name with a dot and a capital is that of an exception, and one without is a host or a file.
		patterns.variable = regexp.MustCompile(
			`^[^A-Z]+\.[^A-Z]+$|\d|/tmp|^(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|Mon|Tue|Wed|Thu|Fri|Sat|Sun)$`,
		)
		patterns.code = regexp.MustCompile(
			`(?i)\b(?:errno|error|status|code|http|curl)[ :=(]+(\d{1,4})\b(?:[^.\d-]|\.?$)|\b(\d{3}) (?:client|server) error`,
		)
		patterns.status = regexp.MustCompile(`\b[345]\d\d\b`)
		patterns.statusPrefix = regexp.MustCompile(`(?i)(?:status|code|http(?:/[\d.]+)?|respon(?:se|ded)|` +
			`repl(?:y|ied)|answered|returned|received|got|unexpected|failed with)(?: was| is| of| with)?\W{1,4}$`)
		patterns.otherSuffix = regexp.MustCompile(`^(?:[./:-]\w|, ?\d| ?(?:%|[mµn]?s\b|[kKMG]i?B\b)| [a-z]{3,}s\b)`)
		patterns.list = regexp.MustCompile(`['"]?\b_\b['"]?(?:[,: ]+['"]?_\b['"]?)*`)
		patterns.missingKey = regexp.MustCompile(`^(KeyError): .*`)
		patterns.ansible = regexp.MustCompile(`^(?:fatal|failed): \[([^\]]+)\](?: \(item=([^)]*)\))?`)
		return patterns
	},
)

// computeGroupID returns a hash of what stays the same when one bug recurs on other hosts, devices and days.
// When in doubt it separates two failures, since a new error would be hidden in an old group.
func computeGroupID(script *event.Script, status string, messages []message.Message) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %q", getScriptPattern(script.Name), status)
	for _, found := range messages {
		text, location := found.Text, found.Location
		// It identifies the line also after an edit has moved it, and the lookup whatever the key is.
		if location.Source != "" {
			location.Line, text = 0, getPatterns().missingKey.ReplaceAllString(text, "$1")
		}
		fmt.Fprintf(
			digest,
			" %q %q %d %q %q",
			normalizeMessage(text, script),
			path.Base(location.File),
			location.Line,
			location.Function,
			location.Source,
		)
	}
	return hex.EncodeToString(digest.Sum(nil))[:groupIDLength]
}

func isGroupID(text string) bool {
	return len(text) == groupIDLength && strings.Trim(text, "0123456789abcdef") == ""
}

func getScriptPattern(name string) string { return recording.ScriptKey{Name: name}.GetPattern().Name }

// normalizeMessage replaces numbers, addresses, times, the script's host and its arguments. It keeps error codes.
func normalizeMessage(text string, script *event.Script) string {
	patterns, parameters := getPatterns(), listParameters(script)
	// The hosts and items of Ansible are not among the arguments.
	if match := patterns.ansible.FindStringSubmatch(text); match != nil {
		parameters = append(parameters, patterns.token.FindAllString(match[1]+" "+match[2], -1)...)
	}
	normalized := patterns.token.ReplaceAllStringFunc(text, func(token string) string {
		token = strings.TrimRight(token, ".")
		isException := strings.Contains(token, ".") && strings.HasPrefix(text, token+": ") && token != strings.ToLower(token)
		if !isException && (patterns.variable.MatchString(token) || slices.Contains(parameters, token)) {
			return placeholder
		}
		return token
	})
	normalized = patterns.list.ReplaceAllString(strings.Join(strings.Fields(normalized), " "), placeholder)
	// Only now, or the length of a replaced word would decide the end.
	normalized = display.Truncate(normalized, maxMessageLength)
	var codes []string
	for _, match := range patterns.code.FindAllStringSubmatch(text, -1) {
		codes = append(codes, match[1]+match[2])
	}
	statuses := listOtherStatuses(text, slices.Concat(codes, parameters))
	return strings.Join(slices.Concat([]string{normalized}, codes, statuses), " ")
}

// listOtherStatuses returns the numbers in text, other than excluded, that are the HTTP status of a redirection or
// an error, as the word before or the phrase after them shows. Any other number would split one error into many groups.
func listOtherStatuses(text string, excluded []string) (statuses []string) {
	for _, match := range getPatterns().status.FindAllStringSubmatchIndex(text, -1) {
		number, before, after := text[match[0]:match[1]], text[:match[0]], text[match[1]:]
		status, _ := strconv.Atoi(number) // the pattern admits only digits
		phrase := http.StatusText(status)
		isNamed := strings.HasPrefix(strings.TrimLeft(after, " :("), phrase) || strings.HasPrefix(after, " status") ||
			getPatterns().statusPrefix.MatchString(before[max(len(before)-24, 0):]) &&
				!getPatterns().otherSuffix.MatchString(after)
		if phrase != "" && isNamed && !slices.Contains(excluded, number) {
			statuses = append(statuses, number)
		}
	}
	return statuses
}

// listParameters returns the host and the words of the script's own arguments. Those of a wrapper, such as "timeout",
// are words of messages.
func listParameters(script *event.Script) []string {
	if len(script.Argv) == 0 { // its registration was lost
		return nil
	}
	parameters, found := []string{script.Host}, cmdline.FindScript(script.Argv)
	_, arguments, _ := strings.Cut(strings.Join(script.Argv, "\x00"), found.File)
	for argument := range strings.SplitSeq(arguments, "\x00") {
		if !found.HasOtherCommands && !strings.ContainsAny(argument, "\n'\"") { // otherwise it is code
			parameters = append(parameters, getPatterns().token.FindAllString(argument, -1)...)
		}
	}
	return parameters
}
