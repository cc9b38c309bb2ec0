package router

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const hello = `<hello xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"><capabilities>
<capability>urn:ietf:params:netconf:base:1.0</capability><capability>urn:ietf:params:netconf:base:1.1</capability>
<capability>urn:ietf:params:netconf:capability:candidate:1.0</capability></capabilities><session-id>1</session-id></hello>]]>]]>`

var (
	chunkHeaderPattern = regexp.MustCompile(`\n#\d+\n`)
	callPattern        = regexp.MustCompile(`(?s)message-id="([^"]*)"[^>]*>\s*<(?:\w+:)?([\w-]+)`)
	editPattern        = regexp.MustCompile(`name>([^<]*)</[\w:]+><(?:\w+:)?description>([^<]*)`)
)

// datastores is the candidate, which holds descriptions by interface, and the holder of its lock.
type datastores struct {
	candidate map[string]string
	holder    *client
}

func readUntil(input *bufio.Reader, delimiter string) (message string, err error) {
	for err == nil && !strings.HasSuffix(message, delimiter) {
		var part string
		part, err = input.ReadString(delimiter[len(delimiter)-1])
		message += part
	}
	return message, err
}

// serveNETCONF uses the chunked framing if the client announces version 1.1.
func (c *client) serveNETCONF(channel io.ReadWriter) {
	input, delimiter := bufio.NewReader(channel), "]]>]]>"
	defer c.executeCall("close-session", "") // the end of a session releases its lock (RFC 6241, section 7.5)
	_, _ = io.WriteString(channel, hello)
	message, err := readUntil(input, delimiter)
	if strings.Contains(message, "base:1.1") {
		delimiter = "\n##\n"
	}
	for err == nil {
		message, err = readUntil(input, delimiter)
		if err != nil {
			return
		}
		call := callPattern.FindStringSubmatch(chunkHeaderPattern.ReplaceAllString(message, ""))
		var reply string
		if call == nil || !c.applyCommand(call[2], "", "", func() { reply = cmp.Or(c.executeCall(call[2], message), "<ok/>") }) {
			return
		}
		if reply = fmt.Sprintf(`<rpc-reply xmlns="urn:ietf:params:xml:ns:netconf:base:1.0" message-id="%s">%s</rpc-reply>`, call[1], reply); delimiter[0] == '\n' {
			reply = fmt.Sprintf("\n#4\n%s\n#%d\n%s", reply[:4], len(reply)-4, reply[4:])
		}
		_, err = io.WriteString(channel, reply+delimiter)
	}
}

func (c *client) executeCall(method, message string) (reply string) {
	c.datastoreMutex.Lock()
	defer c.datastoreMutex.Unlock()
	state := &c.datastores
	switch {
	case method == "get-config":
		for _, name := range slices.Sorted(maps.Keys(c.interfaces)) {
			if description := c.interfaces[name]["description"]; description != "" {
				reply += fmt.Sprintf("<interface><name>%s</name><description>%s</description></interface>", name, description)
			}
		}
		return "<data><interfaces>" + reply + "</interfaces></data>"
	case method == "close-session" || method == "unlock":
		if state.holder == c {
			*state = datastores{}
		}
	case state.holder != nil && state.holder != c:
		return "<rpc-error><error-type>protocol</error-type><error-tag>lock-denied</error-tag><error-severity>error</error-severity></rpc-error>"
	case method == "lock":
		state.holder = c
	case method == "edit-config":
		for _, edit := range editPattern.FindAllStringSubmatch(message, -1) {
			if state.candidate == nil {
				state.candidate = map[string]string{}
			}
			state.candidate[edit[1]] = edit[2]
		}
	case method == "commit":
		for name, description := range state.candidate {
			c.writeSetting(name, "description", description)
		}
		state.candidate = nil
	}
	return ""
}
