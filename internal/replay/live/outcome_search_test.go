package live

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/replay"
)

var historyCount = flag.Int("histories", 40, "the number of generated histories with unanswered Redis writes")

// redisSession is a connection that returns the bytes of each reply.
type redisSession struct {
	t *testing.T
	net.Conn
	reader *bufio.Reader
	// lossErrno is the result of the receive of a lost reply.
	lossErrno syscall.Errno
}

func openRedisSession(t *testing.T, server scratchRedis) *redisSession {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", string(server))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return &redisSession{t, connection, bufio.NewReader(connection), syscall.EAGAIN}
}

// runCommands takes commands that are separated by semicolons.
func (s *redisSession) runCommands(commands string) (replies string) {
	for command := range strings.SplitSeq(commands, ";") {
		_, err := io.WriteString(s, encodeCommand(command))
		requireNoError(s.t, err)
		replies += s.readReply()
	}
	return replies
}

func (s *redisSession) readReply() string {
	reply, err := s.reader.ReadString('\n')
	requireNoError(s.t, err)
	count, _ := strconv.Atoi(strings.TrimSpace(reply[1:]))
	if reply[0] == '$' && count >= 0 {
		content := make([]byte, count+2)
		_, err = io.ReadFull(s.reader, content)
		requireNoError(s.t, err)
		return reply + string(content)
	}
	for ; reply[0] == '*' && count > 0; count-- {
		reply += s.readReply()
	}
	return reply
}

// replayHistory records commands on the server, resets it, and replays them. The prefix "lost:" loses the replies of a
// pipeline, and "dropped:" its requests. With "late:" it takes effect at the next "deliver".
func (s *redisSession) replayHistory(commands []string) (result *replay.Result, isStateEqual bool) {
	const reset = "SELECT 0;FLUSHALL;SET initial 7 EX 5000;SET unused 1;SADD pool 1 2 3 4"
	const query = "SELECT 1;GET text;SELECT 0;MGET text count copy initial unused;SORT set;SORT pool;SORT union;HMGET hash 0 1 2;LRANGE list 0 -1;LRANGE active 0 -1;" +
		"ZRANGE scores 0 -1 WITHSCORES;XLEN stream;PERSIST initial;PERSIST hash;DBSIZE"
	s.runCommands(reset)
	client, delayed := newDialog(), []string(nil)
	for _, command := range commands {
		fault, pipeline, hasFault := strings.Cut(command, ":")
		switch {
		case command == "deliver":
			s.runCommands(delayed[0])
			delayed = delayed[1:]
		case !hasFault:
			client.addMessages(encodeCommand(command), s.runCommands(command))
		case fault == "lost":
			s.runCommands(pipeline)
		case fault == "late":
			delayed = append(delayed, pipeline)
		}
		if sent := ""; hasFault {
			for part := range strings.SplitSeq(pipeline, ";") {
				sent += encodeCommand(part)
			}
			client.loseReply(sent, "", s.lossErrno)
			s.runCommands("SELECT 0")
		}
	}
	expected := s.runCommands(query)
	s.runCommands(reset)
	result, _, err := simulateReplay(s.t, newOptions(s.t, client.log, s.RemoteAddr().String(), 0))
	requireNoError(s.t, err)
	return result, s.runCommands(query) == expected
}

