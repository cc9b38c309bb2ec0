package redis

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

func TestOperationsOfConversations(t *testing.T) {
	for _, test := range []struct{ commands, replies, expected string }{
		{"READONLY;GET a;READWRITE;GET b", "+OK;_;+OK;_", "read a absent may_be_stale;read b absent"},
		{"BLPOP a b c 0", "*2;+b;+x", `read a absent;pop b "x"`},
		{"HSET a f 1;RENAME b c;GET d", "-WRONGTYPE;-ERR no such key;-NOAUTH", "read a;read b;read c"},
		{"MULTI;INCR a;SET b 1;EXEC", "+OK;+QUEUED;+QUEUED;*2;-WRONGTYPE;+OK", `read a;write b "1"`},
		{"COPY a b;COPY a b;COPY a b REPLACE DB 2", ":1;:0;:1", "read a;write b exists expires;read a;read b;read a;write db2:b exists expires"},
		{"XGROUP CREATE a g $;XGROUP HELP", "+OK;*0", "write a uncertain"},
		{"UNSUBSCRIBE a;PUNSUBSCRIBE", "*3;+unsubscribe;+a;:0;*3;+punsubscribe;_;:0", "unsubscribe channel:a;unsubscribe channel:*"},
		{"MULTI;SUBSCRIBE a b", "+OK;+QUEUED", `after the command "SUBSCRIBE", replies no longer pair with commands`},
		{"CLIENT REPLY SKIP;GET a;GET b", "+b", `after the command "CLIENT", replies no longer pair with commands`},
		{"REPLCONF ACK 1;GET a", "+a", `after the command "REPLCONF", replies no longer pair with commands`},
	} {
		var actual []string
		conversation := &protocol.Conversation{Emit: func(request *protocol.Request) {
			for _, operation := range request.Operations {
				actual = append(actual, operation.String())
			}
		}}
		conversation.Sent.Append(encodeLines(test.commands), protocol.Tag{}, 0)
		conversation.Received.Append(encodeLines(test.replies), protocol.Tag{}, 0)
		if err := newDecoder(conversation).Decode(); err != nil {
			actual = append(actual, fmt.Sprint(err))
		}
		if strings.Join(actual, ";") != test.expected {
			t.Errorf("%s gives %q, expected %s", test.commands, actual, test.expected)
		}
	}
}

func TestTransactionWithUnknownCommandHasUnknownEffects(t *testing.T) {
	c := newClient(t)
	c.conversation.Sent.Append(encodeLines("MULTI;SET a 1;MOVE a 2;EXEC"), protocol.Tag{}, 0)
	c.conversation.Received.Append(encodeLines("+OK;+QUEUED;+QUEUED;*2;+OK;:1"), protocol.Tag{}, 0)
	if err := c.decoder.Decode(); err != nil || len(c.requests) != 4 {
		t.Fatalf("requests %+v, error %v", c.requests, err)
	}
	if queued, executed := c.requests[2], c.requests[3]; queued.HasUnknownEffects || !executed.HasUnknownEffects || len(executed.Operations) != 1 {
		t.Errorf("MOVE is %+v, and EXEC is %+v", queued, executed)
	}
}

func encodeLines(lines string) []byte { return []byte(strings.ReplaceAll(lines+";", ";", "\r\n")) }

func TestCompareReplies(t *testing.T) {
	for _, test := range []struct {
		commands, recorded, actual string
		isEqual                    bool
	}{
		{"SCAN 0", "*2;+0;*2;+a;+b", "*2;+0;*2;+b;+a", true},
		{"SCAN 0", "*2;+0;*2;+a;+b", "*2;+0;*1;+a", false},
		{"SSCAN k 0", "*2;+6;*1;+a", "*2;+9;*1;+b", true},
		{"HSCAN k 0", "*2;+0;*2;+a;+b", "*2;+0;*2;+b;+a", false},
		{"SRANDMEMBER k", "$1;a", "$1;b", true},
		{"SRANDMEMBER k", "$1;a", "$-1", false},
		{"SPOP k", "$1;a", "$1;b", false},
		{"PUBLISH c m", ":1", ":2", true},
		{"PUBLISH c m", ":1", ":0", false},
		{"LRANGE l 0 -1;TTL k;EXEC", "*2;*1;+a;:9", "*2;*1;+a;:8", true},
		{"TTL k;INCR n;EXEC", "*2;:9;:1", "*2;:8;:2", false},
		{"TTL k;EXEC", "*1;:9", "*-1", false},
		{"GET k", "|1;+popularity;:1;+v", "+v", true},
	} {
		if compareReplies(encodeLines(test.commands), encodeLines(test.recorded), encodeLines(test.actual)) != test.isEqual {
			t.Errorf("%+v gives %t", test, !test.isEqual)
		}
	}
}
