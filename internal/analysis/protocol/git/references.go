package git

import (
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// repository is a namespace whose keys are references, and whose values are object IDs.
type repository []byte

// newRepository gives one name to the spellings of a path that a server accepts.
func newRepository(path string) repository {
	return repository(strings.Trim(strings.TrimSuffix(strings.TrimRight(path, "/"), ".git"), "/"))
}

func isObjectID(text string) bool {
	const sha1Length, sha256Length = 40, 64
	return (len(text) == sha1Length || len(text) == sha256Length) && strings.Trim(text, "0123456789abcdef") == ""
}

func newReferenceValue(objectID string) protocol.Value {
	if strings.Trim(objectID, "0") == "" {
		return protocol.NewExistence(false)
	}
	return protocol.NewValue([]byte(objectID))
}

func abbreviateID(objectID string) string { return objectID[:7] }

// splitWords omits the capabilities that follow a zero byte.
func splitWords(line string) []string {
	line, _, _ = strings.Cut(line, "\x00")
	return strings.Split(line, " ")
}

func setSummary(request *protocol.Request, sent string, received []string) {
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		return protocol.NewSummary(request, sent, strings.Join(received, ", "))
	}
}

// interpretListing takes an advertisement or the reply to ls-refs, which covers the references with one of prefixes.
func (r repository) interpretListing(prefixes []string, reply []byte, request *protocol.Request) {
	request.Action = protocol.ActionQuery
	lines := listLines(reply)
	switch {
	case len(lines) > 0 && strings.HasPrefix(lines[0], errorPrefix):
		request.Outcome, request.ErrorClass = protocol.OutcomeFailed, protocol.ErrorOther
		setSummary(request, "list "+string(r), lines[:1])
		return
	case slices.Contains(lines, versionLine):
		request.Action = protocol.ActionSession
		setSummary(request, "open "+string(r), []string{versionLine})
		return
	case len(prefixes) == 0:
		request.Operations = append(request.Operations, protocol.Operation{Kind: protocol.KindRead, Namespace: r})
	}
	for _, prefix := range prefixes {
		if !strings.HasPrefix(prefix, "refs/") && strings.HasPrefix("HEAD", prefix) {
			prefix = "refs/heads/" // it stands for one of those
		}
		read := protocol.Operation{Kind: protocol.KindRead, Namespace: r, Key: []byte(prefix), Extent: protocol.ExtentPrefix}
		request.Operations = append(request.Operations, read)
	}
	var listed []string
	for _, line := range lines {
		words := splitWords(line)
		if len(words) >= 2 && isObjectID(words[0]) && strings.HasPrefix(words[1], "refs/") && !strings.HasSuffix(words[1], "^{}") {
			read := protocol.Operation{Kind: protocol.KindRead, Namespace: r, Key: []byte(words[1]), Value: newReferenceValue(words[0])}
			request.Operations, listed = append(request.Operations, read), append(listed, words[1]+" "+abbreviateID(words[0]))
		}
	}
	if listed == nil {
		listed = []string{"no references"}
	}
	setSummary(request, "list "+string(r), listed)
}

// interpretFetch takes a request to git-upload-pack. Objects are immutable, so only a listing reads any state.
func (r repository) interpretFetch(sent, reply []byte, request *protocol.Request) {
	lines := listLines(sent)
	if !slices.Contains(lines, "command=ls-refs") {
		request.Action = protocol.ActionQuery
		setSummary(request, "fetch "+string(r), []string{"objects"})
		if message, isFailed := findError(reply); isFailed {
			request.Outcome, request.ErrorClass = protocol.OutcomeFailed, protocol.ErrorOther
			setSummary(request, "fetch "+string(r), []string{message})
		}
		return
	}
	var prefixes []string
	for _, line := range lines {
		if prefix, isPrefix := strings.CutPrefix(line, "ref-prefix "); isPrefix {
			prefixes = append(prefixes, prefix)
		}
	}
	r.interpretListing(prefixes, reply, request)
}

