package masking

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
)

// secretName matches the end of an identifier whose value is confidential.
const secretName = `(?:(?:pass(?:[_-]?(?:word|phrase|code)|wd)|secret|community)(?:[12]|[_-]?(?:string|value|text|hash|confirm(?:ation)?))?|` +
	`(?:pg|ssh|store|key)pass|(?:root|bind)pw|\bphash|keymaterial|` +
	`[_-](?:pass|pwd|auth)|(?-i:[a-z](?:Pass|Pwd))|psk|token|secret[_-]id|credentials?|(?:tacacs|radius)[_-]key|[_-]key-data|` +
	`(?:api|access|priv(?:ate)?|secret|auth|shared|encryption|signing|account)[_-]?key)`

// getSecretNameHints returns the hints of a pattern that has secretName.
func getSecretNameHints() string {
	return "password|passwd|passphrase|passcode|pass_|pass-|_pass|-pass|_auth|-auth|secret|token|community|credential|" +
		"_key|-key|apikey|accesskey|privkey|privatekey|authkey|sharedkey|encryptionkey|signingkey|accountkey|" +
		"rootpw|bindpw|phash|keymaterial|" + getWordEndHints("pass", "pwd", "psk")
}

// getWordEndHints returns each word with each delimiter that can follow a name. As a hint by itself,
// "pass" would match every "passed", and a word of three letters occurs once in 2 MB of random bytes.
func getWordEndHints(words ...string) string {
	var hints []string
	for _, word := range words {
		for _, delimiter := range "=:\"'\\ \t\r<>]}%&" {
			hints = append(hints, word+string(delimiter))
		}
	}
	return strings.Join(hints, "|")
}

// secretPattern is a regular expression in which every capture group is a secret.
type secretPattern struct {
	// hints are strings in lower case, separated by "|". Every match contains one of them, and the
	// expression, which is a hundred times slower than the search for them, runs only near those.
	hints      string
	expression string
}

// getItemPatterns maps the name of a capture group with any number of secrets to the pattern of one of them.
var getItemPatterns = sync.OnceValue(func() map[string]*regexp.Regexp {
	return map[string]*regexp.Regexp{
		"rules":   regexp.MustCompile(`\r\n[<>]([^\r]*)|[ '"][<>]([^\s'"&/>][^\s'"]*)`),
		"block":   regexp.MustCompile(`\\"(.*?)\\"|"([^"]*)"|([^,:"\r\n]+)`),
		"strings": regexp.MustCompile(`"((?:[^"\\]|\\.)*)"|'([^']*)'`),
	}
})

