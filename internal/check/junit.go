package check

import (
	"encoding/xml"
	"io"
	"strings"
	"time"
)

type junitProblem struct {
	Type    Verdict `xml:"type,attr"`
	Message string  `xml:"message,attr"`
}

type junitCase struct {
	ClassName string        `xml:"classname,attr"`
	Name      string        `xml:"name,attr"`
	Seconds   float64       `xml:"time,attr"`
	Failure   *junitProblem `xml:"failure"`
	Error     *junitProblem `xml:"error"`
	Output    string        `xml:"system-out"`
}

type junitSuite struct {
	XMLName      xml.Name  `xml:"testsuite"`
	Name         string    `xml:"name,attr"`
	TestCount    int       `xml:"tests,attr"`
	FailureCount int       `xml:"failures,attr"`
	ErrorCount   int       `xml:"errors,attr"`
	Seconds      float64   `xml:"time,attr"`
	Case         junitCase `xml:"testcase"`
}

// WriteJUnit writes the report as a suite named commandName with the one test case runName. A verdict that decides
// nothing is an error and not a skipped test, which a pipeline would take for a pass.
func (r *Report) WriteJUnit(output io.Writer, commandName, runName string, duration time.Duration) error {
	var text strings.Builder
	r.WriteText(&text)
	seconds := duration.Round(time.Millisecond).Seconds()
	suite := junitSuite{Name: commandName, TestCount: 1, Seconds: seconds}
	suite.Case = junitCase{ClassName: commandName, Name: runName, Seconds: seconds, Output: text.String()}
	switch problem := (&junitProblem{r.Verdict, r.Scope}); r.Verdict {
	case VerdictFixed, VerdictNoFailure:
	case VerdictStillFails, VerdictFailureFound:
		suite.FailureCount, suite.Case.Failure = 1, problem
	default:
		suite.ErrorCount, suite.Case.Error = 1, problem
	}
	encoded, err := xml.MarshalIndent(suite, "", "  ")
	if err == nil {
		_, err = io.WriteString(output, xml.Header+string(encoded)+"\n")
	}
	return err
}