// pushResult is what a report (gitprotocol-pack) says of one reference.
type pushResult struct {
	isAccepted bool
	// isRedirected says that a hook has changed another reference instead.
	isRedirected bool
	reason       string
}

func parseReport(reply []byte) map[string]pushResult {
	results, reference := map[string]pushResult{}, ""
	for _, line := range listLines(removeSideband(reply)) {
		switch status, rest, _ := strings.Cut(line, " "); status {
		case "ok", "ng":
			reference, rest, _ = strings.Cut(rest, " ")
			results[reference] = pushResult{isAccepted: status == "ok", reason: rest}
		case "option":
			results[reference] = pushResult{isAccepted: true, isRedirected: true}
		}
	}
	return results
}

// classifyRefusal takes one of the fixed reasons of git-receive-pack.
func classifyRefusal(reason string) (protocol.Rejection, protocol.ErrorClass) {
	conflicts := []string{"failed to update ref", "failed to delete", "cannot lock ref", "non-fast-forward", "atomic transaction failed",
		"incorrect old value provided", "reference already exists", "reference does not exist"}
	if slices.ContainsFunc(conflicts, func(conflict string) bool { return strings.HasPrefix(reason, conflict) }) {
		return protocol.RejectionCondition, protocol.ErrorConflict
	}
	return protocol.RejectionNone, protocol.ErrorOther // a hook or a setting, whose reason is not known to be a reference
}

// listCommands returns the changes that a push asks for, and their description.
func (r repository) listCommands(sent []byte) (changes []protocol.Operation, description string) {
	var commands sectionScanner
	_ = commands.scanPackets(sent) // the valid packets count
	var texts []string
	for _, line := range listLines(sent[:commands.size]) {
		words := splitWords(line)
		if len(words) != 3 || !isObjectID(words[0]) || !isObjectID(words[1]) || words[2] == "" {
			continue
		}
		change := protocol.Operation{Kind: protocol.KindCompareAndSet, Namespace: r, Key: []byte(words[2]),
			Previous: newReferenceValue(words[0]), Value: newReferenceValue(words[1])}
		if change.Value.State == protocol.StateAbsent {
			change.Kind = protocol.KindDelete
		} else if change.Previous.State == protocol.StateAbsent {
			change.Kind = protocol.KindWrite
		}
		changes, texts = append(changes, change), append(texts, words[2]+" "+abbreviateID(words[0])+".."+abbreviateID(words[1]))
	}
	return changes, strings.TrimSpace("push " + string(r) + " " + strings.Join(texts, ", "))
}

// interpretPush takes a request to git-receive-pack, which accepts or refuses each reference by itself.
func (r repository) interpretPush(sent, reply []byte, request *protocol.Request) {
	changes, description := r.listCommands(sent)
	request.Action = cmp.Or(protocol.DeriveAction(changes), protocol.ActionSession)
	results, refusedCount := parseReport(reply), 0
	if len(results) > 0 { // the report precedes the last hooks, and so the end of the reply
		request.Outcome = protocol.OutcomeAcknowledged
	}
	var received []string
	for _, change := range changes {
		switch result, isReported := results[string(change.Key)]; {
		case !isReported:
			request.Outcome, received = protocol.OutcomeUnknown, append(received, "no report")
		case !result.isAccepted:
			change = protocol.Operation{Kind: protocol.KindRead, Namespace: r, Key: change.Key}
			change.Rejection, request.ErrorClass = classifyRefusal(result.reason)
			refusedCount, received = refusedCount+1, append(received, "rejected: "+result.reason)
		case result.isRedirected || strings.HasPrefix(string(change.Key), "refs/for/"): // the latter creates a review in Gerrit
			change, received = protocol.Operation{Kind: protocol.KindWrite, Namespace: r, IsUncertain: true}, append(received, "ok")
		default:
			received = append(received, "ok")
		}
		request.Operations = append(request.Operations, change)
	}
	if refusedCount > 0 && refusedCount == len(changes) {
		request.Outcome = protocol.OutcomeFailed
	}
	setSummary(request, description, received)
}
