package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// From outside, a loop that still polls at the poll limit equals an endless one. This file searches the text of the
// scripts' own code for anything that could count the tries. A wrong match only withholds a verdict.

type loopPatterns struct {
	comment, forHeader, whileHeader, libraryLock, earlyExit, sleep, call, builtinCall *regexp.Regexp
	function, word, retryLibrary                                                      *regexp.Regexp
	numericRange, literalList, operand, definition, update, assignment, result        *regexp.Regexp
}

var getLoopPatterns = sync.OnceValue(func() *loopPatterns {
	return &loopPatterns{
		comment:     regexp.MustCompile(`(?i)(?:^|\s)(?:#|// ).*|"(?:select|update|insert) [^"$]*"|'(?:select|update|insert) [^']*'`),
		forHeader:   regexp.MustCompile(`\bfor(?:each)?\b.*(?:\b(?:in|of)\b|[({])`),
		whileHeader: regexp.MustCompile(`\b(?:while|until)\b|\bfor\s*\(+\s*;\s*;`),
		libraryLock: regexp.MustCompile(`\.lock\(`), // redis-py, whose loop ends only at a deadline
		earlyExit:   regexp.MustCompile(`\b(?:break|return|last|exit|goto|any|all|next|raise)\b`),
		sleep:       regexp.MustCompile(`(?i)sleep|wait|pause|timeout|\bafter\b|select\W+undef`),
		call:        regexp.MustCompile(`\w\(|\$|\bdo\b`),
		builtinCall: regexp.MustCompile(`(?:^|[^.\w])(?:str|int|len|min|max|print|range|any|all|next|exit)\(`),
		// The group that matches is the name of a function in Python, Ruby, Perl, JavaScript, Tcl or a shell.
		function: regexp.MustCompile(`\b(?:def|sub|function|proc) +(\w+)|^\s*(\w+) *\(\) *\{`),
		// The group that matches is a name that is called.
		word: regexp.MustCompile(`(?m)(\w+)\(|` +
			`(?:^|[;&|!{[]|\$\(|\b(?:if|until|while|then|do|else) )[ \t]*(\w+)\b(?:[ ;)\]]|$)`),
		retryLibrary: regexp.MustCompile(`(?i)^\s*(?:import|from|use|require|const)\b.*` +
			`(?:retry|tenacity|backoff|stamina|polling)|` +
			`--retry\b|[(,] *(?:max_)?(?:retries|tries|attempts) *[=:]`),
		// The group that matches has the operands of the range.
		numericRange: regexp.MustCompile(`\b(?:range|count|repeat|islice)\((.*)\)|\bseq ([^)` + "`" + `]*)|` +
			`([\w$]+ ?\.\. ?[^)}]+)|[;{][^;{]*?[<>]=?([^;}]*)[;}]`),
		literalList: regexp.MustCompile(`\bin +(?:[(\[]["'\d]|[\w ./-]+; *do)`),
		operand:     regexp.MustCompile(`, *| +|\.\.`),
		definition:  regexp.MustCompile(`^\s*(?:\w+ )?\$?(\w+) *= *(.*?)[;\s]*$`),
		// The group that matches is a variable whose next value depends on its last.
		update: regexp.MustCompile(`(\w+)\]?(?: ?[-+*/]=|\+\+|--[\s;)])|(?:\+\+|\(--|(?:^|[;{\[])\s*incr )\$?(\w+)|` +
			`(\w+)\.(?:append|pop|popleft|push|shift|add)\(|\bnext\((\w+)`),
		// result precedes a comprehension, whose loop it does not leave.
		result:     regexp.MustCompile(`^\s*(?:(?:if|elif|else)\b.*?: *)?(?:return|raise|sys\.exit)\b`),
		assignment: regexp.MustCompile(`(\w+) ?:?= ?([^=].*)`),
	}
})

// ownCode is one file, command or standard input of the scripts, without comments and SQL statements.
type ownCode struct {
	name  string
	lines []string
}

func newOwnCode(name, content string) ownCode {
	code := ownCode{name: name}
	for line := range strings.Lines(content) {
		code.lines = append(code.lines, strings.TrimRight(getLoopPatterns().comment.ReplaceAllString(line, ""), " \r\n"))
	}
	return code
}

