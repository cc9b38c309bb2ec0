package line

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
)

// Grammar is a user's description of a line protocol. Each pattern is a regular expression.
type Grammar struct {
	// Terminator ends a line. It defaults to a line feed, and then a carriage return before it is ignored.
	Terminator string `toml:"terminator"`
	// A reply ends with Prompt at the start of a line, or else with the first line that matches LastLine.
	Prompt   string `toml:"prompt"`
	LastLine string `toml:"last_line"`
	// HasGreeting says that the server sends one reply before any request.
	HasGreeting bool `toml:"greeting"`
	// Error matches the reply to a request that had no effect, and Absent that to one whose key does not exist.
	Error    string    `toml:"error"`
	Absent   string    `toml:"absent"`
	Commands []Command `toml:"command"`
}

// Command describes the requests that match Request. The first matching command applies.
type Command struct {
	// Request has the group "key", and may have "field" and "value".
	Request string `toml:"request"`
	// Kind is a key of kindsByName.
	Kind string `toml:"kind"`
	// Reply matches a success. For a read it may have the group "value".
	Reply string `toml:"reply"`
}

// kindsByName has 0 for a request that uses no key.
var kindsByName = map[string]protocol.Kind{
	"read": protocol.KindRead, "write": protocol.KindWrite, "delete": protocol.KindDelete,
	"lock": protocol.KindLock, "unlock": protocol.KindUnlock, "none": 0,
}

type compiledGrammar struct {
	terminator, prompt string
	hasGreeting        bool
	// These are nil if the Grammar omits them.
	lastLine, failure, absent *regexp.Regexp
	commands                  []compiledCommand
}

type compiledCommand struct {
	request, reply *regexp.Regexp
	kind           protocol.Kind
}

// IsEmpty reports whether no field is set.
func (g *Grammar) IsEmpty() bool {
	return g.Terminator+g.Prompt+g.LastLine+g.Error+g.Absent == "" && !g.HasGreeting && len(g.Commands) == 0
}

// Encode validates the grammar, and returns it as a protocol.Conversation.Grammar.
func (g *Grammar) Encode() (string, error) {
	if _, err := g.compilePatterns(); err != nil {
		return "", err
	}
	encoded, err := json.Marshal(g)
	return string(encoded), err
}

// compiledGrammars maps results of Encode to *compiledGrammar. A configuration has few.
var compiledGrammars sync.Map

// loadGrammar returns nil unless encoded is a result of Encode.
func loadGrammar(encoded string) *compiledGrammar {
	if compiled, exists := compiledGrammars.Load(encoded); exists {
		return compiled.(*compiledGrammar)
	}
	var grammar Grammar
	if json.Unmarshal([]byte(encoded), &grammar) != nil {
		return nil
	}
	compiled, err := grammar.compilePatterns()
	if err != nil {
		return nil
	}
	compiledGrammars.Store(encoded, compiled)
	return compiled
}

func (g *Grammar) compilePatterns() (*compiledGrammar, error) {
	if len(g.Commands) == 0 {
		return nil, errors.New("line.command is required")
	} else if g.Prompt != "" && g.LastLine != "" {
		return nil, errors.New("line.prompt and line.last_line exclude each other")
	}
	compiled := &compiledGrammar{terminator: cmp.Or(g.Terminator, "\n"), prompt: g.Prompt, hasGreeting: g.HasGreeting}
	var lastLineErr, failureErr, absentErr error
	compiled.lastLine, lastLineErr = compilePattern("line.last_line", g.LastLine)
	compiled.failure, failureErr = compilePattern("line.error", g.Error)
	compiled.absent, absentErr = compilePattern("line.absent", g.Absent)
	for index, command := range g.Commands {
		added, err := command.compilePatterns()
		if err != nil {
			return nil, fmt.Errorf("line.command %d: %w", index+1, err)
		}
		compiled.commands = append(compiled.commands, added)
	}
	return compiled, cmp.Or(lastLineErr, failureErr, absentErr)
}

func (c *Command) compilePatterns() (compiled compiledCommand, err error) {
	kind, isKnown := kindsByName[strings.ToLower(c.Kind)]
	if compiled.kind = kind; !isKnown {
		names := strings.Join(slices.Sorted(maps.Keys(kindsByName)), ", ")
		return compiled, fmt.Errorf("unknown kind %q: expected one of %s", c.Kind, names)
	} else if c.Request == "" || c.Reply == "" && kind != 0 {
		return compiled, errors.New(`request is required, and so is reply unless kind is "none"`)
	}
	if compiled.request, err = compilePattern("request", c.Request, "key", "field", "value"); err != nil {
		return compiled, err
	} else if kind != 0 && compiled.request.SubexpIndex("key") < 0 {
		return compiled, fmt.Errorf(`request %q lacks a group (?P<key>...)`, c.Request)
	}
	if kind != protocol.KindRead {
		compiled.reply, err = compilePattern("reply", c.Reply)
	} else {
		compiled.reply, err = compilePattern("reply", c.Reply, "value")
	}
	return compiled, err
}

// compilePattern returns nil for an empty pattern. It refuses a named group that is not in groupNames.
func compilePattern(name, pattern string, groupNames ...string) (*regexp.Regexp, error) {
	if pattern == "" {
		return nil, nil //nolint:nilnil // the pattern is optional
	}
	compiled, err := regexp.Compile(pattern)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for _, group := range compiled.SubexpNames() {
		if group != "" && !slices.Contains(groupNames, group) {
			return nil, fmt.Errorf("%s has the group %q: expected only %q", name, group, groupNames)
		}
	}
	return compiled, nil
}
