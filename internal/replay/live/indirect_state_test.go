package live

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
	"reprise/testbed/knownissue"
)

// formatScript returns an EVAL for newCommandLog. In arguments, the number of keys comes first.
func formatScript(source, arguments string) string {
	return "EVAL " + strings.ReplaceAll(source, " ", "\u00a0") + " " + arguments
}

// newCommandLog has one client. A no-break space in a command stands for a space within an argument.
func newCommandLog(commands ...timedCommand) *eventtest.Log {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	for _, command := range commands {
		arguments := strings.Split(command.text, " ")
		for index := range arguments {
			arguments[index] = strings.ReplaceAll(arguments[index], "\u00a0", " ")
		}
		addTimedArguments(client, command.seconds, arguments, command.reply)
	}
	return log
}

// checkStatus replays log against scratch after it has emptied that.
func checkStatus(t *testing.T, scratch scratchRedis, log *eventtest.Log, expected replay.Status) error {
	t.Helper()
	scratch.runCommand(t, "FLUSHALL")
	result, _, err := simulateReplay(t, newOptions(t, log, string(scratch), 0))
	if requireNoError(t, err); result.Status != expected {
		return fmt.Errorf("status %v, divergence %s, expected %v", result.Status, fmt.Sprint(result.Divergence), expected)
	}
	return nil
}