// listFunctions returns the text of each function by its name.
func listFunctions(codes []ownCode) map[string]string {
	functions := map[string]string{}
	for _, code := range codes {
		for index, line := range code.lines {
			if match := getLoopPatterns().function.FindStringSubmatch(line); match != nil {
				functions[match[1]+match[2]] += "\n" + strings.Replace(code.getLoopText(index), match[0], "", 1)
			}
		}
	}
	return functions
}

// expandCalls appends to text that of each function which it calls, also indirectly. It returns their names too.
func expandCalls(text string, functions map[string]string) (expanded string, isCalled map[string]bool) {
	isCalled = map[string]bool{}
	for pending := []string{text}; len(pending) > 0; pending = pending[1:] {
		expanded += pending[0]
		for _, word := range getLoopPatterns().word.FindAllStringSubmatch(pending[0], -1) {
			if name := word[1] + word[2]; functions[name] != "" && !isCalled[name] {
				isCalled[name], pending = true, append(pending, functions[name])
			}
		}
	}
	return expanded, isCalled
}

// polling is what is known of the loops that have reached the poll limit.
type polling struct {
	limit int
	// isBusy says that one did not sleep between its tries.
	isBusy    bool
	functions map[string]string
}

// mayPoll reports whether code could be such a loop.
func (p *polling) mayPoll(text string) bool {
	expanded, _ := expandCalls(text, p.functions)
	return p.isBusy || getLoopPatterns().sleep.MatchString(expanded)
}

// isRecursion reports whether line defines a function that may poll by calling itself.
func (p *polling) isRecursion(line string) bool {
	match := getLoopPatterns().function.FindStringSubmatch(line)
	if match == nil {
		return false
	}
	name := match[1] + match[2]
	_, isCalled := expandCalls(p.functions[name], p.functions)
	return isCalled[name] && p.mayPoll(p.functions[name])
}

// DescribeCountedLoop takes the files of scripts that have polled pollLimit times, without a sleep if isBusy. It
// returns the loops that may end after more tries, as a plural noun phrase, or an empty string if their own code polls
// and has no such loop.
func (e *Edit) DescribeCountedLoop(paths []string, pollLimit int, isBusy bool) string {
	var codes []ownCode
	for _, script := range e.Scripts {
		codes = append(codes, newOwnCode("the command of "+script.Name, strings.Join(script.Argv, " ")),
			newOwnCode("the input of "+script.Name, string(script.Input)))
	}
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	for _, path := range paths {
		for _, content := range e.readInputs(path) {
			codes = append(codes, newOwnCode(path, string(content)))
		}
	}
	patterns, hasEndlessLoop := getLoopPatterns(), false
	polled := &polling{limit: pollLimit, isBusy: isBusy, functions: listFunctions(codes)}
	for _, code := range codes {
		for index, line := range code.lines {
			if code.isCountedFor(index, polled) || code.isCounterUpdate(line, pollLimit) || polled.isRecursion(line) ||
				patterns.retryLibrary.MatchString(line) {
				return fmt.Sprintf("more than %d tries, which line %d of %s may count", pollLimit, index+1, code.name)
			}
			hasEndlessLoop = hasEndlessLoop || patterns.libraryLock.MatchString(line) ||
				patterns.whileHeader.MatchString(line) && polled.mayPoll(code.getLoopText(index))
		}
	}
	if !hasEndlessLoop {
		return fmt.Sprintf("more than %d tries, which a library or a recursion may count", pollLimit)
	}
	if library := findPollingLibrary(paths, isBusy); library != "" {
		return fmt.Sprintf("more than %d tries, which the library %s may count", pollLimit, library)
	}
	return ""
}

// getLoopText returns the line at index with the more indented lines after it. If its body is not indented, that
// is the rest of the file.
func (c ownCode) getLoopText(index int) string {
	getIndentation := func(line string) int { return len(line) - len(strings.TrimLeft(line, " \t")) }
	header, end := c.lines[index], index+1
	isOpening := func(line string) bool { return slices.Contains([]string{"", "do", "{"}, strings.TrimSpace(line)) }
	hasBody := false
	for ; end < len(c.lines) && (isOpening(c.lines[end]) || getIndentation(c.lines[end]) > getIndentation(header)); end++ {
		hasBody = hasBody || !isOpening(c.lines[end])
	}
	last := strings.TrimSpace(strings.Join(c.lines[index:end], " "))
	if !hasBody && (strings.HasSuffix(last, " do") || strings.HasSuffix(last, "{")) {
		end = len(c.lines)
	}
	return strings.Join(c.lines[index:end], "\n")
}

