package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// listProbes returns changes of a reply that no order suggests: nearby numbers, and the values that the message or
// the script's code mentions. If one of them ends the failure, the failure depends on that reply.
func (i *investigation) listProbes(ctx context.Context, subject *operation) (changes []counterfactual.Changes) {
	const maxNumberCount, maxWordCount = 4, 10
	if subject.isEncrypted || !subject.isRead() && subject.Kind != protocol.KindPop && subject.Kind != protocol.KindCounter {
		return nil
	}
	var numbers []int64
	var words []string
	value := string(subject.Value.Bytes)
	_, notNumber := strconv.ParseInt(strings.TrimSpace(value), 10, 64)
	for _, token := range i.listExpectedValues(ctx, subject) {
		if number, err := strconv.ParseInt(token, 10, 64); err == nil && len(numbers) < maxNumberCount && !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		} else if err != nil && notNumber != nil && len(words) < maxWordCount && token != value && !slices.Contains(words, token) {
			words = append(words, token)
		}
	}
	format, received := reply.FindFormat(i.getProtocol(subject.request)), subject.received
	replies := format.ListNumberChanges(received, numbers)
	for _, word := range words {
		if subject.Value.State == protocol.StateKnown {
			replies = append(replies, format.ReplaceValue(received, string(subject.Field), subject.Value.Bytes, []byte(word)))
		}
	}
	for _, rewritten := range replies {
		switch {
		case rewritten == nil:
		case subject.isFile:
			changes = append(changes, counterfactual.Changes{Files: []counterfactual.FileChange{{Path: subject.target, Content: rewritten}}})
		default:
			changes = append(changes, newReplyChange(subject.request, received, rewritten))
		}
	}
	return changes
}

// getComparisonPattern matches a literal with which code compares something.
var getComparisonPattern = compileLazily(`(?:[=!<>]=?|\b(?:eq|ne|in|ge|le|gt|lt))\s*[(\[]*\s*b?(?:"([^"\\$]{1,64})"|'([^'\\]{1,64})'|([0-9]{1,15})\b)`)

// listExpectedValues returns the tokens of a message that quotes the value of a read, and then the literals
// that the script compares anything with, nearest first to a line that names the key.
func (i *investigation) listExpectedValues(ctx context.Context, read *operation) (values []string) {
	if containsWord(i.failure.summary, strings.TrimSpace(string(read.Value.Bytes))) {
		values = listTokens([]byte(i.failure.summary))
		slices.Reverse(values)
	}
	files, err := i.LoadScriptFiles(ctx, i.failure.ID.Process)
	if err != nil {
		return values // the probes are optional
	}
	type literal struct {
		text     string
		distance int
	}
	var literals []literal
	keyWords := slices.DeleteFunc(splitLetterWords(read.target), func(word string) bool { return len(word) < 3 })
	for _, file := range files {
		distance := maxSearchDistance
		for line := range strings.Lines(string(file.Content)) {
			if distance++; len(keyWords) > 0 && slices.Contains(splitLetterWords(line), keyWords[len(keyWords)-1]) {
				distance = 0
			}
			for _, match := range getComparisonPattern().FindAllStringSubmatch(line, -1) {
				literals = append(literals, literal{match[1] + match[2] + match[3], distance})
			}
		}
	}
	slices.SortStableFunc(literals, func(first, second literal) int { return cmp.Compare(first.distance, second.distance) })
	for _, found := range literals {
		values = append(values, found.text)
	}
	return values
}

// probeReplies returns the finding for the last reply of the failing script on which the failure depends although no other actor influenced it, or nil.
func (i *investigation) probeReplies(ctx context.Context) (last *finding) {
	const maxProbedCount = 3
	for _, read := range slices.Backward(i.listInputs(maxProbedCount)) { // in order of access
		found := i.newFinding(UnexpectedValue, read, "The failure depends on %s. %s", i.describeInput(read), i.describeSource(read))
		if found.subject = read; read.Value.State == protocol.StateAbsent {
			found.alternatives = []alternative{{restored: read, value: []byte("1")}}
		}
		if i.testFinding(ctx, found); found.effect >= effectMessage {
			found.isDerived, last = false, found.addNote(read, "decides the failure")
		}
	}
	return last
}

func (g *conflictGraph) describeSource(read *operation) string {
	before, _ := g.listNeighbors(read)
	if write := findLast(before, (*operation).isWrite); write != nil {
		return fmt.Sprintf("The last recorded write before it is %s.", g.FormatAccess(write.id.Process, write.access))
	}
	return "No write of that state was identified."
}

// mayComeFromRecordedWrite reports whether a recorded request can have produced the value of a read, in a way that the graph does not show.
func (g *conflictGraph) mayComeFromRecordedWrite(read *operation) bool {
	isOtherTask := func(other *operation) bool { return g.getRelation(other.request, read.request) == sameThread } // of one event loop
	return !read.isFile && slices.ContainsFunc(g.listOverlapping(read), isOtherTask) || !read.isFile && slices.ContainsFunc(g.requests, func(other *request) bool {
		return other.channelID == read.channelID && other != read.request && other.mayHaveWritten() && (read.isOpaque || read.KeyColumns != "" &&
			slices.ContainsFunc(other.operations, func(own *operation) bool { return bytes.Equal(own.Namespace, read.Namespace) }))
	})
}
