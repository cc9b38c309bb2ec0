package masking

import (
	"bytes"
	"encoding/base64"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// ListPayloadSecrets returns the values in content that their context identifies as secrets, for
// Masker.AddSecrets. If isCode is true, content may be source code or a traceback, where the
// right side of password=name is a variable, and so only quoted strings count.
func ListPayloadSecrets(content []byte, isCode bool) []string {
	secrets := listSpanSecrets(content, matchBuiltInPatterns(content), isCode)
	return append(secrets, listSpanSecrets(content, matchCustomPatterns(content), false)...)
}

// ListContinuedSecrets is ListPayloadSecrets for the secrets that lie, with their context, across content and
// preceding, the end of the previous payload of the same message.
func ListContinuedSecrets(preceding, content []byte, isCode bool) []string {
	const maxSecretSize = 4096
	boundary := append(append(make([]byte, 0, 2*tailSize), preceding...), content[:min(len(content), tailSize)]...)
	if _, patterns := getSecretMatcher().findHint(boundary, 0); patterns == 0 && len(listCustomPatterns()) == 0 || len(preceding) == 0 {
		return nil
	}
	joined := slices.Concat(preceding, content[:min(len(content), maxSecretSize)])
	// A value in preceding is new if only content has its closing quote or its name.
	listEarlierSpans := sync.OnceValue(func() [][2]int { return matchSecretPatterns(preceding) })
	spans := slices.DeleteFunc(matchSecretPatterns(joined), func(span [2]int) bool {
		isTruncated := span[1] == len(joined) && len(content) > maxSecretSize
		return isTruncated || span[1] <= len(preceding) && slices.Contains(listEarlierSpans(), span)
	})
	return listSpanSecrets(joined, spans, isCode)
}

// ListChunkedSecrets is ListPayloadSecrets for content that was transferred with other bytes at each of the ascending
// offsets chunkEnds. It also returns the pieces of each secret that these interrupt.
func ListChunkedSecrets(content []byte, chunkEnds []int) (secrets []string) {
	for _, span := range matchSecretPatterns(content) {
		whole := listSpanSecrets(content, [][2]int{span}, false)
		first, _ := slices.BinarySearch(chunkEnds, span[0]+1)
		last, _ := slices.BinarySearch(chunkEnds, span[1])
		if secrets = append(secrets, whole...); len(whole) == 0 || first >= last {
			continue
		}
		start := span[0]
		for _, end := range append(chunkEnds[first:last:last], span[1]) {
			if piece := string(content[start:end]); IsPlausibleSecret(piece) {
				secrets = append(secrets, piece)
			}
			start = end
		}
	}
	return secrets
}

// ListFormSecrets returns the secrets inside the values of a query or a URL-encoded form, such as a field with a configuration.
func ListFormSecrets(form string) (secrets []string) {
	for field := range strings.SplitSeq(form, "&") {
		_, value, _ := strings.Cut(field, "=")
		if unescaped, err := url.QueryUnescape(value); err == nil && unescaped != value {
			secrets = append(secrets, ListPayloadSecrets([]byte(unescaped), false)...)
		}
	}
	return secrets
}

// getYAMLPropertyPattern matches the anchor and the tag before a value.
var getYAMLPropertyPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\A(?:[&!][\w!/.:-]*[ \t]+){1,2}`) })

func listSpanSecrets(content []byte, spans [][2]int, isCode bool) (secrets []string) {
	for _, span := range spans {
		value := string(content[span[0]:span[1]])
		if isQuoted := span[0] > 0 && bytes.ContainsAny(content[span[0]-1:span[0]], `"'`); !isQuoted {
			if property := getYAMLPropertyPattern().FindString(value); property != "" {
				value = strings.Trim(value[len(property):], `"'`)
			} else if value = strings.TrimRight(value, `',;)]`); isCall(value) || isCode && isExpression(value) {
				continue
			}
		}
		if IsPlausibleSecret(value) {
			secrets = appendDecodedForms(append(secrets, value), value)
		}
	}
	return slices.Compact(secrets)
}

// ListReplySecrets returns the values of the keys with secret names in the reply to Redis's MGET or HMGET. sent may be only the end of the request.
func ListReplySecrets(sent, reply []byte) (secrets []string) {
	if !bytes.HasPrefix(reply, []byte("*")) || !hasLineEnding(sent, "MGET") {
		return nil
	}
	listElements := func(message []byte) []string {
		return slices.DeleteFunc(strings.Split(string(message), "\r\n"), func(line string) bool { return line != "$" && strings.TrimRight(line, "0123456789") == "$" })
	}
	keys, values := listElements(sent), listElements(reply)[1:]
	for index := 1; index <= min(len(keys), len(values)); index++ {
		if value := values[len(values)-index]; IsSecretName(keys[len(keys)-index]) && IsPlausibleSecret(value) {
			secrets = append(secrets, value)
		}
	}
	return secrets
}

