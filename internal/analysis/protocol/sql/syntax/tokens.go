package syntax

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
)

// maxDepth bounds the nesting of a statement. A deeper one has KindUnknown.
const maxDepth = 100

type token struct {
	text     string // of a word in lower case; of a group, its opening token
	children tokens
	index    int // of a literal or parameter
	kind     tokenKind
}

// tokens is a sequence from whose start the methods consume.
type tokens []token

// treeBuilder decodes a shape.
type treeBuilder struct {
	shape                        string
	isMySQL, isInvalid           bool
	literalCount, parameterCount int
}

func (b *treeBuilder) cutToken() token {
	next := token{kind: tokenKind(b.shape[0])}
	if b.shape = b.shape[1:]; next.kind == tokenString {
		next.index = b.literalCount
		b.literalCount++
		return next
	}
	size, start := binary.Uvarint([]byte(b.shape[:min(len(b.shape), binary.MaxVarintLen32)]))
	next.text, b.shape = b.shape[start:start+int(size)], b.shape[start+int(size):]
	switch {
	case next.kind == tokenWord, next.kind == tokenVariable, b.isMySQL && next.kind == tokenName:
		next.text = strings.ToLower(next.text)
	case next.kind == tokenParameter && b.isMySQL:
		next.index = b.parameterCount
		b.parameterCount++
	case next.kind == tokenParameter:
		number, _ := strconv.Atoi(next.text[1:])
		next.index = number - 1
	}
	return next
}

// buildGroup returns the tokens up to closing, which is empty for the whole statement.
func (b *treeBuilder) buildGroup(closing string, depth int) (group tokens) {
	for b.isInvalid = b.isInvalid || depth > maxDepth; b.shape != "" && !b.isInvalid; {
		next := b.cutToken()
		if previous := group.getLast(); next.kind == tokenWord && (previous.isWord(".") || previous.isWord("as") && !startsStatement(tokens{next})) {
			next.kind = tokenName
		}
		switch {
		case closing != "" && next.isWord(closing):
			return group
		case next.isWord("("):
			next.kind, next.children = tokenGroup, b.buildGroup(")", depth+1)
		case next.isWord("["):
			next.kind, next.children = tokenGroup, b.buildGroup("]", depth+1)
		case next.isWord("case"):
			next.kind, next.children = tokenGroup, b.buildGroup("end", depth+1)
		}
		group = append(group, next)
	}
	b.isInvalid = b.isInvalid || closing != ""
	return group
}

// isWord reports whether the token is one of the keywords or symbols.
func (t token) isWord(words ...string) bool {
	return (t.kind == tokenWord || t.kind == tokenSymbol) && slices.Contains(words, t.text)
}

func (t token) isName() bool { return t.kind == tokenWord || t.kind == tokenName }

func (t token) isParenthesized() bool { return t.kind == tokenGroup && t.text == "(" }

// getAt returns a token of kind tokenNone if index is out of range.
func (t tokens) getAt(index int) token {
	if index < 0 || index >= len(t) {
		return token{}
	}
	return t[index]
}

func (t tokens) getLast() token { return t.getAt(len(t) - 1) }

func (t *tokens) takeToken() token {
	next := t.getAt(0)
	*t = (*t)[min(1, len(*t)):]
	return next
}

// acceptWords consumes the keywords or symbols if all of them come next.
func (t *tokens) acceptWords(words ...string) bool {
	for index, word := range words {
		if !t.getAt(index).isWord(word) {
			return false
		}
	}
	*t = (*t)[len(words):]
	return true
}

// skipWords consumes any number of the words, in any order.
func (t *tokens) skipWords(words ...string) {
	for t.getAt(0).isWord(words...) {
		t.takeToken()
	}
}

// findWords returns what follows the first occurrence of the sequence of words.
func (t tokens) findWords(words ...string) (rest tokens, isFound bool) {
	for ; len(t) > 0; t = t[1:] {
		if t.acceptWords(words...) {
			return t, true
		}
	}
	return nil, false
}

func (t tokens) hasWords(words ...string) bool {
	_, isFound := t.findWords(words...)
	return isFound
}

// takeUntil consumes the tokens before the first index for which isEnd is true.
func (t *tokens) takeUntil(isEnd func(all tokens, index int) bool) tokens {
	all, index := *t, 0
	for index < len(all) && !isEnd(all, index) {
		index++
	}
	*t = all[index:]
	return all[:index]
}

// splitAt cuts the tokens at each of the separators.
func (t tokens) splitAt(separators ...string) (parts []tokens) {
	for {
		parts = append(parts, t.takeUntil(func(all tokens, index int) bool { return all[index].isWord(separators...) }))
		if t.takeToken().kind == tokenNone {
			return parts
		}
	}
}

// takeQualifiedName consumes `name`, `qualifier.name` or a longer path. name is empty if there is none.
func (t *tokens) takeQualifiedName() (qualifier, name string) {
	if !t.getAt(0).isName() {
		return "", ""
	}
	for name = t.takeToken().text; t.getAt(0).isWord(".") && t.getAt(1).isName(); *t = (*t)[2:] {
		qualifier, name = name, t.getAt(1).text
	}
	return qualifier, name
}

// takeNames consumes a list of names in parentheses. It returns nil if the list has anything else.
func (t *tokens) takeNames() (names []string) {
	for _, element := range t.takeToken().children.splitAt(",") {
		_, name := element.takeQualifiedName()
		if name == "" || len(element) > 0 {
			return nil
		}
		names = append(names, name)
	}
	return names
}

func startsStatement(t tokens) bool {
	return startsQuery(t) || t.getAt(0).isWord("insert", "replace", "update", "delete", "merge")
}

// startsQuery reports whether the tokens are a statement that can be nested in an expression.
func startsQuery(t tokens) bool {
	first := t.getAt(0)
	if first.isParenthesized() { // as in `(SELECT 1) UNION ...`, but not `(SELECT 1) + 2`
		return startsQuery(first.children) && (len(t) == 1 || t[1].isWord("union", "intersect", "except", "order", "limit", "offset", "fetch", "for"))
	}
	return first.isWord("select", "with", "values", "table")
}