func TestIndirectChoiceOrOrderLeavesTheStateUndecided(t *testing.T) {
	scratch := startRedis(t)
	const members, alias = "local names = redis.call('SMEMBERS', 'pool'); ", "local invoke = redis.call; "
	const loop = "for _, name in ipairs(redis.call('KEYS', '*')) do "
	const list = "for _, name in ipairs(redis.call('LRANGE', 'names', 0, -1)) do "
	for source, isUndecided := range map[string]bool{
		alias + "invoke('RPUSH', KEYS[1], invoke('SPOP', 'pool'))":                                    true,
		alias + "invoke('SET', KEYS[1], invoke('TIME')[1])":                                           true,
		alias + "local function take() return invoke('SPOP', 'pool') end; invoke('SET', 'a', take())": true,
		"redis.call('RPUSH', KEYS[1], redis.call(ARGV[1], 'pool'))":                                   true,
		"redis.call('SET', KEYS[1], ARGV[1])":                                                         false,
		alias + "invoke('SET', KEYS[1], ARGV[1])":                                                     false,
		members + "for index = 1, 1 do redis.call('SADD', KEYS[1], names[index]) end":                 true,
		members + "redis.call('SET', KEYS[1], names[1])":                                              true,
		members + "redis.call('SET', KEYS[1], table.concat(names))":                                   true,
		members + "redis.call('SET', KEYS[1], #names)":                                                true,
		members + "table.sort(names); redis.call('RPUSH', KEYS[1], names[1])":                         true,
		members + "for index = 1, #names do redis.call('SADD', KEYS[1], names[index]) end":            true,
		members + "if next(names) ~= nil then redis.call('DEL', unpack(names)) end":                   true,
		members + "if names[1] then redis.call('DEL', unpack(names)) end":                             true,
		members + "if names[1] then redis.call('DEL', names[1]) end":                                  true,
		members + "for index = 1, table.getn(names), 1 do redis.call('DEL', names[index]) end":        true,
		members + "for index = 1, table.getn(names) / 2 do redis.call('DEL', names[index]) end":       true,
		"--[[ atomically ]] " + loop + "redis.call('SET', KEYS[1], ARGV[1]) end":                      true,
		alias + "local job = {time = 5}; " + loop + "invoke('SET', KEYS[1], job['time']) end":         true,
		loop + "redis.call('RPUSH', KEYS[1], name) end":                                               true,
		loop + "redis.call('DEL', name); break end":                                                   true,
		loop + "redis.call('DEL', name) end":                                                          true,
		"local cursor = '0'; while true do local step = redis.call('SCAN', cursor); cursor = step[1]; " +
			"for _, name in ipairs(step[2]) do redis.call('DEL', name) end; if cursor == '0' then break end end": true,
		"redis.call('SET', KEYS[1], redis.call('PEXPIRETIME', 'pool'))": true,
		"redis.call('SET', KEYS[1], math.random(9))":                    true,
		"redis.call('SET', KEYS[1], 1, 'EXAT', 4000000000)":             true,
		"redis.call('EXPIREAT', 'pool', 4000000000)":                    true,
		"redis.call('SET', KEYS[1], redis.call('SCARD', 'pool'))":       false,
		loop + "redis.call('GET', KEYS[1]) end":                         false,
		list + "redis.call('DEL', name) end":                            false,
		list + "redis.call('EXPIRE', name, 9) end":                      true,
	} {
		arguments, expected := "1 result other", replay.StatusReproduced
		if strings.Contains(source, "ARGV") {
			arguments = "1 result SPOP"
		}
		if isUndecided {
			expected = replay.StatusUndecided
		}
		log := newCommandLog(timedCommand{1000, "SADD pool a b", ":2"}, timedCommand{1001, formatScript(source+"; return 1", arguments), ":1"})
		if err := checkStatus(t, scratch, log, expected); err != nil {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestScriptThatNumbersMembersIsUndecided(t *testing.T) {
	script := formatScript("for index, name in ipairs(redis.call('SMEMBERS', 'pool')) do redis.call('ZADD', KEYS[1], index, name) end; return 1", "1 result")
	log := newCommandLog(timedCommand{1000, "SADD pool a b", ":2"}, timedCommand{1001, script, ":1"})
	requireNoError(t, checkStatus(t, startRedis(t), log, replay.StatusUndecided))
}

func TestFailedOrParameterizedScriptSeesTheRecordedDeadline(t *testing.T) {
	scratch, lease := startRedis(t), timedCommand{1000, "SET lease a EX 600", "+OK"}
	const failing = "if redis.call('TTL', KEYS[1]) < 700 then redis.call('SET', KEYS[2], 1) end\nredis.call('INCR', KEYS[1])"
	formatFailure := func(message string) string {
		return "-ERR " + message + " script: " + redis.HashScript([]byte(failing)) + ", on @user_script:2."
	}
	for _, command := range []timedCommand{
		{1001, formatScript(failing, "2 lease result"), formatFailure("value is not an integer or out of range")},
		{1001, formatScript("if redis.call('EXPIRETIME', KEYS[1]) == tonumber(ARGV[1]) then redis.call('SET', KEYS[2], 1) end; return 1",
			fmt.Sprint("2 lease result ", eventtest.StartTime.Unix()+1600)), ":1"},
		{1001, formatScript("redis.call('SET', KEYS[2], redis.call('EXPIRE', KEYS[1], 900, ARGV[1])); return 1", "2 lease result GT"), ":1"},
	} {
		if err := checkStatus(t, scratch, newCommandLog(lease, command), replay.StatusReproduced); err != nil {
			t.Errorf("%s: %v", command.text, err)
		}
		scratch.requireOutput(t, "GET result", "1")
	}
	otherFailure := timedCommand{1001, formatScript(failing, "2 lease result"), formatFailure("increment would overflow")}
	requireNoError(t, checkStatus(t, scratch, newCommandLog(lease, otherFailure), replay.StatusDiverged))
}

func TestPastDeadlineDeletesTheKey(t *testing.T) {
	scratch := startRedis(t)
	const dump = "\x00\xc0\x01\x09\x00\xf6\x8a\xb6\x7a\x85\x87\x72\x4d" // of the string 1
	for _, command := range []timedCommand{
		{1001, "GETEX token EXAT 900", encodeBulk("1")}, {1001, "SET token 1 PXAT 900000", "+OK"}, {1001, "RESTORE token 900000 " + dump + " REPLACE ABSTTL", "+OK"},
	} {
		name, _, _ := strings.Cut(command.text, " ")
		if err := checkStatus(t, scratch, newCommandLog(timedCommand{1000, "SET token 1", "+OK"}, timedCommand{1001, "MULTI", "+OK"}, timedCommand{1002, command.text, "+QUEUED"},
			timedCommand{1003, "EXISTS token", "+QUEUED"}, timedCommand{1004, "EXEC", "*2\r\n" + command.reply + "\r\n:0"}), replay.StatusReproduced); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestUndeclaredReadFollowsTheExpiryOfItsKey(t *testing.T) {
	scratch := startRedis(t)
	const source = "local function get_owner(id) return redis.call('GET', 'owner:' .. id) end; redis.call('RPUSH', 'report', get_owner(1) or ''); return 1"
	for _, text := range []string{formatScript(source, "1 report"), formatScript(source, "0"), "SORT ids GET owner:* STORE report"} {
		for seconds, expected := range map[int]string{1050: "edge", 1200: ""} {
			requireNoError(t, checkStatus(t, scratch, newCommandLog(timedCommand{999, "RPUSH ids 1", ":1"}, timedCommand{1000, "SET owner:1 edge EX 100", "+OK"},
				timedCommand{seconds, text, ":1"}), replay.StatusReproduced))
			scratch.requireOutput(t, "LINDEX report 0", expected)
		}
		// The server got the first request late, so the key has outlasted its computed deadline.
		requireNoError(t, checkStatus(t, scratch, newCommandLog(timedCommand{999, "RPUSH ids 1", ":1"}, timedCommand{1000, "SET owner:1 edge EX 100", "+OK"},
			timedCommand{1101, text, ":1"}, timedCommand{1102, "EXISTS owner:1", ":1"}), replay.StatusReproduced))
	}
}

func TestKeyExpiresAfterASwapOfDatabases(t *testing.T) {
	scratch := startRedis(t)
	for seconds, expected := range map[int]string{1050: "1", 1200: "0"} {
		requireNoError(t, checkStatus(t, scratch, newCommandLog(timedCommand{999, "SELECT 1", "+OK"}, timedCommand{1000, "SET lock 1 EX 100", "+OK"},
			timedCommand{1001, "SWAPDB 1 2", "+OK"}, timedCommand{1002, "SWAPDB 0 2", "+OK"}, timedCommand{seconds, "PING", "+PONG"}), replay.StatusReproduced))
		scratch.requireOutput(t, "EXISTS lock", expected)
	}
}

func TestUndeclaredKeyOfAScriptExpiresAsRecorded(t *testing.T) {
	script := formatScript("for _, key in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do redis.call('EXPIRE', key, 9000) end; return 1", "1 sessions")
	log := newCommandLog(timedCommand{998, "SET session 1", "+OK"}, timedCommand{999, "RPUSH sessions session", ":1"}, timedCommand{1000, script, ":1"},
		timedCommand{20000, "EXISTS session", ":0"})
	knownissue.ExpectFailure(t, "live-expiry-misses-indirect-keys", "EXISTS session -> 1", checkStatus(t, startRedis(t), log, replay.StatusReproduced))
}

func TestReadDuringAPauseOfWrites(t *testing.T) {
	log := newCommandLog(timedCommand{1000, "SET lease 1 EX 300", "+OK"}, timedCommand{1001, "CLIENT PAUSE 600000 WRITE", "+OK"},
		timedCommand{1002, "DBSIZE", ":1"}, timedCommand{1003, "CLIENT UNPAUSE", "+OK"})
	options := newOptions(t, log, string(startRedis(t)), 0)
	options.ReplyTimeout = 2 * time.Second
	knownissue.ExpectFailure(t, "live-write-pause-blocks-read", "no complete reply", getDivergence(t, options))
}

// newPublisherLog has a subscriber of "jobs" that sends lastCommand, if any, and closes its connection at closeTime. The publisher runs at 1010 s.
func newPublisherLog(source, reply, lastCommand string, closeTime time.Duration) *eventtest.Log {
	log := newCommandLog(timedCommand{1010, formatScript(source, "1 backlog"), reply})
	subscriber := addClient(log, "subscriber")
	addTimedCommand(subscriber, 1000, "SUBSCRIBE jobs", "*3\r\n$9\r\nsubscribe\r\n$4\r\njobs\r\n:1")
	if lastCommand != "" {
		addTimedCommand(subscriber, 1001, lastCommand, "*3\r\n$11\r\nunsubscribe\r\n$4\r\njobs\r\n:0")
	}
	subscriber.CloseDescriptor(socketDescriptor).SetInterval(closeTime, closeTime+1)
	return log
}

func TestScriptThatCountsAClosedSubscriberIsUndecided(t *testing.T) {
	scratch := startRedis(t)
	const conditional = "if redis.call('PUBLISH', 'jobs', 1) == 0 then redis.call('RPUSH', KEYS[1], 1) end; return 1"
	for _, test := range []struct {
		source, lastCommand string
		closeTime           time.Duration
		expected            replay.Status
	}{
		{conditional, "", 1005 * time.Second, replay.StatusUndecided},
		{conditional, "", 1020 * time.Second, replay.StatusReproduced},
		{conditional, "UNSUBSCRIBE", 1005 * time.Second, replay.StatusReproduced},
		{conditional, "UNSUBSCRIBE jobs", 1005 * time.Second, replay.StatusReproduced},
		{strings.Replace(conditional, "jobs", "other", 1), "", 1005 * time.Second, replay.StatusReproduced},
		{"redis.call('RPUSH', KEYS[1], 1) redis.call('PUBLISH', 'jobs', 1) return 1", "", 1005 * time.Second, replay.StatusReproduced},
	} {
		if err := checkStatus(t, scratch, newPublisherLog(test.source, ":1", test.lastCommand, test.closeTime), test.expected); err != nil {
			t.Errorf("%v: %v", test, err)
		}
	}
}

func TestScriptReturnsTheCountWithoutAClosedSubscriber(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addTimedCommand(client, 1000, "SUBSCRIBE jobs", "*3\r\n$9\r\nsubscribe\r\n$4\r\njobs\r\n:1")
	client.CloseDescriptor(socketDescriptor).SetInterval(1001*time.Second, 1001*time.Second+1)
	client.ConnectSocket(socketDescriptor, "192.0.2.1:40001", recordedPeer)
	addTimedCommand(client, 1010, "EVAL return(redis.call('PUBLISH','jobs',1)) 0", ":0")
	knownissue.ExpectFailure(t, "live-lua-publish-counts-closed-subscriber", "-> 1 (from the scratch service)", checkStatus(t, startRedis(t), log, replay.StatusReproduced))
}

func TestKeyThatExpiredBeforeTheLastNotificationIsDeleted(t *testing.T) {
	scratch := startRedis(t)
	for receiveTime, expected := range map[time.Duration]string{1050 * time.Second: "1", 1200 * time.Second: "0"} {
		log := newCommandLog(timedCommand{1000, "SET lock 1 EX 100", "+OK"})
		subscriber := addClient(log, "subscriber")
		addTimedCommand(subscriber, 1001, "SUBSCRIBE jobs", "*3\r\n$9\r\nsubscribe\r\n$4\r\njobs\r\n:1")
		subscriber.ReceivePayload(socketDescriptor, encodeCommand("message jobs 1")).SetInterval(1002*time.Second, receiveTime)
		requireNoError(t, checkStatus(t, scratch, log, replay.StatusReproduced))
		scratch.requireOutput(t, "EXISTS lock", expected)
	}
}

func TestScriptFailsAtAnInvalidConditionalExpire(t *testing.T) {
	scratch := startRedis(t)
	for arguments, expected := range map[string]string{"150.5, 'GT'": "table", "500, 'GT', 'NX'": "table", "500, 'GT', 'XX'": "1", "500, 'XX', 'GT'": "1",
		"'500', 'GT'": "1", "500, 'LT'": "0"} {
		source := "local result = redis.pcall('EXPIRE', KEYS[1], " + arguments + "); return type(result) == 'table' and 'table' or tostring(result)"
		log := newCommandLog(timedCommand{1000, "SET lease a EX 100", "+OK"}, timedCommand{1001, formatScript(source, "1 lease"), encodeBulk(expected)})
		if err := checkStatus(t, scratch, log, replay.StatusReproduced); err != nil {
			t.Errorf("%s: %v", arguments, err)
		}
	}
}

func TestForbiddenKeysDoNotStopTheExpiryOfOthers(t *testing.T) {
	var commands []timedCommand
	for index := range 200 { // the keys are examined in a random order
		commands = append(commands, timedCommand{index, fmt.Sprintf("SET web:%d 1 EX 9000", index), "+OK"})
	}
	const source = "local function count_keys() return redis.call('EXISTS', 'app:lock') end; return count_keys()"
	commands = append(commands, timedCommand{997, "ACL SETUSER app on >secret ~app:* +@all", "+OK"}, timedCommand{998, "AUTH app secret", "+OK"},
		timedCommand{999, "ACL SETUSER default -eval", "+OK"}, timedCommand{1000, "SET app:lock 1 EX 100", "+OK"}, timedCommand{1200, formatScript(source, "0"), ":0"})
	requireNoError(t, checkStatus(t, startRedis(t), newCommandLog(commands...), replay.StatusReproduced))
}

// The SET takes effect just before its reply, as behind a BLPOP in a pipeline.
func TestScriptFindsTheKeyOfADelayedSet(t *testing.T) {
	const source = "local function count_keys() return redis.call('EXISTS', 'lease') end; return count_keys()"
	log := eventtest.NewLog()
	client := addClient(log, "client")
	client.SendPayload(socketDescriptor, encodeCommand("SET lease 1 EX 100")).SetInterval(1000*time.Second, 1000*time.Second+1)
	client.ReceivePayload(socketDescriptor, "+OK\r\n").SetInterval(1001*time.Second, 1150*time.Second)
	addTimedArguments(client, 1151, []string{"EVAL", source, "0"}, ":1")
	knownissue.ExpectFailure(t, "live-delayed-set-expires-before-script", "-> 0 (from the scratch service)", checkStatus(t, startRedis(t), log, replay.StatusReproduced))
}

func TestDelayedSetLeavesTheStateUndecidedUntilItsKeyIsGone(t *testing.T) {
	scratch := startRedis(t)
	for reply, expected := range map[string]replay.Status{
		encodeBulk("1"): replay.StatusUndecided, "$-1": replay.StatusReproduced,
	} {
		log := eventtest.NewLog()
		client := addClient(log, "client")
		client.SendPayload(socketDescriptor, encodeCommand("SET lease 1 EX 100"))
		client.SetInterval(1000*time.Second, 1000*time.Second+1)
		client.ReceivePayload(socketDescriptor, "+OK\r\n").SetInterval(1001*time.Second, 1150*time.Second)
		addTimedCommand(client, 1240, "GET lease", reply)
		requireNoError(t, checkStatus(t, scratch, log, expected))
	}
}

func TestChangedPasswordLeavesExpiredKeysUndecided(t *testing.T) {
	log := newCommandLog(timedCommand{1000, "SET lease 1 EX 100", "+OK"},
		timedCommand{1200, "CONFIG SET requirepass secret", "+OK"})
	requireNoError(t, checkStatus(t, startRedis(t), log, replay.StatusUndecided))
}

func TestFunctionLeavesTheStateUndecided(t *testing.T) {
	const library = "#!lua\u00a0name=jobs\nredis.register_function('take',function(keys)" +
		"redis.call('SPOP',keys[1]);return(1)end)"
	log := newCommandLog(timedCommand{999, "FUNCTION LOAD " + library, encodeBulk("jobs")},
		timedCommand{1000, "SADD pool a b", ":2"}, timedCommand{1001, "FCALL take 1 pool", ":1"})
	requireNoError(t, checkStatus(t, startRedis(t), log, replay.StatusUndecided))
}

func TestStateIsVerifiedOnlyForKnownEffects(t *testing.T) {
	scratch := startRedis(t)
	for command, expected := range map[string]bool{"SET text 1": true, "SWAPDB 2 3": false} {
		options := newOptions(t, newCommandLog(timedCommand{1000, command, "+OK"}), string(scratch), 0)
		standIn, err := Prepare(t.Context(), options)
		requireNoError(t, err)
		result, _, err := runStandIn(t, standIn, options)
		if requireNoError(t, err); result.Status != replay.StatusReproduced || standIn.IsStateVerified() != expected {
			t.Errorf("%s: status %v, IsStateVerified() = %v", command, result.Status, standIn.IsStateVerified())
		}
	}
}
