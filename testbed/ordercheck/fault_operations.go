package ordercheck

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// An operation is a template of requests, separated by " | ". In it, $K and $L are the two keys in some order, and $V and $W are values.
// A request that starts with "?" is a read that a cache may answer.

// choices draws the operations of one history. Each history uses only a few templates, so that rare pairs of them meet often.
type choices struct {
	*rand.Rand
	templateSeeds []int
	valueCount    int
}

func newChoices(seed uint64) choices {
	c := choices{Rand: rand.New(rand.NewPCG(seed, 0))}
	for range 3 + c.IntN(6) {
		c.templateSeeds = append(c.templateSeeds, c.Int())
	}
	c.valueCount = selectElement(c.Rand, 2, 3, 8, 100_000)
	return c
}

// drawRequests returns the requests of one template, its $K, and the keys that it may use.
func (c *choices) drawRequests(templates []string) (requests []string, key, usedKeys string) {
	key, otherKey := "1", "2"
	if c.IntN(4) == 0 {
		key, otherKey = otherKey, key
	}
	drawValue := func() string { return strconv.Itoa(1 + c.IntN(c.valueCount)) }
	template := templates[selectElement(c.Rand, c.templateSeeds...)%len(templates)]
	if usedKeys = key; strings.Contains(template, "$L") || !strings.Contains(template, "$K") {
		usedKeys += otherKey
	}
	return strings.Split(strings.NewReplacer("$K", key, "$L", otherKey, "$V", drawValue(), "$W", drawValue()).Replace(template), " | "), key, usedKeys
}

// newOperationSource returns a FaultService.drawOperation.
func newOperationSource(encode func(text string) command, templates []string) func(*choices) []command {
	return func(c *choices) (commands []command) {
		requests, key, usedKeys := c.drawRequests(templates)
		for _, text := range requests {
			text, isCacheable := strings.CutPrefix(text, "?")
			encoded := encode(text)
			encoded.isCacheable, encoded.isInTransaction = isCacheable, strings.HasPrefix(requests[0], "BEGIN")
			encoded.releasesLocks, encoded.usedKeys = releasePattern.MatchString(text), usedKeys
			if rowLockPattern.MatchString(text) {
				encoded.lockedKey = key
			}
			commands = append(commands, encoded)
		}
		return commands
	}
}

var (
	rowLockPattern = regexp.MustCompile(`^(UPDATE|INSERT INTO|REPLACE INTO|DELETE FROM) |FOR UPDATE$`)
	releasePattern = regexp.MustCompile(`^(COMMIT|ROLLBACK)$|pg_advisory_unlock|RELEASE_LOCK`)
)

func encodeAll(encode func(text string) command, texts ...string) (commands []command) {
	for _, text := range texts {
		commands = append(commands, encode(text))
	}
	return commands
}

// encodeRedis takes a pipeline of commands that are separated by semicolons. A tilde stands for a space within an argument.
func encodeRedis(text string) (encoded command) {
	for line := range strings.SplitSeq(text, ";") {
		arguments := strings.Fields(line)
		encoded.request = fmt.Appendf(encoded.request, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			encoded.request = fmt.Appendf(encoded.request, "$%d\r\n%s\r\n", len(argument), strings.ReplaceAll(argument, "~", " "))
		}
		encoded.replyCount++
	}
	return encoded
}