// hasLineEnding reports whether a line of content ends with word, in any letter case, and then with CRLF.
func hasLineEnding(content []byte, word string) bool {
	for line, rest, isCut := bytes.Cut(content, []byte("\r\n")); isCut; line, rest,
		isCut = bytes.Cut(rest, []byte("\r\n")) {
		if bytes.EqualFold(line[max(len(line)-len(word), 0):], []byte(word)) {
			return true
		}
	}
	return false
}

// isCall recognizes code that is sent as data, such as token = redis.call( in a Lua script.
func isCall(value string) bool {
	name, _, hasArguments := strings.Cut(value, "(")
	return hasArguments && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz._:") == ""
}

// isExpression reports whether an unquoted value looks like a variable, a call or a subscript.
func isExpression(value string) bool {
	return strings.ContainsAny(value, "([{") || !strings.ContainsAny(value, "0123456789-!@#%^*/+")
}

// IsPlausibleSecret rejects what would mask ordinary text if it were masked everywhere: a short
// number, a template, a constant and the name of a secret. They are still masked in their context.
func IsPlausibleSecret(value string) bool {
	const minDigitCount = 6
	lowercase := strings.ToLower(value)
	return len(value) >= minSecretLength && (len(value) >= minDigitCount || strings.Trim(value, "0123456789") != "") &&
		!strings.HasPrefix(value, "{") && !strings.HasPrefix(value, "${") && !strings.HasPrefix(value, "%(") && strings.Trim(value, "*") != "" &&
		lowercase != "true" && lowercase != "false" && !isStatusText([]byte(value)) && !isBareSecretName(lowercase)
}

func isBareSecretName(value string) bool {
	span := getSecretNamePattern().FindStringIndex(value)
	return span != nil && span[0] == 0
}

// isToken tells a generated credential from a word or a variable.
func isToken(value string) bool {
	return strings.ContainsAny(value, "0123456789") && !strings.ContainsAny(value, " ${(")
}

// appendDecodedForms adds what a server would see of value: the password of HTTP's basic
// authentication, the token after another scheme, the values of cookies, and a value without the escapes of a URL.
func appendDecodedForms(secrets []string, value string) []string {
	if scheme, encoded, _ := strings.Cut(value, " "); strings.EqualFold(scheme, "basic") {
		credentials, _ := base64.StdEncoding.DecodeString(encoded) // a truncated header still has a part of the password
		if _, password, _ := strings.Cut(string(credentials), ":"); IsPlausibleSecret(password) {
			secrets = append(secrets, password)
		}
		return append(secrets, encoded)
	} else if strings.EqualFold(scheme, "token") && len(encoded) >= minEmbeddedLength && isToken(encoded) {
		secrets = append(secrets, encoded)
	}
	for part := range strings.FieldsFuncSeq(value, func(character rune) bool { return character == ' ' || character == ';' }) {
		name, token, isAssignment := strings.Cut(strings.TrimRight(part, "="), "=")
		if !isAssignment {
			token = part
		}
		if part != value && len(token) >= minKeyLength && isToken(token) && !strings.EqualFold(name, "domain") && !strings.EqualFold(name, "path") {
			secrets = append(secrets, token)
		}
	}
	if unescaped, err := url.QueryUnescape(value); err == nil && unescaped != value {
		return append(secrets, unescaped)
	}
	return secrets
}

var getShellAssignmentPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\b(\w+)=([\w.,:]+)(?:[\s;]|\z)`) })

// ListShellSecrets returns the bare words that shell code assigns to secret names. In other languages such a word is a variable.
func ListShellSecrets(code []byte) (secrets []string) {
	if _, patterns := getSecretMatcher().findHint(code, 0); patterns == 0 {
		return nil
	}
	for _, match := range getShellAssignmentPattern().FindAllSubmatch(code, -1) {
		if value := string(match[2]); IsSecretName(string(match[1])) && IsPlausibleSecret(value) && !IsFlag(string(match[1]), value) {
			secrets = append(secrets, value)
		}
	}
	return secrets
}

// getFlagPattern has only verbs that never start the name of a secret itself, unlike those of REQUIRE_PASS and VERIFY_TOKEN.
var getFlagPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:\A|/)(?:ha(?:s|ve)|ask|needs?|skip)[_-][\w-]*=[a-z]{1,11}\z|` +
		`=(?:done|(?:en|dis)abled|unknown|unset|never|always|auto|optional|prompt|basic|pending|valid|active|success|(?:un)?changed|updated|created|saved)\z|` +
		`(?:\A|/)(?:is|use|require|check|verify|validate|show|with)[_-][\w-]*=` +
		`(?:maybe|default|force|interactive|present|absent|empty|skip(?:ped)?|(?:un)?healthy|alive|good|okay|verified|validated|accepted|authorized|inactive|revoked)\z`)
})

// IsFlag reports whether value is a word that describes the secret of name, as in HAVE_TOKEN=maybe or PROXY_AUTH=disabled.
func IsFlag(name, value string) bool { return getFlagPattern().MatchString(name + "=" + value) }