func listSecretPatterns() []secretPattern {
	const bulk = `\$\d+\r\n`
	const value = `(?:"((?:[^"\\\r\n]|\\.)*)"|'([^'\r\n]*)'|([^\s"'&,;}\x00]+))`
	const literal = `[bru]{0,2}(?:(?:"""|")((?:[^"\\\r\n]|\\.)*)"|(?:'''|')([^'\r\n]*)')`
	secretNameHints := getSecretNameHints()
	return slices.Concat(listDevicePatterns(), []secretPattern{getCommandPattern()}, []secretPattern{
		// Redis: AUTH with and without a user, HELLO ... AUTH, and a secret key, field or setting.
		{"auth\r", `\*2\r\n\$4\r\nAUTH\r\n` + bulk + `([^\r]*)`},
		// In MIGRATE, AUTH follows the timeout or an option, and has no user. In HELLO it follows 2 or 3.
		{"auth\r|auth2\r", `(?m)^(?:\d{2,}|[014-9]|COPY|REPLACE)\r\n\$4\r\nAUTH\r\n` + bulk + `([^\r]*)(?:\r\n(?:` + bulk + `(?:KEYS|COPY|REPLACE)\r|\*|\z)|\r?\z)|` +
			`\$(?:4\r\nAUTH|5\r\nAUTH2)\r\n` + bulk + `[^\r]*\r\n` + bulk + `([^\r]*)`},
		// The passwords that ACL SETUSER adds or removes, also as a line, and a list of passwords.
		{"setuser", `SETUSER(?P<rules>(?:\r\n` + bulk + `[^\r]*)+(?:\r\n(?:` + bulk + `)?\z)?| [^\r\n]*)`},
		{"password", `passwords?["']?[ \t]*(?:=>|[:=])[ \t]*(?P<strings>\[(?:\s*(?:"(?:[^"\\\r\n]|\\.)*"|'[^'\r\n]*')\s*,?)+\s*)`},
		// The password of a new etcd user.
		{"user add ", `etcdctl\b[^\r\n]* user add ["']?[\w.-]+:([^\s"'$][^\s"']*)`},
		{secretNameHints + "|requirepass|masterauth", `(?:` + secretName + `|requirepass|masterauth)\r\n` + bulk + `([^\r]*)`},
		{secretNameHints, `SETEX\r\n` + bulk + `[^\r]*` + secretName + `\r\n` + bulk + `\d+\r\n` + bulk + `([^\r]*)`},
		// Line protocols, and decoded commands.
		{"auth |auth\t|pass |pass\t|login |login\t", `(?m)^(?:AUTH|PASS|LOGIN)[ \t]+([^\r\n]+)`},
		{secretNameHints + "|auth |pass ", `(?m)^(?:HELLO \d AUTH \S+|CONFIG SET (?:requirepass|masterauth)|` +
			`(?:(?-i:H?SET) (?:\S+ )?\S*|h?set \S+)` + secretName + `) ([^\r\n]+)`},
		// HTTP headers.
		{"authorization|cookie", `(?:authorization|cookie)["']?[ \t]*:[ \t]*["']?([^\r\n"']+)`},
		{"bearer", `\bbearer[ \t]+([\w.~+/=-]{8,})`},
		// URL credentials.
		{"://", `://[^\s/:@]*:([^\s/]+)@`},
		// A password may have a slash that is not encoded, unless it starts like a port.
		{"://", `://[\w.+-]*:(\d*[^\s\d/@"'?#$%{<][^\s@"'<]*/[^\s@"'<]*)@`},
		// Assignments in JSON, YAML, query strings, headers and environments, and options.
		{secretNameHints, secretName + `(?:\\?["']?[ \t]*(?:=>|[:=])|\]=|%5D=)[ \t]*(?:\\"([^\r\n]*?)\\"|` + value + `)`},
		// An unquoted passphrase has spaces, and so extends to the end of its field.
		{"passphrase|pass_phrase|pass-phrase", `pass[_-]?phrase(?:[ \t]*[:=]|\]=)[ \t]*([^\s"'&\\=>{\x00](?:(?:[^\r\n"&,;}\\'\x00]|'\w)*[^\s"'&,;}\\\x00])?)`},
		// Names that are secret only in some forms: PWD is a directory, and "pass" may label a count or a word of a result.
		{`pwd"|pwd'|pwd=|pass=`, `(?-i:["']pwd["'])[ \t]*(?:=>|:)[ \t]*` + literal + `|[?&](?:pass|pwd)=` + value},
		{`pass"|pass'`, `["']pass["'][ \t]*(?:=>|:)[ \t]*["']([a-z ]*[^a-z "'\r\n][^"'\r\n]*)["']`},
		// A field of a multipart form, and an element that an attribute names.
		{"form-data", `form-data;[ \t]*name="?[^\s";]*` + secretName + `\]?"?(?:;[^\r\n]*)?\r?\n(?:[^\r\n]+\r?\n)*\r?\n((?s:.*?))(?:\r?\n--|\z)`},
		{secretNameHints, ` (?:name|key|id)=["'][^\s"']*` + secretName + `["'](?:[^<>]*[^<>/])?>([^<\s][^<]*)</`},
		// String literals in code and in printed objects: after a subscript or a type, with a prefix, in a list, or as a default.
		{secretNameHints + "|$pass", `(?:` + secretName + `|\$pass)\d?["']?[\]}]?(?:: *(?:str|string|bytes|Optional\[str\]|str \| None))?` +
			`[ \t]*(?:=>|:=|[:=])[ \t]*\[?` + literal},
		{"getenv(|environ.", `(?:getenv|environ\.get|environ\.setdefault)\(["']\w*` + secretName + `["'], *` + literal},
		{secretNameHints, `\$\{\w*` + secretName + `:?[-=]["']?([^\s"'$}]+)`},
		// The first line of a block scalar of YAML.
		{secretNameHints, secretName + `:[ \t]*(?:[&!]\S*[ \t]+)*[|>][+-]?\r?\n[ \t]+([^\s-][^\r\n]*)`},
		// .netrc, .pgpass, ODBC connection strings, redis.conf and snmpd.conf.
		{"login |login\t", `\b(?:machine[ \t]+\S+|default)\s+login[ \t]+\S+[ \t]+password[ \t]+(?:"([^"\r\n]*)"|(\S+))`},
		{":5432:|:6432:|:*:", `(?m)^[\w.*/-]+:(?:\d+|\*):[\w*-]+:[\w*.@-]+:([^\r\n]+)`},
		{";pwd=", `;pwd=([^\s;"']+)`},
		{"requirepass|masterauth|community|rootpw|bindpw",
			`(?m)^[ \t]*(?:requirepass|masterauth|r[ow]community6?|rootpw(?: --\S+)*|bindpw)[ \t]+(?:"([^"\r\n]*)"|(\S+))`},
		{"createuser", `\bcreateUser[ \t]+(?:-e \S+ )?\S+[ \t]+(?:MD5|SHA[\d-]*)[ \t]+` + value + `(?:[ \t]+[AD]ES\S*[ \t]+` + value + `)?`},
		{": psk |: eap |: xauth ", `(?-i:: (?:PSK|EAP|XAUTH)) +"([^"\r\n]*)"`}, // ipsec.secrets
		// A line of a configuration file, whose value extends to its end. One without spaces or a line feed may instead be a query string.
		{secretNameHints, `(?m)^[ \t]*(?:- |export )?[\w.-]*` + secretName +
			`(?:(?:[ \t]*[:=][ \t]+|[ \t]+=)([^\s"'=>][^\r\n]*?)|=([^\s"'=][^\r\n=\x00]*?=*))(?:[ \t]+#[^\r\n]*)?[ \t]*\r?$`},
		{secretNameHints, `(?m)^[ \t]*(?:export )?[\w.-]*` + secretName + `=([^\s"'][^\s\x00]*)\r?\n`},
		{secretNameHints, `(?:--[\w-]*` + secretName + `|[ \t]-(?:src|dest)?(?:store|key)pass)[ \t]+` + value},
		{secretNameHints, `(?m)^[ \t]*(?-i:ENV|setenv|set -g?x)[ \t]+\w*` + secretName + `[ \t]+` + value},
		{"chpasswd", `\becho[ \t]+["']?[\w.-]+:([^\s"'$|][^\s"'|]*)["']?[ \t]*\|[ \t]*(?:sudo[ \t]+)?chpasswd`},
		{" pass:", `[ \t]-pass\w*[ \t]+pass:` + value},
		// A name and its value as consecutive strings: an option in a list of arguments, a pair, or PHP's define.
		{secretNameHints, `["']--[\w-]*` + secretName + `["'],\s*["']([^"'\r\n-][^"'\r\n]*)["']`},
		{secretNameHints, `[\[(]["'](?:\w[\w.-]*)?` + secretName + `["'],\s*["']([a-z_ ]*[^a-z_ "'\r\n][^"'\r\n]*)["'][\])]`},
		// An object that holds the value, and the credentials in Docker's configuration and in the API of PAN-OS.
		{secretNameHints, secretName + `["']:\s*\{[^{}]*?["']value["']:\s*` + literal},
		{`"auth"`, `"auth":\s*"([a-z\d+/]{16,}=*)"`},
		{"&key=|?key=", `/api/?\?(?:[^\s"']*&)?key=([\w%=+/-]{16,})`},
		// SQL and XML.
		{"password|identified ", `(?:\b(?:password|identified(?: with \S+)? by)[ \t]+|\bset password for \S+ ?= ?|\bpassword\(|password ?= ?(?:md5|sha\d*|crypt)\()` +
			`(?:e?'((?:[^']|'')*)'|\$\w*\$(.+?)\$\w*\$)|\bidentified(?: with \S+)? by[ \t]+(?:\\"(.*?)\\"|"([^"\r\n]*)")`},
		{secretNameHints + "|ascii-text", `<[\w:-]*(?:` + secretName + `|(?:authentication|shared|privacy)-key|ascii-text)(?: [^<>]*)?>` +
			`(?:\s*<!\[CDATA\[(.*?)\]\]>|([^<]+))`},
		{"private key-", `BEGIN [A-Z ]*PRIVATE KEY-----\s*((?s:.*?))\s*(?:-----END|\z)`},
		// The PostgreSQL PasswordMessage and the community of an SNMP v1 or v2c message.
		{"p\x00\x00", `\Ap\x00\x00(?s:..?)([ -~]+)\x00\z`},
		{"\x02\x01\x00\x04|\x02\x01\x01\x04", `\A0(?s:.{1,3})\x02\x01[\x00\x01]\x04(?s:.)([ -~]+)`},
	})
}

