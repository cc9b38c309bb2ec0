package syntax

import (
	"encoding/binary"
	"iter"
	"strings"
	"sync"
)

const (
	// maxShapeSize bounds the encoded tokens of a statement. A longer one has KindUnknown.
	maxShapeSize = 1 << 20
	// The cache holds shapes of up to maxCachedShapeSize bytes, and is emptied when they add up to maxCacheSize.
	maxCachedShapeSize = 16 << 10
	maxCacheSize       = 2 << 20
)

// Literal is a string or an unsigned number in the text of a statement.
type Literal struct {
	Text string
	// IsOpaque marks a literal whose value is not decoded.
	IsNumber, IsOpaque bool
}

// Instance is a statement with the literals of one text.
type Instance struct {
	*Statement
	Literals []Literal
	// Text is the part of the text that has the statement. It and Dialect are set only by Parse.
	Text    string
	Dialect Dialect
}

// Parse splits text into statements. Like the servers, it drops empty ones.
func Parse(text string, dialect Dialect) (instances []Instance) {
	const typicalShapeSize = 512
	shape := make([]byte, 0, typicalShapeSize)
	for source := (lexer{text: text, Dialect: dialect}); source.text != ""; {
		var literals []Literal
		start := source.text
		if shape, literals = source.cutShape(shape[:0]); len(shape) == 0 {
			continue
		}
		parsed := getStatement(shape, dialect.IsMySQL)
		if instances = append(instances, Instance{parsed, literals, start[:len(start)-len(source.text)], dialect}); parsed.IsCompound {
			break
		}
	}
	return instances
}

// CutStatements returns the part of text that has its first count statements.
func CutStatements(text string, dialect Dialect, count int) string {
	source := lexer{text: text, Dialect: dialect}
	for count > 0 && source.text != "" {
		if shape, _ := source.cutShape(nil); len(shape) > 0 {
			count--
		}
	}
	return text[:len(text)-len(source.text)]
}

// SplitTokens returns the tokens of text as they are spelled, and a space for each comment or byte of white space.
func SplitTokens(text string, dialect Dialect) iter.Seq[string] {
	return func(yield func(string) bool) {
		for source := (lexer{text: text, Dialect: dialect}); source.text != ""; {
			start, token := source.text, " "
			if kind, _ := source.cutToken(); kind != tokenNone {
				token = start[:len(start)-len(source.text)]
			}
			if !yield(token) {
				return
			}
		}
	}
}

// cutShape encodes the tokens up to a semicolon: each as its kind and, unless it is a literal, its size and text.
func (l *lexer) cutShape(shape []byte) ([]byte, []Literal) {
	var literals []Literal
	for depth, previous := 0, ""; l.text != ""; {
		kind, text := l.cutToken()
		if kind == tokenSymbol && text == ";" && depth == 0 {
			break
		}
		if kind == tokenSymbol || kind == tokenWord {
			depth, previous = depth+getDepthChange(text, previous, depth), text
		}
		switch {
		case kind == tokenNone, len(shape) > maxShapeSize:
		case kind >= tokenString:
			shape, literals = append(shape, byte(tokenString)), append(literals, Literal{text, kind == tokenNumber, kind == tokenOpaque})
		default:
			shape = append(binary.AppendUvarint(append(shape, byte(kind)), uint64(len(text))), text...)
		}
	}
	return shape, literals
}

// getDepthChange tracks what a semicolon does not end: parentheses, as in CREATE RULE, and the
// body of a function from BEGIN ATOMIC to END.
func getDepthChange(text, previous string, depth int) int {
	switch {
	case text == "(", depth > 0 && strings.EqualFold(text, "case"), strings.EqualFold(text, "atomic") && strings.EqualFold(previous, "begin"):
		return 1
	case depth > 0 && (text == ")" || strings.EqualFold(text, "end")):
		return -1
	default:
		return 0
	}
}

// statementCache maps the shapes of one dialect to their statements.
type statementCache struct {
	mutex      sync.RWMutex
	statements map[string]*Statement
	size       int
}

var postgresCache, mysqlCache statementCache

func getStatement(shape []byte, isMySQL bool) *Statement {
	cache := &postgresCache
	if isMySQL {
		cache = &mysqlCache
	}
	cache.mutex.RLock()
	parsed := cache.statements[string(shape)]
	cache.mutex.RUnlock()
	if parsed != nil {
		return parsed
	}
	key := string(shape)
	if parsed = parseShape(key, isMySQL); len(key) <= maxCachedShapeSize {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.statements == nil || cache.size > maxCacheSize {
			cache.statements, cache.size = map[string]*Statement{}, 0
		}
		cache.statements[key], cache.size = parsed, cache.size+len(key)
	}
	return parsed
}
