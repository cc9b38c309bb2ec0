package message

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/inspect"
)

func splitOutput(output string) (lines []inspect.OutputLine) {
	for line := range strings.Lines(output) {
		lines = append(lines, inspect.OutputLine{Stream: "stderr", Payload: []byte(line)})
	}
	return lines
}

// matchLines passes the lines one at a time.
func matchLines(lines []inspect.OutputLine, patterns []*regexp.Regexp, isRunning bool) (matches []Message) {
	matcher := lineMatcher{patterns: patterns, isRunning: isRunning}
	matcher.visit = func(found Message) { matches = append(matches, found) }
	for index := range lines {
		matcher.addLines(lines[index:index+1], index == len(lines)-1)
	}
	return matches
}

const taskFrames = "Traceback (most recent call last):\n  File \"/opt/worker.py\", line 7, in run\n    sites[name]\n"

func TestMatchesAreExceptionsOrSingleLines(t *testing.T) {
	patterns := []*regexp.Regexp{regexp.MustCompile(`^Traceback`), regexp.MustCompile(`lost$`)}
	const chain = "\nDuring handling of the above exception, another exception occurred:\n\n"
	for _, test := range []struct {
		output    string
		isRunning bool
		expected  []string
	}{
		{"ok\n" + taskFrames + "KeyError: 1\nok\n" + taskFrames + "KeyError: 1\n", false,
			[]string{"KeyError: 1 worker.py:7"}},
		{taskFrames + "KeyError: 1\n" + chain + taskFrames + "OSError\n", false, []string{"OSError worker.py:7"}},
		{"link lost\r\nlost link\n", false, []string{"link lost "}},
		{`{"trace": "Traceback (most recent call last):\n KeyError"} lost` + "\n", true,
			[]string{`{"trace": "Traceback (most recent call last):\n KeyError"} lost `}},
		{messageCases["exception group"].output, true, []string{"ValueError: the config is empty push.py:4"}},
		{messageCases["exception group"].output + "waiting\n", true, []string{"ValueError: the config is empty push.py:4"}},
		{taskFrames, true, nil},
		{taskFrames + "KeyErr", true, nil},
		{taskFrames, false, []string{"Traceback (most recent call last): "}},
	} {
		var actual []string
		for _, match := range matchLines(splitOutput(test.output), patterns, test.isRunning) {
			actual = append(actual, match.Text+" "+match.Location.String())
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("the matches of %q are %q, expected %q", test.output, actual, test.expected)
		}
	}
}

func FuzzMatchLines(f *testing.F) {
	f.Add(taskFrames + "KeyError: 1\nThe above exception was the cause:\n" + taskFrames)
	patterns := []*regexp.Regexp{regexp.MustCompile(`.`)}
	f.Fuzz(func(t *testing.T, output string) {
		for _, match := range matchLines(splitOutput(output), patterns, false) {
			if !strings.Contains(output, strings.TrimSuffix(match.Text, "...")) {
				t.Errorf("the message %q is not in the output", match.Text)
			}
		}
	})
}
