// Package doctor checks whether a host can record, and whether a command can be recorded.
// The checks change nothing.
package doctor

import "fmt"

// Values of Finding.Status.
const (
	StatusOK      = "ok"
	StatusWarning = "warning" // recording works, with less redundancy or accuracy
	StatusFailed  = "failed"
)

// Finding is the result of one check. Unless Status is StatusOK, Detail says what to do.
type Finding struct {
	Check  string `json:"check"`
	Status string `json:"status"`
	Detail string `json:"detail"`
}

// NewFinding formats the Detail of a Finding.
func NewFinding(check, status, format string, arguments ...any) Finding {
	return Finding{Check: check, Status: status, Detail: fmt.Sprintf(format, arguments...)}
}