func TestLaterRepliesDecideAnUnansweredRedisWrite(t *testing.T) {
	t.Parallel()
	session := openRedisSession(t, startRedis(t))
	for expected, histories := range map[replay.Status][]string{replay.StatusReproduced: {
		"RPUSH list a b,dropped:LPOP list,LPOP list,LRANGE list 0 -1",
		"RPUSH list a b,dropped:RPOPLPUSH list active,RPOPLPUSH list active",
		"APPEND text a,dropped:APPEND text b,APPEND text b",
		"XADD stream * a 1,dropped:XADD stream * a 2,XADD stream * a 2,XLEN stream",
		"XADD stream * a 1,lost:XADD stream * a 2,XADD stream * a 2,XRANGE stream - +",
		"lost:SADD set 1,SCARD set,SMEMBERS set",
		"lost:SET text a,DBSIZE,GET text",
		"lost:HSET hash 0 a,HLEN hash,EXPIRE hash 1000,HGETALL hash",
		"lost:SET text a,COPY text copy,GET text",
		"late:SADD set 1,EXISTS set,deliver,SISMEMBER set 1",
		"late:SADD set 1,SCARD set,deliver,SCARD set,SMEMBERS set",
		"lost:SPOP pool,SMEMBERS pool",
		"lost:SPOP pool 2,SPOP pool,SMEMBERS pool",
		"dropped:SET text a,SET text a",
		"dropped:SADD pool 1",
		"dropped:RPUSH list a,RPOPLPUSH list active",
		"lost:RPUSH list a,BLPOP list 0",
		"dropped:RPUSH list a,BRPOPLPUSH list active 0.01",
		"lost:MULTI;INCR initial;SADD set 1;EXEC,SCARD set",
		"lost:INCR initial;APPEND text a,STRLEN text",
		"SELECT 1,dropped:APPEND text a,SET text b,SELECT 1,APPEND text a",
		"dropped:FLUSHDB,GET initial",
		"dropped:FLUSHDB,DBSIZE",
		"lost:FLUSHALL,DBSIZE",
		"DEL initial pool,FLUSHDB,lost:SET text a,DBSIZE",
		"FLUSHDB,dropped:SET text a,DBSIZE",
		"FLUSHDB,lost:SADD pool 1,SCARD pool,SMEMBERS pool",
		"dropped:BLPOP list 0",
		"dropped:BLPOP list 0,RPUSH list a",
		"RPUSH list a b,lost:BLPOP list 0,LLEN list",
		"RPUSH list a b,dropped:BLPOP list 0,LLEN list",
		"RPUSH list a b,lost:BRPOPLPUSH list active 0,BRPOP list 0",
		"dropped:EXPIRE initial 9000,EXPIRE initial 9000",
		"SET text a,lost:FLUSHDB,GET text",
		"lost:INCR initial,MOVE initial 1,GET initial,SELECT 1,GET initial",
	}, replay.StatusUndecided: {
		"RPUSH list a b,lost:BLPOP list 0",
		"ZADD scores 1 a,lost:BZPOPMIN scores 0",
		"dropped:EXPIRE initial 9000,GET initial",
		"SET text a EX 100,dropped:SET text a EX 200",
		"lost:XADD stream * a 1,XLEN stream",
		"lost:MULTI;SPOP pool;EXEC,SCARD pool",
		"lost:FLUSHDB,GET text",
		"lost:MULTI;SET text a;FLUSHDB;EXEC,GET text",
		"dropped:MULTI;FLUSHDB;SET initial 7;EXEC,GET initial",
		"lost:INCR initial,MOVE initial 1,GET initial",
		"dropped:SET text a,GET initial",
		"PING,dropped:FLUSHDB",
		"late:SET text 1,SETNX text 0,DBSIZE,COPY text copy REPLACE,deliver,GET text",
		"dropped:SET initial 8,EXISTS initial",
		"dropped:HSET hash 0 a,HGET hash 1",
		"lost:SPOP pool,SCARD pool",
		"lost:INCR initial;APPEND text a,GET initial",
	}} {
		for _, history := range histories {
			if result, isStateEqual := session.replayHistory(strings.Split(history, ",")); result.Status != expected || !isStateEqual && expected == replay.StatusReproduced {
				t.Errorf("%s: status %s, expected %s; isStateEqual %v; divergence %+v", history, result.Status, expected, isStateEqual, result.Divergence)
			}
		}
	}
}

// generateHistory returns commands on one or two kinds of keys. A read of the whole value follows each late write.
func generateHistory(random *rand.Rand) (commands []string) {
	kinds := []struct{ writes, others string }{
		{"SET text #,APPEND text #,DEL text,SETNX text #", "GET text,STRLEN text,EXISTS text,COPY text copy REPLACE,DBSIZE"},
		{"INCR count,INCRBY count #,DECR count", "GET count,EXISTS count,MGET count text"},
		{"SADD set #,SREM set #", "SMEMBERS set,SCARD set,SISMEMBER set #,SUNIONSTORE union set pool"},
		{"SPOP pool,SADD pool #", "SMEMBERS pool,SCARD pool,SISMEMBER pool #"},
		{"HSET hash # a,HDEL hash #", "HGETALL hash,HLEN hash,HGET hash #,EXPIRE hash 1000"},
		{"RPUSH list #,LPUSH list # 7,LPOP list,RPOPLPUSH list active", "LRANGE list 0 -1,LLEN list,LINDEX list 0"},
		{"ZADD scores # a,ZINCRBY scores 1 #,ZPOPMIN scores", "ZRANGE scores 0 -1 WITHSCORES,ZCARD scores,ZSCORE scores #"},
		{"XADD stream * a #", "XRANGE stream - +,XLEN stream"},
	}
	selectCommand := func(list string) string {
		choices := strings.Split(list, ",")
		return strings.ReplaceAll(choices[random.IntN(len(choices))], "#", strconv.Itoa(random.IntN(3)))
	}
	selected := random.Perm(len(kinds))[:1+random.IntN(2)]
	for range 1 + random.IntN(3) {
		kind := kinds[selected[random.IntN(len(selected))]]
		addCommands := func() {
			for range random.IntN(4) {
				commands = append(commands, selectCommand(kind.writes+","+kind.others))
			}
		}
		addCommands()
		fault := selectCommand("lost:,dropped:,late:")
		commands = append(commands, fault+selectCommand(kind.writes))
		if addCommands(); fault == "late:" {
			commands = append(commands, "deliver")
		}
		if read, _, _ := strings.Cut(kind.others, ","); fault == "late:" || random.IntN(4) > 0 {
			commands = append(commands, read)
		}
	}
	return commands
}

func TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState(t *testing.T) {
	t.Parallel()
	session, counts := openRedisSession(t, startRedis(t)), map[string]int{}
	for seed := range uint64(*historyCount) {
		commands := generateHistory(rand.New(rand.NewPCG(seed, 0)))
		result, isStateEqual := session.replayHistory(commands)
		if counts[fmt.Sprint(result.Status, " ", isStateEqual)]++; result.Divergence != nil || result.Status == replay.StatusReproduced && !isStateEqual {
			t.Errorf("seed %d, %s: status %s, isStateEqual %v, divergence %+v", seed, strings.Join(commands, ","), result.Status, isStateEqual, result.Divergence)
		}
	}
	t.Log("histories by status and isStateEqual:", counts)
}
