package driver

import "fmt"

// Recording is the output of `seal --json`.
type Recording struct {
	ID           string `json:"recording"`
	ProcessCount int    `json:"process_count"`
	AccessCount  int    `json:"access_count"`
	GapCount     int    `json:"gap_count"`
	StoredBytes  int64  `json:"stored_bytes"`
}

// Process is a line of `ps --json`.
type Process struct {
	Name        string   `json:"process"`
	Host        string   `json:"host"`
	Arguments   []string `json:"argv"`
	IsRecorded  bool     `json:"recorded"`
	AccessCount int      `json:"access_count"`
	ExitStatus  *int     `json:"exit_status"`
	GapCount    int      `json:"gap_count"`
}

// DumpRow is a line of `dump --json`: a gap if Gap is set, and otherwise an access.
type DumpRow struct {
	Process string `json:"process"`

	Access  int    `json:"access"`
	Call    string `json:"call"`
	Peer    string `json:"peer"`
	Payload []byte `json:"payload"`

	Gap         string `json:"gap"`
	Detail      string `json:"detail"`
	FirstAccess int    `json:"first_access"`
	AccessCount *int   `json:"access_count"`
}

// GetAccessName returns PROCESS:NUMBER.
func (r DumpRow) GetAccessName() string { return fmt.Sprintf("%s:%d", r.Process, r.Access) }

// Edge is a line of `edges --json`. From and To are PROCESS:NUMBER.
type Edge struct {
	From       string `json:"from"`
	To         string `json:"to"`
	Origin     string `json:"origin"`
	Rule       string `json:"rule"`
	Confidence string `json:"confidence"`
	Key        string `json:"key"`
	IsRejected bool   `json:"rejected"`
	// Gate is the access, and GatePhase its "entry" or "exit", that replay holds until the entry of From.
	Gate      string `json:"gate"`
	GatePhase string `json:"gate_phase"`
}

// ReplayReport is the last line of `replay --json`.
type ReplayReport struct {
	Status            string      `json:"status"`
	RecordedEdgeCount int         `json:"recorded_edge_count"`
	InferredEdgeCount int         `json:"inferred_edge_count"`
	Processes         []Process   `json:"processes"`
	Divergence        *Divergence `json:"divergence"`
}

// Divergence is the first mismatch of a replay.
type Divergence struct {
	Process  string `json:"process"`
	Access   int    `json:"access"`
	Expected any    `json:"expected"`
	Actual   any    `json:"actual"`
}