// The times to live are long. The generator ends them at simulated times.
var redisStringTemplates = []string{
	"?GET k$K", "?GET k$K", "?GET k$K", "?GET k$K", "?MGET k$K k$L", "?EXISTS k$K", "?STRLEN k$K", "DBSIZE",
	"SET k$K $V", "SET k$K $V", "SET k$K $V", "SET k$K $V GET", "SET k$K $V XX", "MSET k$K $V k$L $W", "MSETNX k$K $V k$L $W",
	"SET k$K $V NX", "SETNX k$K $V | DEL k$K", "SET k$K $V NX EX 1000 | GET k$K | DEL k$K", "DEL k$K", "DEL k$K k$L", "GETDEL k$K",
	"INCR k$K", "INCR k$K", "DECR k$K", "INCRBY k$K $V", "APPEND k$K $V", "RENAME k$K k$L", "COPY k$K k$L REPLACE", "FLUSHDB",
	"SET k$K $V EX 1000", "EXPIRE k$K 1000", "EXPIREAT k$K 1000", "PERSIST k$K", "SET k$K $V; GET k$L", "SETRANGE k$K 0 $V",
	"WATCH k$K | GET k$K | MULTI; SET k$K $V; EXEC", "MULTI | INCR k$K | SET k$L $V | EXEC",
	"EVAL if~redis.call('GET',KEYS[1])==ARGV[1]~then~return~redis.call('DEL',KEYS[1])~end~return~0 1 k$K $V",
	"EVAL redis.call('SET',KEYS[1],ARGV[1])~error('failed') 1 k$K $V",
}

var redisCollectionTemplates = []string{
	"?HGET h f$K", "?HGET h f$K", "?HGETALL h", "HSET h f$K $V", "HSET h f$K $V", "HSET h f$K $V f$L $W", "HSETNX h f$K $V", "HDEL h f$K",
	"HINCRBY h f$K 1", "DEL h", "EXPIRE h 1000", "?EXISTS h", "SADD h f$K", "SREM h f$K", "?SISMEMBER h f$K", "?SCARD h",
	"ZADD h $V f$K", "?ZSCORE h f$K", "ZPOPMIN h",
}

var redisQueueTemplates = []string{
	"RPUSH q$K $V", "RPUSH q$K $V", "RPUSH q$K $V $W", "LPUSH q$K $V", "LPOP q$K", "LPOP q$K", "RPOP q$K", "?LLEN q$K", "?LRANGE q$K 0 -1",
	"RPOPLPUSH q$K q$L", "LTRIM q$K 1 -1", "DEL q$K", "EXPIRE q$K 1000",
}

// A transaction locks one row, so none deadlocks.
var sqlTemplates = []string{
	"?SELECT v FROM items WHERE id = $K", "?SELECT v FROM items WHERE id = $K", "?SELECT v, w FROM items WHERE id = $K",
	"?SELECT id, v FROM items ORDER BY id", "?SELECT count(*) FROM items WHERE v = $V",
	"UPDATE items SET v = $V WHERE id = $K", "UPDATE items SET v = $V WHERE id = $K", "UPDATE items SET v = $V, w = $W WHERE id = $K",
	"UPDATE items SET v = v + 1 WHERE id = $K", "UPDATE items SET v = $V WHERE id = $K AND v = $W",
	"INSERT INTO items (id, v) VALUES ($K, $V)", "DELETE FROM items WHERE id = $K",
	"BEGIN | UPDATE items SET v = $V WHERE id = $K | COMMIT", "BEGIN | UPDATE items SET v = $V WHERE id = $K | ROLLBACK",
	"BEGIN | SELECT v FROM items WHERE id = $K FOR UPDATE | UPDATE items SET v = $V WHERE id = $K | COMMIT",
	"BEGIN | SELECT v FROM items WHERE id = $L | SELECT v FROM items WHERE id = $K | COMMIT",
	"BEGIN | DELETE FROM items WHERE id = $K | INSERT INTO items (id, v) VALUES ($K, $V) | COMMIT",
}

var postgresTemplates = []string{
	"UPDATE items SET v = v + 1 WHERE id = $K RETURNING v", "DELETE FROM items WHERE id = $K RETURNING v",
	"INSERT INTO items (id, v) VALUES ($K, $V) ON CONFLICT (id) DO UPDATE SET v = $V",
	"INSERT INTO items (id, v) VALUES ($K, $V) ON CONFLICT DO NOTHING",
	"BEGIN ISOLATION LEVEL REPEATABLE READ | SELECT v FROM items WHERE id = $K | UPDATE items SET v = $V WHERE id = $K | COMMIT",
	"SELECT pg_try_advisory_lock($K) | SELECT pg_advisory_unlock($K)", "SELECT v FROM items WHERE id = $K FOR UPDATE NOWAIT",
}

