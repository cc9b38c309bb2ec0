package live

import (
	"bytes"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// A console cannot be probed, so the evidence against an unknown write comes from the recorded text of later commands.

// classifyWitness takes the words of an undecoded request as a guess. A wrong guess can only cause a divergence.
func classifyWitness(write, witness *effect) (isRead, isUnrelated bool) {
	if !write.isOpaque || !witness.hasUnknownEffects {
		return witness.isReadOnly, false
	}
	var guess protocol.Operation
	if !opaque.GuessOperation(&protocol.Request{Send: protocol.Message{Bytes: witness.Sent}}, &guess) {
		subject, _ := parseAssignment(write)
		return false, !slices.Contains(splitWords(strings.ToLower(string(witness.Sent))), subject) && !bytes.Equal(witness.Sent, write.Sent)
	}
	return guess.Kind == protocol.KindRead, false
}

// omitsSetting reports whether witness lists the settings of a device, and would list the one that change assigns.
func omitsSetting(witness *effect, change *protocol.Operation) bool {
	isSetting := func(read protocol.Operation) bool { return !read.IsWide() && read.Value.State != protocol.StateUnknown }
	return witness.connection.protocol.Traits.HasAny(protocol.TraitConfiguration) && witness.isReadOnly &&
		change.Kind == protocol.KindWrite && !change.IsWide() && slices.ContainsFunc(witness.statement.footprints, isSetting)
}

// parseAssignment returns the last two words of a command line such as "set mtu 9000", in lower case. They are
// empty unless the command is a decoded write or starts with a verb that replaces a value.
func parseAssignment(write *effect) (subject, value string) {
	words := splitWords(strings.ToLower(string(write.Sent)))
	isDecoded := slices.ContainsFunc(write.statement.footprints, func(change protocol.Operation) bool {
		return change.Kind == protocol.KindWrite && !change.IsIndirect
	})
	if len(words) < 2 || words[0] == "no" || !isDecoded && !slices.Contains([]string{"set", "put", "write", "update", "create"}, words[0]) {
		return "", ""
	}
	return words[len(words)-2], words[len(words)-1]
}

// lacksAssignedValue reports whether witness names the subject of the command line write, but its reply lacks the value.
func lacksAssignedValue(write, witness *effect) bool {
	subject, value := parseAssignment(write)
	reply := strings.ToLower(string(witness.Reply))
	namesSubject := slices.Contains(splitWords(strings.ToLower(string(witness.Sent))+" "+reply), subject)
	return namesSubject && !write.unknown.mayBeModified && !slices.Contains(splitWords(reply), value)
}

// isUnchanged reports whether the last of earlier that equals reader had its reply. Either reply may start with a greeting.
func isUnchanged(reader *effect, earlier []*effect) bool {
	for _, other := range slices.Backward(earlier) {
		if bytes.Equal(other.Sent, reader.Sent) {
			if !reader.isOpaque && !other.isOpaque {
				return reader.connection.protocol.CompareReplies(slices.Concat(reader.Queued, reader.Sent), reader.Reply, other.Reply)
			}
			return bytes.HasSuffix(other.Reply, reader.Reply) || bytes.HasSuffix(reader.Reply, other.Reply)
		}
	}
	return false
}

// showsOnlyOtherValue reports whether the next write among later is the same device command with another value, which a
// later read shows, while none shows that of write. If the command adds to a list, write was dropped. Otherwise it has left nothing.
func showsOnlyOtherValue(write *effect, later []*effect) bool {
	_, value := parseAssignment(write)
	index := slices.IndexFunc(later, isNoRead)
	if value == "" || index < 0 || !write.connection.protocol.Traits.HasAny(protocol.TraitConfiguration) {
		return false
	}
	getCommand := func(line []byte) string { return string(line[:bytes.LastIndexByte(line, ' ')+1]) }
	isShown := func(shown *effect) bool {
		return slices.ContainsFunc(later, func(reader *effect) bool { return reader.isReadOnly && mayShowWrite(reader, shown) })
	}
	return getCommand(write.Sent) == getCommand(later[index].Sent) && isShown(later[index]) && !isShown(write)
}

// mayShowWrite is false if write is a command line that assigns a value which the reply of reader lacks.
func mayShowWrite(reader, write *effect) bool {
	_, value := parseAssignment(write)
	return !write.isOpaque || bytes.Contains(bytes.ToLower(reader.Reply), []byte(value))
}

// markModifiedAssignments sets mayBeModified for each of writes whose subject occurs in another that is no assignment.
func markModifiedAssignments(writes []*effect) {
	type routeWord struct {
		route *route
		word  string
	}
	isModified := map[routeWord]bool{}
	for _, write := range writes {
		if subject, _ := parseAssignment(write); subject == "" && write.isOpaque {
			for _, word := range splitWords(strings.ToLower(string(write.Sent))) {
				isModified[routeWord{write.connection.route, word}] = true
			}
		}
	}
	for _, write := range writes {
		subject, _ := parseAssignment(write)
		write.unknown.mayBeModified = isModified[routeWord{write.connection.route, subject}]
	}
}