// HashSecretPatterns returns a value that changes with the patterns, for the names of files that depend on them.
func HashSecretPatterns() uint32 {
	return crc32.Update(getBuiltInPatternHash(), crc32.IEEETable, fmt.Appendf(nil, "%q", listCustomPatterns()))
}

var getBuiltInPatternHash = sync.OnceValue(func() uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, listSecretPatterns())) })

// patternSet has one bit for each element of listSecretPatterns.
type patternSet uint64

// secretMatcher finds the patterns near their hints.
type secretMatcher struct {
	// expressions are compiled on first use, because most commands need few of them.
	expressions []func() *regexp.Regexp
	syntaxTrees []func() *syntax.Regexp
	// hintsByPrefix is indexed by hashPrefix modulo its length. hasPrefix has a bit for each hashPrefix of a hint, and
	// fits the first-level cache.
	hintsByPrefix [1 << 12][]secretHint
	hasPrefix     [1 << 16 / 64]uint64
}

type secretHint struct {
	text     []byte
	patterns patternSet
}

const prefixSize = 3

// hashPrefix takes the last prefixSize bytes of a big-endian word, and ignores their letter case.
func hashPrefix(word uint32) uint16 {
	const caseBits, multiplier = 0x202020, 0x9e3779b1 << 8 & math.MaxUint32
	return uint16((word | caseBits) * multiplier >> 16)
}

