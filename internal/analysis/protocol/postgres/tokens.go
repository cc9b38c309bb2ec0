package postgres

import "strings"

type tokenKind uint8

const (
	tokenEnd       tokenKind = iota
	tokenWord                // a keyword or unquoted name, in lower case
	tokenName                // a quoted name
	tokenString              // a string constant, unquoted
	tokenEscaped             // a string constant whose backslash escapes are not interpreted
	tokenNumber              // an unsigned number
	tokenParameter           // $1, as "1"
	tokenSymbol              // one character, or "::"
)

type token struct {
	text string
	kind tokenKind
}

// maxTokenCount bounds the tokens kept of one statement. A longer one is decoded at table level.
const maxTokenCount = 1 << 16

// splitStatements tokenizes SQL text. Like the server, it drops empty statements.
func splitStatements(text string) (statements [][]token) {
	var tokens []token
	for depth := 0; text != ""; {
		var next token
		next, text = cutToken(text)
		switch depth += getDepthChange(next, tokens, depth); {
		case next == token{";", tokenSymbol} && depth > 0:
		case next == token{";", tokenSymbol} && len(tokens) > 0:
			statements, tokens = append(statements, tokens), nil
		case next.kind != tokenEnd && next != token{";", tokenSymbol} && len(tokens) < maxTokenCount:
			tokens = append(tokens, next)
		}
	}
	if len(tokens) > 0 {
		statements = append(statements, tokens)
	}
	return statements
}

// getDepthChange tracks what a semicolon does not end: parentheses, as in CREATE RULE, and the
// body of a function from BEGIN ATOMIC to END.
func getDepthChange(next token, previous []token, depth int) int {
	switch {
	case next == token{"(", tokenSymbol}, depth > 0 && next == token{"case", tokenWord},
		next == token{"atomic", tokenWord} && len(previous) > 0 && previous[len(previous)-1] == token{"begin", tokenWord}:
		return 1
	case depth > 0 && (next == token{")", tokenSymbol} || next == token{"end", tokenWord}):
		return -1
	default:
		return 0
	}
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isWordCharacter(character byte) bool {
	const firstMultibyte = 0x80
	lowerCase := character | ('a' - 'A')
	return lowerCase >= 'a' && lowerCase <= 'z' || isDigit(character) || character == '_' || character >= firstMultibyte
}

func measureRun(text string, accept func(byte) bool) int {
	size := 0
	for size < len(text) && accept(text[size]) {
		size++
	}
	return size
}

// cutToken returns a token of kind tokenEnd for white space and comments.
func cutToken(text string) (token, string) {
	switch first := text[0]; {
	case first <= ' ':
		return token{}, text[1:]
	case strings.HasPrefix(text, "--"):
		_, rest, _ := strings.Cut(text, "\n")
		return token{}, rest
	case strings.HasPrefix(text, "/*"):
		return token{}, skipComment(text)
	case strings.HasPrefix(text, "::"):
		return token{"::", tokenSymbol}, text[2:]
	case first == '\'':
		return cutQuoted(text, tokenString, false)
	case first == '"':
		return cutQuoted(text, tokenName, false)
	case strings.HasPrefix(text, "E'"), strings.HasPrefix(text, "e'"):
		return cutQuoted(text[1:], tokenString, true)
	case first == '$':
		return cutDollarToken(text)
	case isDigit(first):
		size := measureRun(text, func(character byte) bool { return isDigit(character) || character == '.' })
		return token{text[:size], tokenNumber}, text[size:]
	case isWordCharacter(first):
		size := measureRun(text, func(character byte) bool { return isWordCharacter(character) || character == '$' })
		return token{strings.ToLower(text[:size]), tokenWord}, text[size:]
	default:
		return token{text[:1], tokenSymbol}, text[1:]
	}
}

func skipComment(text string) string {
	for depth := 0; text != ""; {
		switch {
		case strings.HasPrefix(text, "/*"):
			depth, text = depth+1, text[2:]
		case strings.HasPrefix(text, "*/"):
			if depth, text = depth-1, text[2:]; depth == 0 {
				return text
			}
		default:
			text = text[1:]
		}
	}
	return ""
}

func cutQuoted(text string, kind tokenKind, hasEscapes bool) (token, string) {
	var content strings.Builder
	quote := text[0]
	for index := 1; index < len(text); index++ {
		isLast := index+1 == len(text)
		switch character := text[index]; {
		case character == quote && (isLast || text[index+1] != quote):
			return token{content.String(), kind}, text[index+1:]
		case character == quote:
			index++
		case character == '\\' && hasEscapes && !isLast:
			if index++; text[index] != '\\' && text[index] != quote {
				kind = tokenEscaped
			}
		}
		content.WriteByte(text[index])
	}
	return token{content.String(), kind}, ""
}

// cutDollarToken reads a parameter or a dollar-quoted string.
func cutDollarToken(text string) (token, string) {
	if size := 1 + measureRun(text[1:], isDigit); size > 1 {
		return token{text[1:size], tokenParameter}, text[size:]
	}
	size := 1 + measureRun(text[1:], isWordCharacter)
	if size == len(text) || text[size] != '$' {
		return token{"$", tokenSymbol}, text[1:]
	}
	content, rest, _ := strings.Cut(text[size+1:], text[:size+1])
	return token{content, tokenString}, rest
}

// parser consumes tokens.
type parser struct{ tokens []token }

func (p *parser) peekToken() token {
	if len(p.tokens) == 0 {
		return token{}
	}
	return p.tokens[0]
}

func (p *parser) takeToken() token {
	next := p.peekToken()
	p.tokens = p.tokens[min(1, len(p.tokens)):]
	return next
}

// acceptWords consumes the keywords or symbols if all of them come next.
func (p *parser) acceptWords(texts ...string) bool {
	for index, text := range texts {
		if index >= len(p.tokens) || p.tokens[index].text != text || p.tokens[index].kind != tokenWord && p.tokens[index].kind != tokenSymbol {
			return false
		}
	}
	p.tokens = p.tokens[len(texts):]
	return true
}

// takeName consumes a possibly qualified name and returns its last part, or "" if none comes next.
func (p *parser) takeName() string {
	_, name := p.takeQualifiedName()
	return name
}

// takeQualifiedName is takeName that also returns the part before the last.
func (p *parser) takeQualifiedName() (qualifier, name string) {
	for hasPart := true; hasPart; hasPart = p.acceptWords(".") {
		if kind := p.peekToken().kind; kind != tokenWord && kind != tokenName {
			return "", ""
		}
		qualifier, name = name, p.takeToken().text
	}
	return qualifier, name
}

// takeExpression consumes up to a comma, closing parenthesis or one of the keywords, outside parentheses.
func (p *parser) takeExpression(keywords ...string) *parser {
	start, depth := p.tokens, 0
	for ; len(p.tokens) > 0; p.takeToken() {
		next := p.peekToken()
		isEnd := next == token{",", tokenSymbol} || next == token{")", tokenSymbol}
		for _, keyword := range keywords {
			isEnd = isEnd || next == token{keyword, tokenWord}
		}
		switch {
		case isEnd && depth == 0:
			return &parser{start[:len(start)-len(p.tokens)]}
		case next == token{"(", tokenSymbol}, next == token{"[", tokenSymbol}:
			depth++
		case next == token{")", tokenSymbol}, next == token{"]", tokenSymbol}:
			depth--
		}
	}
	return &parser{start}
}

func (p *parser) isAtEnd() bool { return len(p.tokens) == 0 }
