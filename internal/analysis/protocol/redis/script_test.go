package redis

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis/lua"
)

// decodeLast sends commands, which semicolons separate, and describes the operations of the last.
func (c *client) decodeLast(commands string) string {
	var description string
	emit := c.conversation.Emit
	defer func() { c.conversation.Emit = emit }()
	c.conversation.Emit = func(request *protocol.Request) {
		var operations []string
		for _, operation := range request.Operations {
			operations = append(operations, operation.String())
		}
		if request.HasUnknownEffects || request.IsOpaque {
			operations = append(operations, "anything")
		}
		description = strings.Join(operations, "; ")
		emit(request)
	}
	c.sendCommands(commands)
	return description
}

const releaseScript = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) else return 0 end"

func TestScriptsBecomeTheirCommands(t *testing.T) {
	server := startServer(t)()
	for _, test := range []struct{ setup, script, arguments, expected string }{
		{"", "return redis.call('SET', ARGV[1], ARGV[2])", "0 a 1", `write a "1"`},
		{"SET port:7 up", "return redis.call('GET', 'port:' .. ARGV[1])", "0 7", `read port:7 "up"`},
		{"SET a me", releaseScript, "1 a me", `read a "me"; delete a absent previous=exists`},
		{"SET a you", releaseScript, "1 a me", `read a; delete a absent uncertain`},
		{"SET a you", "local t = redis.call('get', KEYS[1]) if not t or t ~= ARGV[1] then return 0 end redis.call('del', KEYS[1]) return 1", "1 a me", "read a"},
		{"", "if redis.call('set', KEYS[1], ARGV[1], 'nx', 'px', 9000) then return 1 end return 0", "1 a me", `lock a "me" previous=absent expires`},
		{"", "local r = {} for i = 1, #KEYS do r[i] = redis.call('incr', KEYS[i]) end return r", "2 a b", `counter a "1" previous="0" delta=1; counter b "1" previous="0" delta=1`},
		{"", "local n = redis.call('incr', 'a') if n == 1 then redis.call('del', 'b') end return n", "0", `counter a "1" previous="0" delta=1; delete b absent`},
		{"", "local n = redis.call('incr', 'a') if n > 5 then redis.call('del', 'b') end return n", "0", `counter a "1" previous="0" delta=1; delete b absent uncertain`},
		{"", "redis.call('mset', unpack(ARGV))", "0 a 1 b 2", `write a "1"; write b "2"`},
		{"", "redis.call('set', 'job:' .. redis.call('incr', 'n'), 'x')", "0", "counter n delta=1; write job:* uncertain"},
		{"SET a 4", "redis.call('set', 'b', tonumber(redis.call('get', 'a')) + 1)", "0", "read a; write b"},
		{"", "redis.call('select', 2) redis.call('set', 'a', 1)", "0", `write db2:a "1"`},
		{"", "redis.call('set', 'a', 1) error('late')", "0", `write a "1" uncertain`},
		{"RPUSH a x", "redis.pcall('incr', 'a')", "0", "counter a delta=1 uncertain"},
		{"SET b 1", "for _, k in ipairs(redis.call('keys', '*')) do redis.call('del', k) end", "1 a", "write a uncertain; anything"},
		{"", "local function f() redis.call('set', 'b', 1) end f()", "1 a", "write a uncertain; anything"},
		{"", "pcall(redis.call, 'set', 'b', 1)", "0", "anything"},
		{"", "local t = {redis} t[1].call('set', 'b', 1)", "0", "anything"},
	} {
		if actual := server.decodeLast(strings.ReplaceAll(fmt.Sprintf("FLUSHALL;%s;EVAL %q %s", test.setup, test.script, test.arguments), ";;", ";")); actual != test.expected {
			t.Errorf("%s:\n%s\nexpected:\n%s", test.script, actual, test.expected)
		}
	}
}

