package gnmi

import (
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

func parsePath(text string) (parsed path) {
	for next := range strings.SplitSeq(text, "/") {
		var keys []string
		if index := strings.IndexByte(next, '['); index >= 0 {
			next, keys = next[:index], []string{next[index:]}
		}
		parsed = parsed.appendElement(next, keys)
	}
	return parsed
}

func TestEmptyGetCoversTheEntriesOfAnyListWithoutAKey(t *testing.T) {
	for _, test := range []struct {
		requested, written string
		isCovered          bool
	}{
		{"acl[name=a]/acl-entries/acl-entry/config/id", "acl[name=a]/acl-entries/acl-entry[id=1]/config/id", true},
		{"policies/policy/rule[id=1]/action", "policies/policy[name=a]/rule[id=1]/action", true},
		{"interface/mtu", "interface[name=e1]/mtu", true},
		{"acl[name=a]/acl-entries/acl-entry/config/id", "acl[name=b]/acl-entries/acl-entry[id=1]/config/id", false},
		{"interface[name=e1]/config/description", "interface[name=e1]/config/mtu", false},
	} {
		read := listReads(path{}, []node{{path: parsePath(test.requested)}}, nil)[0]
		if read.Extent != protocol.ExtentPrefix || strings.HasPrefix(test.written, string(read.Key)) != test.isCovered {
			t.Errorf("%+v has the footprint %s", test, &read)
		}
	}
}
