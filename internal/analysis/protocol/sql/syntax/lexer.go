package syntax

import "strings"

// Dialect holds what the lexer and the parser need to know about the server and the session.
type Dialect struct {
	IsMySQL bool
	// HasBackslashEscapes is MySQL's default, and PostgreSQL's standard_conforming_strings = off.
	HasBackslashEscapes bool
	// HasANSIQuotes makes MySQL read "a" as a name.
	HasANSIQuotes bool
}

type tokenKind uint8

const (
	tokenNone      tokenKind = iota // white space, a comment, or the end
	tokenWord                       // a keyword or an unquoted name
	tokenName                       // a quoted name, or a word that follows "." or AS
	tokenSymbol                     // punctuation or an operator
	tokenParameter                  // "$1" or "?"
	tokenVariable                   // MySQL's "@name" or "@@name"
	tokenString
	tokenNumber
	tokenOpaque // a literal whose value is not decoded, such as x'00'
	tokenGroup  // the children between parentheses or brackets, or between CASE and END
)

// lexer cuts tokens off a text.
type lexer struct {
	text string
	Dialect
	isInVersionedComment bool // MySQL executes the content of /*! ... */
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isWordCharacter(character byte) bool {
	const firstMultibyte = 0x80
	lowerCase := character | ('a' - 'A')
	return lowerCase >= 'a' && lowerCase <= 'z' || isDigit(character) || character == '_' || character >= firstMultibyte
}

func isNameCharacter(character byte) bool { return isWordCharacter(character) || character == '$' }

// findEnd returns the index of the first byte from start on that accept refuses.
func (l *lexer) findEnd(start int, accept func(byte) bool) int {
	for start < len(l.text) && accept(l.text[start]) {
		start++
	}
	return start
}

func (l *lexer) cutText(size int) (text string) {
	text, l.text = l.text[:size], l.text[size:]
	return text
}

// cutToken requires a text that is not empty.
func (l *lexer) cutToken() (tokenKind, string) {
	first, second := l.text[0], byte(0)
	if len(l.text) > 1 {
		second = l.text[1]
	}
	switch {
	case first <= ' ':
		return tokenNone, l.cutText(1)
	case isDigit(first), first == '.' && isDigit(second):
		return l.cutNumber()
	case second == '\'' && (first == 'E' || first == 'e') && !l.IsMySQL:
		l.cutText(1)
		return l.cutQuoted(tokenString, true)
	case second == '\'' && strings.IndexByte("bBxX", first) >= 0:
		l.cutText(1)
		return l.cutQuoted(tokenOpaque, false)
	case isWordCharacter(first), first == '$' && l.IsMySQL:
		return tokenWord, l.cutText(l.findEnd(1, isNameCharacter))
	case first == '\'', first == '"' && l.IsMySQL && !l.HasANSIQuotes:
		return l.cutQuoted(tokenString, l.HasBackslashEscapes)
	case first == '"', first == '`' && l.IsMySQL:
		return l.cutQuoted(tokenName, false)
	case l.skipComment(first, second):
		return tokenNone, ""
	case first == '$':
		return l.cutDollarToken()
	case first == '?' && l.IsMySQL:
		return tokenParameter, l.cutText(1)
	case first == '@' && l.IsMySQL:
		return tokenVariable, l.cutText(l.findEnd(1, func(next byte) bool { return isNameCharacter(next) || next == '@' || next == '.' }))
	case isOperatorCharacter(first):
		return tokenSymbol, l.cutText(l.findEnd(1, isOperatorCharacter))
	default:
		return tokenSymbol, l.cutText(1)
	}
}

func isOperatorCharacter(character byte) bool { return strings.IndexByte("<>=!~&|:", character) >= 0 }

func (l *lexer) cutNumber() (tokenKind, string) {
	size := l.findEnd(0, func(next byte) bool { return isDigit(next) || next == '.' })
	end := l.findEnd(size, isWordCharacter)
	switch {
	case end == size:
		return tokenNumber, l.cutText(size)
	case strings.IndexByte("eExXbBoO_", l.text[size]) >= 0 && (!l.IsMySQL || l.text[size] != '_'):
		return tokenOpaque, l.cutText(end)
	case l.IsMySQL: // a name may start with digits
		return tokenWord, l.cutText(end)
	default:
		return tokenNumber, l.cutText(size)
	}
}

func (l *lexer) skipComment(first, second byte) bool {
	switch {
	case first == '-' && second == '-' && (!l.IsMySQL || len(l.text) == 2 || l.text[2] <= ' '), first == '#' && l.IsMySQL:
		l.cutText(l.findEnd(1, func(next byte) bool { return next != '\n' && (next != '\r' || l.IsMySQL) }))
	case first == '*' && second == '/' && l.isInVersionedComment:
		l.cutText(2)
		l.isInVersionedComment = false
	case first != '/' || second != '*':
		return false
	case l.IsMySQL && (strings.HasPrefix(l.text, "/*!") || strings.HasPrefix(l.text, "/*M!")):
		l.cutText(l.findEnd(strings.IndexByte(l.text, '!')+1, isDigit))
		l.isInVersionedComment = true
	case l.IsMySQL:
		_, l.text, _ = strings.Cut(l.text[2:], "*/")
	default:
		l.skipNestedComment()
	}
	return true
}

func (l *lexer) skipNestedComment() {
	l.cutText(2)
	for depth := 1; depth > 0 && l.text != ""; {
		switch {
		case strings.HasPrefix(l.text, "/*"):
			depth, l.text = depth+1, l.text[2:]
		case strings.HasPrefix(l.text, "*/"):
			depth, l.text = depth-1, l.text[2:]
		default:
			l.cutText(1)
		}
	}
}

// cutQuoted returns the unquoted content. It does not allocate unless there is an escape.
func (l *lexer) cutQuoted(kind tokenKind, hasEscapes bool) (tokenKind, string) {
	var content []byte
	quote, start := l.text[0], 1
	for index := 1; index < len(l.text); index++ {
		character, isLast := l.text[index], index+1 == len(l.text)
		switch {
		case character == quote && (isLast || l.text[index+1] != quote):
			text := l.cutText(index + 1)[start:index]
			if content != nil {
				text = string(append(content, text...))
			}
			return kind, text
		case character == quote, character == '\\' && hasEscapes && !isLast:
			escapeIndex := strings.IndexByte(`\'"nrt`, l.text[index+1])
			unescaped := quote
			if character != quote && escapeIndex < 0 {
				kind = tokenOpaque
			} else if character != quote {
				unescaped = "\\'\"\n\r\t"[escapeIndex]
			}
			content = append(append(content, l.text[start:index]...), unescaped)
			index++
			start = index + 1
		}
	}
	return tokenOpaque, l.cutText(len(l.text))
}

// cutDollarToken reads a parameter or a dollar-quoted string.
func (l *lexer) cutDollarToken() (tokenKind, string) {
	if size := l.findEnd(1, isDigit); size > 1 {
		return tokenParameter, l.cutText(size)
	}
	size := l.findEnd(1, isWordCharacter)
	if size == len(l.text) || l.text[size] != '$' {
		return tokenSymbol, l.cutText(1)
	}
	delimiter := l.cutText(size + 1)
	content, rest, _ := strings.Cut(l.text, delimiter)
	l.text = rest
	return tokenString, content
}