var mariadbTemplates = []string{
	"REPLACE INTO items (id, v) VALUES ($K, $V)", "INSERT INTO items (id, v) VALUES ($K, $V) ON DUPLICATE KEY UPDATE v = $V",
	"SELECT GET_LOCK('lock$K', 0) | SELECT RELEASE_LOCK('lock$K')",
}

// encodeHTTP takes METHOD PATH [BODY [HEADER]].
func encodeHTTP(text string) command {
	words := append(strings.SplitN(text, " ", 4), "", "")
	method, path, body, header := words[0], words[1], words[2], words[3]
	if header != "" {
		header += "\r\n"
	}
	if body != "" {
		header += fmt.Sprintf("Content-Type: application/json\r\nContent-Length: %d\r\n", len(body))
	}
	return command{request: fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: 127.0.0.1\r\n%s\r\n%s", method, path, header, body)}
}

var restTemplates = []string{
	"?GET /leases/$K", "?GET /leases/$K", "?GET /leases/$K", "?GET /leases/$K/vlan", "?GET /leases", "?GET /leases?vlan=$V",
	`PUT /leases/$K {"vlan":"$V"}`, `PUT /leases/$K {"id":"$K","vlan":"$V"}`, `PUT /leases/$K {"owner":"$W","vlan":"$V"}`,
	`PUT /leases/$K {"vlan":"$V"} If-None-Match: *`, `PATCH /leases/$K {"vlan":"$V"}`, `PATCH /leases/$K {"owner":"$V"}`,
	"DELETE /leases/$K", "POST /leases/$K/reset {}",
}

var etcdBytesPattern = regexp.MustCompile(`<[^>]*>`)

// encodeEtcd takes METHOD JSON for the gateway, with keys and values in angle brackets.
func encodeEtcd(text string) command {
	return encodeHTTP("POST /v3/kv/" + etcdBytesPattern.ReplaceAllStringFunc(text, func(match string) string {
		return strconv.Quote(base64.StdEncoding.EncodeToString([]byte(strings.Trim(match, "<>"))))
	}))
}

var etcdTemplates = []string{
	`range {"key":<k$K>}`, `range {"key":<k$K>}`, `range {"key":<k>,"range_end":<l>}`,
	`range {"key":<k>,"range_end":<l>,"count_only":true}`,
	`put {"key":<k$K>,"value":<$V>}`, `put {"key":<k$K>,"value":<$V>}`, `put {"key":<k$K>,"value":<$V>,"prev_kv":true}`,
	`put {"key":<k$K>,"ignore_value":true}`, `deleterange {"key":<k$K>}`, `deleterange {"key":<k>,"range_end":<l>}`,
	`txn {"compare":[{"key":<k$K>,"target":"VALUE","value":<$W>}],"success":[{"request_put":{"key":<k$K>,"value":<$V>}}],` +
		`"failure":[{"request_range":{"key":<k$K>}}]}`,
	`txn {"compare":[{"key":<k$K>,"target":"CREATE","create_revision":"0"}],"success":[{"request_put":{"key":<k$K>,"value":<$V>}}]}`,
	`txn {"success":[{"request_put":{"key":<k$K>,"value":<$V>}},{"request_put":{"key":<k$L>,"value":<$W>}}]}`,
}

func encodeLine(text string) command { return command{request: []byte(text + "\n")} }

var deviceTemplates = []string{"show mtu$K", "set mtu$K $V", "show mtu$K", "set mtu$K $V | show mtu$L"}

var routerTemplates = []string{
	"show running-config interface Gi0/$K", "show running-config interface Gi0/$K", "show running-config",
	"configure terminal | interface Gi0/$K | mtu $V | end",
	"configure terminal | interface Gi0/$K | mtu $V | description $W | mtu $W | end",
	"configure terminal | interface Gi0/$K | no mtu | end",
}
