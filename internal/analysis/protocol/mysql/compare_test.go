package mysql

import "testing"

// A trial runs in a transaction. If that counted as a difference, the file would be loaded again, with other IDs.
func TestStatusAfterALocalFileIsNotCompared(t *testing.T) {
	formatReply := func(name, rowCount, status byte) []byte {
		return []byte{2, 0, 0, 1, markerNull, name, 7, 0, 0, 4, markerOK, rowCount, 0, status, 0, 0, 0}
	}
	const autocommit, inTransaction = 2, 3
	request, recorded := encodeStatement("LOAD DATA LOCAL INFILE 'a' INTO TABLE ports"), formatReply('a', 2, autocommit)
	for actual, expected := range map[string]bool{
		string(formatReply('a', 2, inTransaction)): true, string(formatReply('a', 1, autocommit)): false, string(formatReply('b', 2, autocommit)): false,
	} {
		if compareReplies(request, recorded, []byte(actual)) != expected {
			t.Errorf("compareReplies of %x and %x is %v, expected %v", recorded, actual, !expected, expected)
		}
	}
}
