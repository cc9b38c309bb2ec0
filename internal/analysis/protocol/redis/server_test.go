package redis

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/testbed/services"
)

// These tests check the decoder against a real redis-server.

// client decodes its own conversation.
type client struct {
	t            *testing.T
	socket       net.Conn
	conversation protocol.Conversation
	decoder      protocol.Decoder
	// requests are the decoded requests since the last sendCommands, without the notifications.
	requests []decodedRequest
}

type decodedRequest struct {
	protocol.Request
	summary string
	reply   value
}

func startServer(t *testing.T) (connect func() *client) {
	t.Helper()
	servers, err := services.Start(t.Context(), services.Redis)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = servers.Stop() })
	return func() *client {
		c := newClient(t)
		if c.socket, err = net.Dial("tcp", servers.GetVariable("REDIS")); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.socket.Close() })
		return c
	}
}

func newClient(t *testing.T) *client {
	c := &client{t: t}
	c.conversation.Emit = func(request *protocol.Request) {
		if request.IsNotification {
			return
		}
		copied := decodedRequest{Request: *request, summary: request.GetSummary()}
		copied.Operations = slices.Clone(request.Operations)
		for index := range copied.Operations {
			copied.Operations[index].Key = slices.Clone(copied.Operations[index].Key)
		}
		if request.Reply.IsPresent() {
			copied.reply, _ = parseValue(slices.Clone(request.Reply.Bytes))
		}
		c.requests = append(c.requests, copied)
	}
	c.decoder = newDecoder(&c.conversation)
	return c
}

// sendCommands pipelines inline commands, which semicolons separate, and waits for their replies.
func (c *client) sendCommands(commands string) []decodedRequest {
	c.t.Helper()
	lines, buffer := []byte(strings.ReplaceAll(commands, ";", "\r\n")+"\r\n"), make([]byte, 64<<10)
	c.conversation.Sent.Append(lines, protocol.Tag{}, 0)
	_, err := c.socket.Write(lines)
	for c.requests = nil; err == nil && len(c.requests) <= strings.Count(commands, ";"); {
		var size int
		if size, err = c.socket.Read(buffer); err == nil {
			c.conversation.Received.Append(buffer[:size], protocol.Tag{}, 0)
			err = c.decoder.Decode()
		}
	}
	if err != nil {
		c.t.Fatalf("%s: %v", commands, err)
	}
	return c.requests
}

func (c *client) getReply(command string) value { return c.sendCommands(command)[0].reply }

func listTexts(aggregate value) (texts []string) {
	for aggregate.childCount > 0 {
		texts = append(texts, string(aggregate.takeChild().content))
	}
	return texts
}

// decodeUnanswered returns what the decoder makes of commands that get no reply.
func decodeUnanswered(t *testing.T, commands string) []decodedRequest {
	c := newClient(t)
	c.conversation.Sent.Append([]byte(commands+"\n"), protocol.Tag{}, 0)
	c.decoder.Finish()
	return c.requests
}

// listInvocations returns calls of a command in which keys, and numbers of keys, stand at every usual index.
func listInvocations(name string, arity int64) (invocations []string) {
	for _, arguments := range []string{"a b c d e f g h i j", "2 a b c d e f g h i", "a 2 b c d e f g h i", "STREAMS a b 0 0", "GROUP g c STREAMS a b 0 0"} {
		words := strings.Fields(name + " " + arguments)
		for _, count := range []int64{arity, -arity, 2 - arity} {
			if count > 0 && count <= int64(len(words)) && (arity < 0 || count == arity) {
				invocations = append(invocations, strings.Join(words[:count], " "))
			}
		}
	}
	return invocations
}

