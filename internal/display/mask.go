package display

import (
	"bytes"
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Mask replaces a secret. Its length does not depend on the secret.
const Mask = "***"

// minSecretLength keeps short values, such as TOKEN_TTL=60, from masking unrelated text.
const minSecretLength = 4

// secretName matches the end of an identifier whose value is confidential.
const secretName = `(?:pass(?:word|wd|phrase)|pgpass|sshpass|[_-]pass|[_-]auth|secret|token|(?:api|access|private|secret|auth)[_-]?key|community|credentials?)`

// In each pattern, every capture group is a secret. They are compiled on first use
// because `reprise record` runs before every script and never needs them.
var getSecretPatterns = sync.OnceValue(func() []*regexp.Regexp {
	const bulk = `\$\d+\r\n`
	const value = `(?:"((?:[^"\\\r\n]|\\.)*)"|'([^'\r\n]*)'|([^\s"'&,;}\x00]+))`
	var patterns []*regexp.Regexp
	for _, pattern := range []string{
		// Redis: AUTH with and without a user, HELLO ... AUTH, and a secret key, field or setting.
		`\*2\r\n\$4\r\nAUTH\r\n` + bulk + `([^\r]*)`,
		`\$4\r\nAUTH2?\r\n` + bulk + `[^\r]*\r\n` + bulk + `([^\r]*)`,
		`(?:` + secretName + `|requirepass|masterauth)\r\n` + bulk + `([^\r]*)`,
		// Line protocols, and decoded commands.
		`(?m)^(?:AUTH|PASS|LOGIN)[ \t]+([^\r\n]+)`,
		`(?m)^(?:HELLO \d AUTH \S+|CONFIG SET (?:requirepass|masterauth)|H?SET (?:\S+ )?\S*` + secretName + `) ([^\r\n]+)`,
		// HTTP headers.
		`(?:authorization|cookie)["']?[ \t]*:[ \t]*["']?([^\r\n"']+)`,
		`\bbearer[ \t]+([\w.~+/=-]{8,})`,
		// URL credentials.
		`://[^\s/:@]*:([^\s/]+)@`,
		// Assignments in JSON, YAML, query strings, headers and environments, and options.
		secretName + `\\?["']?[ \t]*(?:=>|[:=])[ \t]*(?:\\"([^\r\n]*?)\\"|` + value + `)`,
		`--[\w-]*` + secretName + `[ \t]+` + value,
		// SQL, device configuration and XML.
		`\b(?:password|identified by)[ \t]+'([^']*)'`,
		`\b(?:(?:username \S+(?: privilege \d+)?|enable|neighbor \S+) (?:password|secret)|snmp-server community|key-string)(?: \d)? (\S+)`,
		`<[\w:-]*` + secretName + `>([^<]+)`,
		`PRIVATE KEY-----\s*((?s:.*?))\s*(?:-----END|\z)`,
		// The PostgreSQL PasswordMessage and the community of an SNMP v1 or v2c message.
		`\Ap\x00\x00(?s:..?)([ -~]+)\x00\z`,
		`\A0(?s:.{1,3})\x02\x01[\x00\x01]\x04(?s:.)([ -~]+)`,
	} {
		patterns = append(patterns, regexp.MustCompile(`(?i)`+pattern))
	}
	return patterns
})

var getSecretNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)` + secretName + `\z`)
})

// secretHints has a substring of every match of getSecretPatterns, in lower case. Most
// payloads contain none and skip the regular expressions.
var secretHints = []string{"pass", "auth", "secret", "token", "key", "community", "credential",
	"login", "cookie", "bearer", "://", "identified", "p\x00\x00", "\x02\x01"}

var statusWords = []string{"failed", "failure", "error", "denied", "refused", "rejected", "invalid", "incorrect", "expired",
	"required", "missing", "succeeded", "successful", "ok", "none", "null"}

// passwordOptions lists, for each program, the short options that take a password.
var passwordOptions = map[string][]string{
	"sshpass": {"-p"}, "mysql": {"-p"}, "ipmitool": {"-P"}, "redis-cli": {"-a"}, "curl": {"-u", "--user"},
	"etcdctl": {"--user"}, "snmpget": snmpOptions, "snmpset": snmpOptions, "snmpwalk": snmpOptions, "snmpbulkwalk": snmpOptions,
}

var snmpOptions = []string{"-c", "-A", "-X"}

// IsSecretName reports whether a variable, option or key with this name holds a secret.
func IsSecretName(name string) bool {
	return hasSecretHint(name) && getSecretNamePattern().MatchString(name)
}

func hasSecretHint(text string) bool {
	lowercase := strings.ToLower(text)
	return slices.ContainsFunc(secretHints, func(hint string) bool { return strings.Contains(lowercase, hint) })
}

// Formatter formats recorded data. The zero value masks secrets and truncates nothing.
type Formatter struct {
	// Reveal turns masking off.
	Reveal bool
	// PayloadLimit, if positive, is the number of bytes shown of each payload.
	PayloadLimit int

	secrets []string
}

// AddSecret masks value wherever it appears. It must not run concurrently with formatting.
func (f *Formatter) AddSecret(value string) {
	if len(value) >= minSecretLength && !slices.Contains(f.secrets, value) {
		f.secrets = append(slices.Clip(f.secrets), value)
	}
}

// AddEnvironmentSecrets calls AddSecret for each NAME=VALUE whose name denotes a secret.
func (f *Formatter) AddEnvironmentSecrets(environment []string) {
	for _, variable := range environment {
		if name, value, _ := strings.Cut(variable, "="); IsSecretName(name) {
			f.AddSecret(value)
		}
	}
}

// AddArgvSecrets calls AddSecret for the value of each password option in argv.
func (f *Formatter) AddArgvSecrets(argv []string) {
	for index, offset := range findArgvSecrets(argv) {
		f.AddSecret(argv[index][offset:])
	}
}

// MaskBytes returns content with each secret replaced by Mask. It does not modify content.
func (f *Formatter) MaskBytes(content []byte) []byte {
	if f.Reveal {
		return content
	}
	spans := f.findSecrets(content)
	if len(spans) == 0 {
		return content
	}
	slices.SortFunc(spans, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	var masked []byte
	offset := 0
	for index, span := range spans {
		if index == 0 || span[0] > offset {
			masked = append(append(masked, content[offset:span[0]]...), Mask...)
		}
		offset = max(offset, span[1])
	}
	return append(masked, content[offset:]...)
}

func (f *Formatter) findSecrets(content []byte) (spans [][2]int) {
	for _, secret := range f.secrets {
		for offset := 0; ; {
			index := bytes.Index(content[offset:], []byte(secret))
			if index < 0 {
				break
			}
			offset += index + len(secret)
			spans = append(spans, [2]int{offset - len(secret), offset})
		}
	}
	if !hasSecretHint(string(content)) {
		return spans
	}
	for _, pattern := range getSecretPatterns() {
		for _, match := range pattern.FindAllSubmatchIndex(content, -1) {
			for index := 2; index < len(match); index += 2 {
				if match[index] < match[index+1] && !isStatusText(content[match[index]:match[index+1]]) {
					spans = append(spans, [2]int{match[index], match[index+1]})
				}
			}
		}
	}
	return spans
}

// isStatusText keeps messages such as "login failed" and "token: expired" readable.
func isStatusText(value []byte) bool {
	word, _, _ := bytes.Cut(value, []byte(" "))
	return slices.Contains(statusWords, strings.ToLower(string(bytes.TrimRight(word, ":.,"))))
}

// MaskArgv returns a copy of argv with the secrets masked and nothing escaped.
func (f *Formatter) MaskArgv(argv []string) []string {
	masked := append([]string{}, argv...)
	if f.Reveal {
		return masked
	}
	for index, offset := range findArgvSecrets(argv) {
		masked[index] = argv[index][:offset] + Mask
	}
	for index, argument := range masked {
		masked[index] = string(f.MaskBytes([]byte(argument)))
	}
	return masked
}

// findArgvSecrets maps the index of each argument that ends with a secret to its offset.
func findArgvSecrets(argv []string) map[int]int {
	offsets := map[int]int{}
	var options []string
	for index, argument := range argv {
		if programOptions, isKnown := passwordOptions[path.Base(argument)]; isKnown {
			options = programOptions
		}
		name, value, hasValue := strings.Cut(argument, "=")
		isSecretOption := IsSecretName(name) || slices.Contains(options, name)
		switch {
		case isSecretOption && hasValue:
			offsets[index] = len(argument) - len(value)
		case isSecretOption && strings.HasPrefix(name, "-") && index+1 < len(argv):
			offsets[index+1] = 0
		case len(argument) > 2 && slices.Contains(options, argument[:2]):
			offsets[index] = 2
		}
	}
	return offsets
}

// FormatText masks and escapes text.
func (f *Formatter) FormatText(text string) string { return Escape(string(f.MaskBytes([]byte(text)))) }

// FormatLines is FormatText, except that it keeps line feeds and turns tabs into spaces.
func (f *Formatter) FormatLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(string(f.MaskBytes([]byte(text))), "\t", "    "), "\n")
	for index, line := range lines {
		lines[index] = Escape(strings.TrimSuffix(line, "\r"))
	}
	return strings.Join(lines, "\n")
}

// FormatPayload masks payload, truncates it to PayloadLimit and quotes it.
func (f *Formatter) FormatPayload(payload []byte) string {
	// A secret that starts inside the limit is still recognized from this much context.
	const contextSize = 4096
	if f.PayloadLimit > 0 && len(payload) > f.PayloadLimit+contextSize {
		masked := f.MaskBytes(payload[:f.PayloadLimit+contextSize])
		return Quote(masked[:min(len(masked), f.PayloadLimit)], 0) + "..."
	}
	return Quote(f.MaskBytes(payload), f.PayloadLimit)
}

// FormatValue is FormatPayload for the value of a named key or variable.
func (f *Formatter) FormatValue(name string, value []byte) string {
	if !f.Reveal && IsSecretName(name) {
		return Mask
	}
	return f.FormatPayload(value)
}

// FormatArgv returns argv as a masked and escaped shell command.
func (f *Formatter) FormatArgv(argv []string) string {
	words := f.MaskArgv(argv)
	for index, word := range words {
		words[index] = QuoteShellWord(word)
	}
	return strings.Join(words, " ")
}
