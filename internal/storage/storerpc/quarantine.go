package storerpc

// The methods for the objects that a store has quarantined.
const (
	// MethodListQuarantined is MethodList for the quarantine, without a GroupReport.
	MethodListQuarantined Method = iota + 17
	// MethodRestoreQuarantined makes the store serve and replicate the quarantined objects of Run.
	// The caller repeats the request while the response has HasMore set.
	MethodRestoreQuarantined
	// MethodDiscardQuarantined deletes them, and is repeated likewise.
	MethodDiscardQuarantined
)

// SelectAllRuns is the Limit with which MethodRestoreQuarantined and MethodDiscardQuarantined take no Run.
const SelectAllRuns = 1