// Each command is either left undecoded, or has the keys, the access and the blocking flag that the server reports.
func TestCommandsAgreeWithKeySpecifications(t *testing.T) {
	server := startServer(t)()
	var undecoded []string
	for commands := server.getReply("COMMAND"); commands.childCount > 0; {
		definition := commands.takeChild()
		name, arity, flags := string(definition.takeChild().content), definition.takeChild(), listTexts(definition.takeChild())
		parsedArity, _ := parseInteger(arity.content)
		known := findCommand([]byte(strings.ToUpper(name)))
		if known.interpret == nil {
			undecoded = append(undecoded, name)
			continue
		}
		if int64(known.minArgumentCount) > max(parsedArity, -parsedArity) || (known.class == classBlocking) != slices.Contains(flags, "blocking") && !strings.HasPrefix(name, "wait") {
			t.Errorf("%s has the arity %d and the flags %v, but is decoded as %+v", name, parsedArity, flags, known)
		}
		for _, invocation := range listInvocations(name, parsedArity) {
			keys := server.getReply("COMMAND GETKEYSANDFLAGS " + invocation)
			if keys.isError() && strings.Contains(string(keys.content), "no key arguments") && slices.Contains(flags, "write") && !strings.HasPrefix(name, "flush") {
				t.Errorf("%s writes, but has no keys", name)
			}
			if keys.childCount > 0 {
				compareKeys(t, invocation, keys, slices.Contains(flags, "readonly"))
			}
		}
	}
	t.Log("undecoded:", slices.Sorted(slices.Values(undecoded)))
}

func compareKeys(t *testing.T, invocation string, keys value, isReadOnly bool) {
	t.Helper()
	expected, actual := map[string]bool{}, map[string]bool{} // whether each key may be written
	for keys.childCount > 0 {
		key := keys.takeChild()
		if name, flags := string(key.takeChild().content), listTexts(key.takeChild()); !slices.Contains(flags, "not_key") {
			// The specification of XREADGROUP leaves out its consumer group, and PFCOUNT only updates a cache.
			expected[name] = !isReadOnly && !slices.Contains(flags, "RO") || strings.HasPrefix(invocation, "xreadgroup")
		}
	}
	for _, operation := range decodeUnanswered(t, invocation)[0].Operations {
		if len(operation.Namespace) == 0 && operation.Extent != protocol.ExtentComponent { // a script may read more than it declares
			actual[string(operation.Key)] = actual[string(operation.Key)] || operation.Kind.IsMutation()
		}
	}
	if !maps.Equal(actual, expected) && !isExempt(invocation) {
		t.Errorf("%s: keys and whether they are written: %v, expected %v", invocation, actual, expected)
	}
}

// isExempt reports the invocations that the server would refuse to execute, or whose access depends on options that they lack.
func isExempt(invocation string) bool {
	words := strings.Fields(invocation)
	switch words[0] {
	case "getex", "bitfield":
		return len(words) < 4
	case "xread", "xreadgroup":
		return !strings.HasSuffix(invocation, "STREAMS a b 0 0") || (words[0] == "xreadgroup") != (words[1] == "GROUP")
	default:
		return false
	}
}