var getSecretMatcher = sync.OnceValue(func() *secretMatcher {
	matcher, patternsByHint := &secretMatcher{}, map[string]patternSet{}
	for index, pattern := range listSecretPatterns() {
		matcher.expressions = append(matcher.expressions, sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)` + pattern.expression) }))
		matcher.syntaxTrees = append(matcher.syntaxTrees, sync.OnceValue(func() *syntax.Regexp {
			tree, _ := syntax.Parse(`(?i)`+pattern.expression, syntax.Perl) // the patterns are constants
			return tree
		}))
		for hint := range strings.SplitSeq(pattern.hints, "|") {
			patternsByHint[hint] |= 1 << index
		}
	}
	for hint, patterns := range patternsByHint {
		hash := hashPrefix(uint32(hint[0])<<16 | uint32(hint[1])<<8 | uint32(hint[2]))
		hints := &matcher.hintsByPrefix[int(hash)%len(matcher.hintsByPrefix)]
		*hints = append(*hints, secretHint{[]byte(hint), patterns})
		matcher.hasPrefix[hash/64] |= 1 << (hash % 64)
	}
	return matcher
})

// findHint returns the first offset from start on at which hints begin, with their patterns, or no patterns.
func (m *secretMatcher) findHint(content []byte, start int) (offset int, patterns patternSet) {
	for offset = start; offset+prefixSize <= len(content); offset++ {
		skippedSize, hash := m.findPrefix(content[offset:])
		if offset += skippedSize; offset+prefixSize > len(content) {
			break
		}
		for _, hint := range m.hintsByPrefix[int(hash)%len(m.hintsByPrefix)] {
			if end := offset + len(hint.text); end <= len(content) && bytes.EqualFold(content[offset:end], hint.text) {
				patterns |= hint.patterns
			}
		}
		if patterns != 0 {
			break
		}
	}
	return offset, patterns
}

// findPrefix returns the first offset at which a hint may begin, or else the first with fewer than prefixSize bytes.
// content has at least that many. It is a function of its own so that the loop keeps its variables in registers.
func (m *secretMatcher) findPrefix(content []byte) (offset int, hash uint16) {
	word := uint32(content[0])<<8 | uint32(content[1])
	for offset, next := range content[prefixSize-1:] {
		word = word<<8 | uint32(next)
		if hash := hashPrefix(word); m.hasPrefix[hash/64]>>(hash%64)&1 != 0 {
			return offset, hash
		}
	}
	return len(content) - prefixSize + 1, 0
}

// findWindowStart goes back over the lines that a pattern may have before its hint.
func findWindowStart(content []byte, hintOffset, lineCount int) int {
	const maxSize = 4096
	minStart, start := max(hintOffset-maxSize, 0), hintOffset
	for range lineCount {
		index := bytes.LastIndexByte(content[minStart:start], '\n')
		if index < 0 {
			return minStart
		}
		start = minStart + index
	}
	return start + 1
}

// skipLines returns the offset after lineCount line feeds, or the end of content.
func skipLines(content []byte, offset, lineCount int) int {
	for range lineCount {
		index := bytes.IndexByte(content[offset:], '\n')
		if index < 0 {
			return len(content)
		}
		offset += index + 1
	}
	return offset
}

// matchSecretPatterns returns the spans of content that their context identifies as secrets.
func matchSecretPatterns(content []byte) [][2]int {
	return append(matchBuiltInPatterns(content), matchCustomPatterns(content)...)
}

func matchBuiltInPatterns(content []byte) (spans [][2]int) {
	const precedingLineCount, followingLineCount, recordLineCount = 3, 6, 12
	if line := bytes.TrimRight(content, "\r\n"); isKeyFileLine(line) {
		return [][2]int{{0, len(line)}}
	}
	matcher, finished, tableEnd := getSecretMatcher(), patternSet(0), 0
	for offset, next := matcher.findHint(content, 0); next != 0; {
		start, end, lineEnd, patterns := findWindowStart(content, offset, precedingLineCount), offset+1, 0, patternSet(0)
		mayNameRecord := false
		for ; next != 0 && offset < end; offset, next = matcher.findHint(content, offset+1) {
			mayNameRecord = mayNameRecord || isInFieldValue(content, offset)
			if patterns |= next; offset >= lineEnd {
				lineEnd = skipLines(content, offset, 1)
				end = skipLines(content, lineEnd, followingLineCount)
				if offset >= tableEnd {
					spans, tableEnd = appendColumnSecrets(spans, content, findWindowStart(content, offset, 1))
				}
			}
		}
		characters := collectCharacters(content[start:end])
		for index, getExpression := range matcher.expressions {
			if patterns&^finished&(1<<index) == 0 || characters.lacksCharacters(matcher.syntaxTrees[index]()) {
				continue
			}
			matches := getExpression().FindAllSubmatchIndex(content[start:end], -1)
			if len(matches) > 0 && start+matches[len(matches)-1][1] == end && end < len(content) { // a secret of many lines
				matches, finished = getExpression().FindAllSubmatchIndex(content[start:], -1), finished|1<<index
			}
			groupName := getExpression().SubexpNames()[1]
			if groupName == "" {
				spans = appendSecretSpans(spans, content, start, matches)
				continue
			}
			for _, match := range matches {
				spans = appendSecretSpans(spans, content, start+match[2], getItemPatterns()[groupName].FindAllSubmatchIndex(content[start+match[2]:start+match[3]], -1))
			}
		}
		// The other fields of a record may be on lines of their own, far from its name.
		if mayNameRecord {
			recordStart, recordEnd := findWindowStart(content, start, recordLineCount), skipLines(content, end, recordLineCount)
			spans = appendSiblingSecrets(spans, content[:recordEnd], recordStart)
		}
		spans = appendMultipartSecrets(appendFormSecrets(spans, content[:end], start), content[:end], start)
		// A backslash is an escape in MySQL's strings, but not in PostgreSQL's.
		if spans = appendInsertedSecrets(spans, content[:end], start, false); bytes.Contains(content[start:end], []byte(`\'`)) {
			spans = appendInsertedSecrets(spans, content[:end], start, true)
		}
	}
	return spans
}

