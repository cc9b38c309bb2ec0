package redis

// measureAtomicPart returns the size of the first command or, if that is MULTI, of the transaction. The server may
// execute the commands of other clients between any two such parts of a pipeline.
func measureAtomicPart(sent []byte) int {
	name, _, rest := parseCommand(sent)
	for isQueued := name == "MULTI"; isQueued && name != ""; {
		name, _, rest = parseCommand(rest)
		isQueued = name != "EXEC" && name != "DISCARD"
	}
	return len(sent) - len(rest) // rest is empty after an incomplete command
}