func TestScriptHashNeedsItsText(t *testing.T) {
	connect, call := startServer(t), "SET a me;EVALSHA "+HashScript([]byte(releaseScript))+" 1 a me"
	if actual := connect().decodeLast(fmt.Sprintf("SCRIPT LOAD %q;%s", releaseScript, call)); !strings.HasSuffix(actual, "delete a absent previous=exists") {
		t.Errorf("after SCRIPT LOAD: %s", actual)
	}
	if actual := connect().decodeLast(call); actual != "write a uncertain; anything" {
		t.Errorf("without the text: %s", actual)
	}
}

func TestListingsWatchesAndReplicas(t *testing.T) {
	server := startServer(t)()
	for _, test := range [][2]string{
		{"MSET port:1 a vlan b;KEYS port:?", "read port:*; read port:1 exists"},
		{"SCAN 0 COUNT 99 MATCH v*n", "read v*; read vlan exists"},
		{"WATCH vlan;GET vlan;MULTI;SET copy b;EXEC", `write copy "b"; read vlan; read vlan "b"`},
		{"WATCH vlan;SET vlan c;MULTI;SET copy c;EXEC", "read vlan rejected=condition"},
		{"ZADD load 2 a 1.50 b;ZINCRBY load 3 a", `counter load[a] "5" previous="2" delta=3`},
		{"ZRANGE load 0 -1 WITHSCORES", `read load exists; read load[b] exists; read load[a] "5"`},
		{"ZRANGE missing 0 -1 WITHSCORES", "read missing absent"},
		{"LRANGE missing 0 -1", "read missing absent"},
		{"ZRANGEBYSCORE load 0 -1", "read load"},
		{"ZADD load 1.5 c", "write load[c] exists previous=absent"},
		{"ZADD load GT CH 7 a", "write load[a] uncertain"},
		{"XADD jobs 4000000000000-* state new", "write jobs uncertain"},
		{"XADD jobs * state new", `write jobs uncertain; publish stream:jobs "4000000000000-1" revision=4194304000000000001`},
		{"XREAD STREAMS jobs 4000000000000-0", `read jobs; deliver stream:jobs "4000000000000-1" revision=4194304000000000001`},
		{"XREVRANGE jobs + - COUNT 1", `read jobs; deliver stream:jobs "4000000000000-1" revision=4194304000000000001`},
		{"INFO replication;GET vlan", `read vlan "c"`},
	} {
		if actual := server.decodeLast(test[0]); actual != test[1] {
			t.Errorf("%s: %s, expected %s", test[0], actual, test[1])
		}
	}
	if known := server.requests[1].Server; known == nil || len(known.ID) != 40 || known.IsReplica {
		t.Errorf("the server is %+v, expected a primary with a replication ID", known)
	}
	for _, reply := range []string{"*1\r\n$5\r\nslave\r\n", "-READONLY You can't write\r\n"} {
		replica := newClient(t)
		replica.conversation.Sent.Append([]byte("ROLE\r\nGET a\r\n"), protocol.Tag{}, 0)
		replica.conversation.Received.Append([]byte(reply+"$-1\r\n"), protocol.Tag{}, 0)
		if err := replica.decoder.Decode(); err != nil || !replica.requests[1].Server.IsReplica || !replica.requests[1].Operations[0].MayBeStale {
			t.Errorf("after %q: %+v, error %v", reply, replica.requests[1], err)
		}
	}
}

func FuzzScript(f *testing.F) {
	f.Add(releaseScript)
	f.Add("local r = {} for i, k in ipairs(KEYS) do table.insert(r, redis.pcall('get', k .. i)) end while #r > 9 do break end return r")
	f.Fuzz(func(t *testing.T, source string) {
		script, words := lua.Parse([]byte(source)), [][]byte{[]byte("a"), []byte("1")}
		if script == nil {
			return
		}
		if paths, isComplete := script.ListPaths(words, words); isComplete != (len(paths) > 0) {
			t.Fatalf("%d paths, but isComplete is %t", len(paths), isComplete)
		}
		for _, reply := range []value{{}, {marker: ':', content: []byte("1")}, {marker: '*', childCount: 1, content: []byte("$-1\r\n")}} {
			interpretScript(new(session), [][]byte{[]byte("EVAL"), []byte(source), []byte("1"), words[0], words[1]}, reply)
		}
	})
}
