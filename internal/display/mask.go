package display

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Mask replaces a secret. Its length does not depend on the secret.
const Mask = "***"

// secretName matches the end of an identifier whose value is confidential.
const secretName = `(?:pass(?:word|wd|phrase)|pgpass|sshpass|[_-]pass|[_-]pwd|[_-]auth|secret|token|(?:api|access|private|secret|auth)[_-]?key|community|credentials?)`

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
var secretHints = []string{"pass", "pwd", "auth", "secret", "token", "key", "community", "credential",
	"login", "cookie", "bearer", "://", "identified", "p\x00\x00", "\x02\x01"}

// caseBit distinguishes the lower case of an ASCII letter from the upper case.
const caseBit = 0x20

var getHintsByInitial = sync.OnceValue(func() *[256][]string {
	var hintsByInitial [256][]string
	for _, hint := range secretHints {
		hintsByInitial[hint[0]|caseBit] = append(hintsByInitial[hint[0]|caseBit], hint)
	}
	return &hintsByInitial
})

var statusWords = []string{"failed", "failure", "error", "denied", "refused", "rejected", "invalid", "incorrect", "expired",
	"required", "missing", "succeeded", "successful", "ok", "none", "null"}

// IsSecretName reports whether a variable, option or key with this name holds a secret.
func IsSecretName(name string) bool {
	return hasSecretHint(name) && getSecretNamePattern().MatchString(name)
}

func hasSecretHint(text string) bool {
	hintsByInitial := getHintsByInitial()
	for offset := range len(text) {
		for _, hint := range hintsByInitial[text[offset]|caseBit] {
			if end := offset + len(hint); end <= len(text) && text[offset+1]|caseBit == hint[1]|caseBit && strings.EqualFold(text[offset:end], hint) {
				return true
			}
		}
	}
	return false
}

// Formatter formats recorded data. The zero value masks secrets and truncates nothing.
type Formatter struct {
	// Reveal turns masking off.
	Reveal bool
	// PayloadLimit, if positive, is the number of bytes shown of each payload.
	PayloadLimit int

	secrets []string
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
	return append(spans, matchSecretPatterns(content)...)
}

// matchSecretPatterns returns the spans of content that their context identifies as secrets.
func matchSecretPatterns(content []byte) (spans [][2]int) {
	if line := bytes.TrimRight(content, "\r\n"); isKeyFileLine(line) {
		return [][2]int{{0, len(line)}}
	}
	if !hasSecretHint(string(content)) {
		return nil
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

// isKeyFileLine recognizes a full base64 line of a PEM or OpenSSH key, since output is
// shown line by line, apart from the header of the key. Mixed case excludes hex digests.
func isKeyFileLine(line []byte) bool {
	const pemLineLength, openSSHLineLength = 64, 70
	const lowercase, uppercase = "abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	return (len(line) == pemLineLength || len(line) == openSSHLineLength) && bytes.ContainsAny(line, lowercase) && bytes.ContainsAny(line, uppercase) &&
		len(bytes.Trim(line, lowercase+uppercase+"0123456789+/=")) == 0
}

var getPromptPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:pass(?:word|phrase|code)|secret)[^\r\n]{0,80}: *\z`)
})

// getTail returns the end of a message, which decides what the answer to it holds.
func getTail(message []byte) []byte {
	const tailSize = 128
	return message[max(len(message)-tailSize, 0):]
}

// IsSecretPrompt reports whether a received message ends with a prompt such as "Password: ".
func IsSecretPrompt(received []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(received, " "), []byte(":")) && getPromptPattern().Match(getTail(received))
}

// IsSecretQuery reports whether a sent message ends with the name of a secret, as in "GET sw1/password".
func IsSecretQuery(sent []byte) bool { return IsSecretName(string(bytes.TrimSpace(getTail(sent)))) }

// isStatusText keeps messages such as "login failed" and "token: expired" readable.
func isStatusText(value []byte) bool {
	word, _, _ := bytes.Cut(value, []byte(" "))
	return slices.Contains(statusWords, strings.ToLower(string(bytes.TrimRight(word, ":.,"))))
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