// isCountedFor reports whether the line at index starts a for loop that may poll polled.limit times or more.
func (c ownCode) isCountedFor(index int, polled *polling) bool {
	patterns, header, pollLimit := getLoopPatterns(), c.lines[index], polled.limit
	if !patterns.forHeader.MatchString(header) || patterns.literalList.MatchString(header) {
		return false
	}
	text := patterns.result.ReplaceAllString(c.getLoopText(index), "")
	if !patterns.earlyExit.MatchString(text) { // a poll that succeeds leaves its loop
		return false
	}
	match := patterns.numericRange.FindStringSubmatch(header)
	if match == nil {
		return !patterns.whileHeader.MatchString(header) && polled.mayPoll(text)
	}
	isUnknown := func(operand string) bool { return !c.isBelowLimit(operand, pollLimit) }
	operands := patterns.operand.Split(strings.TrimSpace(strings.Join(match[1:], "")), -1)
	body := patterns.builtinCall.ReplaceAllString(strings.Replace(text, match[0], "", 1), "")
	return slices.ContainsFunc(operands, isUnknown) && patterns.call.MatchString(body)
}

// isBelowLimit reports whether operand is a number below pollLimit, or a name whose definitions all are.
func (c ownCode) isBelowLimit(operand string, pollLimit int) bool {
	isSmall := func(text string) bool {
		number, err := strconv.Atoi(text)
		return err == nil && number < pollLimit
	}
	operand, isDefined := strings.Trim(operand, `$"{}`), false
	for _, line := range c.lines {
		if match := getLoopPatterns().definition.FindStringSubmatch(line); match != nil && match[1] == operand {
			if isDefined = true; !isSmall(match[2]) {
				return false
			}
		}
	}
	return isDefined || isSmall(operand)
}

// isCounterUpdate reports whether line changes a variable by its own value, and a condition in the file tests that
// variable. It excepts one that counts by 1 up to less than pollLimit.
func (c ownCode) isCounterUpdate(line string, pollLimit int) bool {
	patterns := getLoopPatterns()
	var name string
	if match := patterns.update.FindStringSubmatch(line); match != nil {
		name = strings.Join(match[1:], "")
	} else if match := patterns.assignment.FindStringSubmatch(line); match != nil && strings.ContainsAny(match[2], "+-*/") &&
		regexp.MustCompile(`(?:^|[^\w./"'-])`+match[1]+`\b[ }]*[-+*/]`).MatchString(match[2]) {
		name = match[1]
	}
	if name == "" || patterns.forHeader.MatchString(line) {
		return false
	}
	const comparison = `(?:[<>]=?|[=!]=|-(?:l[te]|g[te]|eq|ne))`
	variable := `\b` + name + `\b`
	isTested := regexp.MustCompile(variable + `[-+*/\w )}"\]]*? ?` + comparison + `|` + comparison + `[\w "$({.]*` + variable +
		`|\b(?:if|while|until|unless|not|and|or)[\s(!$]+(?:\w+\.|next\()?` + variable + `(?:[:);]|,| and | or |$)|\(\( *(?:--)?` + variable + `(?:--)? *\)\)`)
	countsByOne := regexp.MustCompile(`\+\+|\+=? ?1(?:[^\w.]|$)|\bincr `).MatchString(line)
	upperBound := regexp.MustCompile(variable + `[}"]* ?` + comparison + ` ?([$"{\w}]+)(?:[:;)]| \]| and | or |$)`)
	return slices.ContainsFunc(c.lines, func(condition string) bool {
		bound := upperBound.FindStringSubmatch(condition)
		return isTested.MatchString(condition) && (!countsByOne || bound == nil || !c.isBelowLimit(bound[1], pollLimit))
	})
}