// appendSecretSpans takes matches of content[start:].
func appendSecretSpans(spans [][2]int, content []byte, start int, matches [][]int) [][2]int {
	for _, match := range matches {
		for group := range slices.Chunk(match[2:], 2) {
			if group[0] < group[1] && !isStatusText(content[start+group[0]:start+group[1]]) && !isOrdinaryLine(content, start+group[0]) {
				spans = append(spans, [2]int{start + group[0], start + group[1]})
			}
		}
	}
	return spans
}

// getOrdinaryLinePattern matches the lines of common tools that look like a login or an assignment: nsswitch.conf,
// the messages of passwd(1), an error with a path that ends in a secret name, and the result of a test file.
var getOrdinaryLinePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\A(?:passwd:[ \t]+(?:files|compat|sss|password (?:updated|unchanged|changed|expiry)|all authentication)\s|` +
		`[\w -]+: /[\w./-]+: (?:Permission denied|No such file)|PASS +[\w./-]+\.(?:py|sh|[jt]sx?)\s)`)
})

// isOrdinaryLine examines the line of content that has offset.
func isOrdinaryLine(content []byte, offset int) bool {
	start := max(offset-tailSize, 0)
	start += bytes.LastIndexByte(content[start:offset], '\n') + 1
	return getOrdinaryLinePattern().MatchString(string(content[start:min(offset+tailSize, len(content))]) + "\n")
}

var getSecretNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)` + secretName + `\z`)
})