// After each random command, every key that changed has a mutation, and no operation contradicts which keys existed.
func TestOperationsExplainTheServerState(t *testing.T) {
	templates := strings.Split("SET K 1|SET K 2 NX|SET K 3 XX GET|SET K 4 NX GET|SETNX K 5|GETSET K 6|GETDEL K|GET K|APPEND K 7|APPEND K \"\"|INCRBY K 0|"+
		"MSETNX K 1 K 2|DEL K K|EXISTS K K|EXPIRE K 0|PEXPIRE K -1 GT|EXPIRE K 1000|PERSIST K|GETEX K PERSIST|RENAME K K|RENAMENX K K|"+
		"HSET K f 1|HSETNX K g 2|HINCRBY K f 3|HDEL K f g|HGETALL K|SADD K a b|SREM K a|SPOP K|SMOVE K K a|SUNIONSTORE K K K|SMEMBERS K|"+
		"RPUSH K a b|LPUSHX K c|LPOP K|RPOP K 2|LMPOP 2 K K LEFT|LMOVE K K LEFT RIGHT|LTRIM K 1 -1|ZADD K 1 a|ZMPOP 2 K K MIN|ZUNIONSTORE K 1 K|"+
		"MULTI;BLPOP K K 0;EXEC|MULTI;BLMPOP 0 2 K K RIGHT COUNT 2;EXEC|MULTI;DISCARD now;SET K 8;EXEC|MULTI;RESET now;SET K 8;EXEC|MULTI;SET K 9;RESET|"+
		"EVAL \"return redis.call('set',ARGV[1],1,'nx')\" 0 K|EVAL \"if redis.call('exists',ARGV[1])==1 then return redis.call('del',ARGV[2]) end\" 0 K K|"+
		"EVAL \"for _,k in ipairs(ARGV) do redis.pcall('incr',k) end\" 0 K K|EVAL \"if not redis.call('get',KEYS[1]) then redis.call('set',KEYS[2],1) return 1 end return 0\" 2 K K|"+
		"KEYS *|SCAN 0 MATCH a*|EVAL \"return redis.call('del',KEYS[1])\" 1 K|SELECT 1;FLUSHALL;SELECT 0|SELECT 1;SET K 1;SELECT 0|HELLO 2|HELLO 3", "|")
	connect, random, keys := startServer(t), rand.New(rand.NewPCG(1, 0)), []string{"a", "b", "c"}
	actor, observer := connect(), connect()
	dumpKeys := func() map[string]string {
		dumps := map[string]string{}
		for _, key := range keys {
			dumps[key] = string(observer.getReply("DUMP " + key).content)
		}
		return dumps
	}
	after := dumpKeys()
	for range 3000 {
		commands, before := templates[random.IntN(len(templates))], after
		for _, index := range random.Perm(len(keys)) {
			commands = strings.Replace(commands, " K ", " "+keys[index]+" ", 1)
		}
		commands = strings.NewReplacer(" K;", " c;", " K", " "+keys[random.IntN(len(keys))]).Replace(commands)
		requests, isMutated := actor.sendCommands(commands), map[string]bool{}
		after = dumpKeys()
		for _, request := range requests {
			for _, operation := range request.Operations {
				key, observed := string(operation.Key), operation.Previous
				if operation.Kind == protocol.KindRead {
					observed = operation.Value
				}
				if len(operation.Namespace) > 0 {
					continue
				}
				if isComparable := observed.State != protocol.StateUnknown && len(operation.Field) == 0 && operation.Kind != protocol.KindCounter && !isMutated[key]; isComparable &&
					(observed.State == protocol.StateAbsent) != (before[key] == "") {
					t.Fatalf("%s: %s, but the key had the dump %q", request.summary, &operation, before[key])
				}
				if operation.Kind.IsMutation() && operation.Kind != protocol.KindExpire {
					if isMutated[key] = true; !operation.IsUncertain && operation.Value.State == protocol.StateKnown && operation.Kind != protocol.KindPop && after[key] == "" {
						t.Fatalf("%s: %s, but the key is absent", request.summary, &operation)
					}
				}
			}
		}
		for _, key := range keys {
			if before[key] != after[key] && !isMutated[key] && !isMutated[""] {
				t.Fatalf("%s changed the key %s without a mutation", commands, key)
			}
		}
	}
}

// Confirmations and messages must never be taken for the reply to a later command.
func TestRepliesStayPairedAfterSubscriptions(t *testing.T) {
	commands := []string{"SUBSCRIBE a", "SUBSCRIBE a b c", "PSUBSCRIBE a* b*", "SSUBSCRIBE a b", "UNSUBSCRIBE", "UNSUBSCRIBE a b", "PUNSUBSCRIBE", "PUNSUBSCRIBE a*",
		"SUNSUBSCRIBE", "SUNSUBSCRIBE a", "RESET", "CLIENT REPLY ON", "LRANGE list 0 -1"}
	connect, random := startServer(t), rand.New(rand.NewPCG(2, 0))
	subscriber, publisher := connect(), connect()
	publisher.sendCommands("RPUSH list message a text")
	for round := range 1000 {
		pipeline := []string{"PING", "RESET;HELLO 3"}[random.IntN(8)/7]
		for range 4 {
			pipeline += ";" + commands[random.IntN(len(commands))]
		}
		publisher.sendCommands("PUBLISH a text;SPUBLISH a text")
		requests := subscriber.sendCommands(fmt.Sprintf("%s;PING round-%d", pipeline, round))
		if sent, received, _ := strings.Cut(requests[len(requests)-1].summary, " -> "); !strings.Contains(received, strings.TrimPrefix(sent, "PING ")) {
			t.Fatalf("after %s, %s got the reply %s", pipeline, sent, received)
		}
	}
}