// IsSecretName reports whether a variable, option or key with this name holds a secret.
func IsSecretName(name string) bool {
	_, patterns := getSecretMatcher().findHint(append(append(make([]byte, 0, tailSize+1), name...), '='), 0)
	return patterns != 0 && getSecretNamePattern().MatchString(name)
}

var statusWords = []string{"failed", "failure", "error", "denied", "refused", "rejected", "invalid", "incorrect", "expired",
	"required", "missing", "succeeded", "passed", "successful", "ok", "none", "null"}

// isKeyFileLine recognizes a full base64 line of a PEM or OpenSSH key, since output is
// shown line by line, apart from the header of the key. Mixed case excludes hex digests.
func isKeyFileLine(line []byte) bool {
	const pemLineLength, openSSHLineLength = 64, 70
	const lowercase, uppercase = "abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	return (len(line) == pemLineLength || len(line) == openSSHLineLength) && bytes.ContainsAny(line, lowercase) && bytes.ContainsAny(line, uppercase) &&
		len(bytes.Trim(line, lowercase+uppercase+"0123456789+/=")) == 0 && !getAbsolutePathPattern().Match(line)
}

// getAbsolutePathPattern matches the start of a path such as /srv/images, and of fewer than 1 in 30,000 lines of base64.
var getAbsolutePathPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\A/[a-z]{3,}/`) })

var getPromptPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:pass(?:word|phrase|code)|secret)[^\r\n]{0,80}: *\z`)
})

const tailSize = 128

// GetTail returns the end of a message, which decides what the answer to it holds.
func GetTail(message []byte) []byte {
	return message[max(len(message)-tailSize, 0):]
}

// IsSecretPrompt reports whether a received message ends with a prompt such as "Password: ".
func IsSecretPrompt(received []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(received, " "), []byte(":")) && getPromptPattern().Match(GetTail(received))
}

// IsSecretQuery reports whether a sent message ends with the name of a secret, as in "GET sw1/password".
func IsSecretQuery(sent []byte) bool { return IsSecretName(viewString(bytes.TrimSpace(GetTail(sent)))) }

// linkingWords continue a message after one of statusWords.
var linkingWords = strings.Fields("for to with at by in on from after because due or and")

// isStatusText keeps messages such as "login failed: timeout" and "token: expired at noon" readable.
// Another value that starts with one of statusWords may be a passphrase.
func isStatusText(value []byte) bool {
	word, rest, _ := strings.Cut(viewString(value), " ")
	bareWord := strings.TrimRight(word, ":.,")
	if !slices.Contains(statusWords, strings.ToLower(bareWord)) {
		return false
	}
	next, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(rest)), " ")
	return next == "" || bareWord != word || strings.IndexByte("([-", next[0]) >= 0 ||
		slices.Contains(linkingWords, next) || isBareSecretName(strings.TrimRight(next, ":.,"))
}
