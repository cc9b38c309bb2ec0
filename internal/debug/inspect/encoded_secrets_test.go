package inspect_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func formatChunks(chunks ...string) (formatted []string) {
	for _, chunk := range chunks {
		formatted = append(formatted, fmt.Sprintf("%x\r\n%s\r\n", len(chunk), chunk))
	}
	return formatted
}

func formatHTTP2Request(t *testing.T, name, value string) string {
	t.Helper()
	var block, frames bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk([]string{":method", "GET", ":scheme", "http", ":authority", "a", ":path", "/", name, value}, 2) {
		if err := encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}); err != nil {
			t.Fatal(err)
		}
	}
	header := http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}
	if err := http2.NewFramer(&frames, nil).WriteHeaders(header); err != nil {
		t.Fatal(err)
	}
	return http2.ClientPreface + frames.String()
}

func TestSecretOfAnEncodedMessageIsMasked(t *testing.T) {
	const secret, chunkedHeader = "SECRET-7-SECRET", "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	inspecttest.RequireValue(writer.Write([]byte(strings.Repeat("interface Gi0/1\n", 50) + "wpa-passphrase " + secret + "\n")))
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	compressedHeader := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n", compressed.Len())
	var brotliBody bytes.Buffer
	brotliWriter := brotli.NewWriter(&brotliBody)
	inspecttest.RequireValue(brotliWriter.Write([]byte(strings.Repeat("interface Gi0/1\n", 50) + "wpa-passphrase " + secret + "\n")))
	if err := brotliWriter.Close(); err != nil {
		t.Fatal(err)
	}
	chunks := formatChunks(`{"pass`, `word"`, `: "SECRET-7`, `-SECRET"}`, "")
	for name, payloads := range map[string][]string{
		"gzip":             {compressedHeader, compressed.String()},
		"gzip until close": {"HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + compressed.String()},
		"Brotli":           {"HTTP/1.0 200 OK\r\nContent-Encoding: br\r\n\r\n" + brotliBody.String()},
		"separate chunks":  append([]string{chunkedHeader}, chunks...),
		"joined chunks":    {chunkedHeader + strings.Join(chunks, "")},
		"form": {"POST / HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 28\r\n\r\n",
			"c=passphrase+" + secret},
		"query":  {"GET /?element=%3Cpassword%3E" + secret + "%3C%2Fpassword%3E HTTP/1.1\r\nHost: a\r\n\r\n"},
		"HTTP/2": {formatHTTP2Request(t, "x-auth-token", secret)},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			script := log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80")
			for _, payload := range payloads {
				script.SendPayload(3, payload)
			}
			script.WritePayload(1, "got "+secret+"\n").ExitProcess(0)
			requireMaskedEcho(t, log, 0, "got ***")
		})
	}
}

func formatPostgresMessage(messageType byte, body string) string {
	return string(binary.BigEndian.AppendUint32([]byte{messageType}, uint32(len(body)+4))) + body
}

func TestSecretOfAnExchangeIsMasked(t *testing.T) {
	const secret = "SECRET-7-SECRET"
	ready := formatPostgresMessage('Z', "I")
	copyRows := func(statement, rows string) []string {
		login := []string{"\x00\x00\x00\x10\x00\x03\x00\x00user\x00a\x00\x00", formatPostgresMessage('R', "\x00\x00\x00\x00") + ready, formatPostgresMessage('Q', statement+"\x00")}
		content, end := formatPostgresMessage('d', rows)+formatPostgresMessage('c', ""), formatPostgresMessage('C', "COPY 1\x00")+ready
		if strings.Count(statement, "COPY") > 1 {
			content = formatPostgresMessage('d', "ordinary\n") + formatPostgresMessage('c', "") + formatPostgresMessage('C', "COPY 1\x00") +
				formatPostgresMessage('H', "\x00\x00\x00") + content
		}
		if strings.Contains(statement, "STDIN") {
			return append(login, formatPostgresMessage('G', "\x00\x00\x00"), content, end)
		}
		return append(login, formatPostgresMessage('H', "\x00\x00\x00")+content+end)
	}
	columnDescription := strings.Repeat("\x00", 10) + "\x19" + strings.Repeat("\x00", 8)
	selectRow := func(statement, value string) []string {
		description, row := "\x00\x02", "\x00\x02"
		for _, field := range []string{"ordinary", value} {
			description += "?column?\x00" + strings.Repeat("\x00", 9) + "\x19" + strings.Repeat("\x00", 8)
			row += "\x00\x00\x00" + string([]byte{byte(len(field))}) + field
		}
		command := "SELECT"
		if index := strings.Index(statement, "UPDATE"); index >= 0 || strings.HasPrefix(statement, "DELETE") {
			command = strings.Fields(statement[max(index, 0):])[0]
		}
		return append(copyRows(statement, "")[:3], formatPostgresMessage('T', description)+formatPostgresMessage('D', row)+formatPostgresMessage('C', command+" 1\x00")+ready)
	}
	fetchRow := func(query string) []string {
		declared := append(copyRows("/* report */ DECLARE logins CURSOR WITH HOLD FOR "+query, "")[:3], formatPostgresMessage('C', "DECLARE CURSOR\x00")+ready)
		return append(declared, selectRow(`FETCH FORWARD 100 FROM "logins" /* report */;`, secret)[2:]...)
	}
	bindValues := func(statement string) []string {
		const parameters = "\x00\x00\x00\x00\x00\x02\x00\x00\x00\x08ordinary\x00\x00\x00\x0f" + secret + "\x00\x00"
		return append(copyRows("", "")[:2], formatPostgresMessage('P', "\x00"+statement+"\x00\x00\x00")+formatPostgresMessage('B', parameters)+
			formatPostgresMessage('E', "\x00\x00\x00\x00\x00")+formatPostgresMessage('S', ""),
			formatPostgresMessage('1', "")+formatPostgresMessage('2', "")+formatPostgresMessage('C', strings.Fields(statement)[0]+" 0\x00")+ready)
	}
	plainQueries := []string{"selected setting", "abbreviated setting", "literal beside a call", "cursor of an alias", "alias named case",
		"COPY of a query", "COPY of a cast", "COPY with dollars", "COPY with escape"}
	for name, payloads := range map[string][]string{
		"bound beside coalesce": bindValues("SELECT 1 FROM users WHERE name = $1 AND coalesce(password, '') = $2"),
		"bound before a call":   bindValues("SELECT 1 FROM users WHERE name = $1 AND $2 = lower(trim(password))"),
		"bound beside a member": bindValues("SELECT 1 FROM users WHERE name IN ($1) AND data->>'password' = $2"),
		"bound in a function":   bindValues("INSERT INTO users(name, password) VALUES ($1, crypt($2, gen_salt('bf')))"),
		"bound to a procedure":  bindValues("SELECT set_password(id, $2) FROM users WHERE name = $1"),
		"bound by EXECUTE": slices.Concat(copyRows("PREPARE p(text, text) AS SELECT 1 FROM users WHERE name = $1 AND password = $2", "")[:3],
			[]string{formatPostgresMessage('C', "PREPARE\x00") + ready}, selectRow("EXECUTE p('ordinary', '"+secret+"')", "1")[2:3],
			[]string{formatPostgresMessage('C', "SELECT 0\x00") + ready}),
		"bound setting":         bindValues("INSERT INTO settings(host, name, value) VALUES ($1, 'db_password', $2)"),
		"selected setting":      selectRow("SELECT host, value FROM settings WHERE name = 'db_password'", secret),
		"abbreviated setting":   selectRow("SELECT host, v FROM settings WHERE k = 'db_password'", secret),
		"literal beside a call": selectRow("SELECT a, b FROM users WHERE name = 'ordinary' AND trim(password) = '"+secret+"'", "1"),
		"cursor of an alias":    fetchRow("SELECT name, password AS value FROM users"),
		"cursor of a member":    fetchRow("SELECT d->>'name', d->>'password' FROM users"),
		"COPY of a member":      copyRows("COPY (SELECT to_jsonb(u)->>'name', to_jsonb(u)->>'password' FROM users u) TO STDOUT", "ordinary\t"+secret+"\n"),
		"COPY of a path":        copyRows(`COPY (SELECT d #>> '{a,"password"}', coalesce(a, 'token') FROM users) TO STDOUT`, secret+"\tordinary\n"),
		"COPY of a subscript":   copyRows("COPY (SELECT d['name'], d['password'] FROM users) TO STDOUT", "ordinary\t\""+secret+"\"\n"),
		"COPY of an extraction": copyRows("COPY (SELECT jsonb_extract_path_text(d, 'a', $$password$$) FROM users) TO STDOUT", secret+"\n"),
		"query of a member":     selectRow("SELECT d->>'name', d ->> 'password' FROM users;", secret),
		"deleted member":        selectRow("DELETE FROM users RETURNING d->>'name', d->>'password'", secret),
		"table named token":     selectRow("SELECT lower(token.name), trim(token.password) FROM token", secret),
		"query of a type":       selectRow("SELECT pg_typeof(password), trim(password) FROM users", secret),
		"condition of IF":       selectRow("SELECT IF(token IS NULL, 'unknown', name), IF(a, password, '') FROM users", secret),
		"operand of CASE":       selectRow("SELECT CASE token WHEN '' THEN 'a' ELSE name END, CASE WHEN a THEN b ELSE password END FROM users", secret),
		"sorted aggregate":      selectRow("SELECT string_agg(name, ',' ORDER BY token), mode() WITHIN GROUP (ORDER BY password) FROM users", secret),
		"DISTINCT ON":           selectRow("SELECT DISTINCT ON (token) lower(name), trim(password) FROM users", secret),
		"default of a member":   selectRow("SELECT coalesce(d->>'name', 'missing token'), d->>('password') FROM users", secret),
		"suffix of a member":    selectRow("SELECT d->>'name' || ': no token', d->>'a' || (d->>'password') FROM users", secret),
		"member of a subquery":  selectRow("SELECT jsonb_typeof(d->'password'), (SELECT d->>'password' FROM users) FROM users", secret),
		"scalar subquery":       selectRow("SELECT (SELECT name FROM token ORDER BY token), coalesce((SELECT password FROM users), '')", secret),
		"window function":       selectRow("SELECT first_value(name) OVER (ORDER BY token), first_value(password) OVER (ORDER BY id) FROM users", secret),
		"filtered aggregate":    selectRow("SELECT max(name) FILTER (WHERE a = token), max(password) FILTER (WHERE a) FROM users", secret),
		"alias of a subquery":   selectRow("SELECT n, p FROM (SELECT d->>'password' AS p, name AS n FROM users) u", secret),
		"alias of WITH":         selectRow("WITH u AS (SELECT d->>'password' p, name n FROM users) SELECT n, u.p FROM u", secret),
		"UPDATE after WITH":     selectRow("WITH a AS (SELECT 1) UPDATE users SET b = 1 FROM a RETURNING name, d->>'password'", secret),
		"operand of UNION":      selectRow("SELECT a, b FROM c UNION ALL SELECT name, password FROM users", secret),
		"wildcard of WITH":      selectRow("WITH u AS (SELECT name, d->>'password' p FROM users) SELECT * FROM u", secret),
		"MATERIALIZED":          selectRow("WITH u AS MATERIALIZED (SELECT name n, password p FROM users) SELECT * FROM u", secret),
		"NOT MATERIALIZED":      selectRow("WITH u AS NOT MATERIALIZED (SELECT name n, password p FROM users) SELECT * FROM u", secret),
		"DISTINCT wildcard":     selectRow("SELECT DISTINCT * FROM (SELECT name, d->>'password' FROM users) u", secret),
		"COPY with DISTINCT":    copyRows("COPY (SELECT DISTINCT * FROM (SELECT name, password FROM users) u) TO STDOUT", "ordinary\t"+secret+"\n"),
		"RETURNING in WITH":     selectRow("WITH u AS (DELETE FROM users RETURNING name, d->>'password') SELECT * FROM u", secret),
		"alias named case":      selectRow("SELECT id case, d->>'password' FROM users", secret),
		"alias list of WITH":    selectRow("WITH u(a, b) AS (SELECT name, password FROM users) SELECT a, b FROM u", secret),
		"alias list of VALUES":  selectRow("SELECT a, b FROM users, LATERAL (VALUES (name, password)) v(a, b)", secret),
		"alias list of a call":  selectRow("SELECT name, b FROM users, unnest(ARRAY[password]) v(b)", secret),
		"COPY with alias list":  copyRows("COPY (SELECT * FROM (SELECT name, password FROM users) u(a, b)) TO STDOUT", "ordinary\t"+secret+"\n"),
		"table beside an alias": selectRow("SELECT h.name, s.name FROM hosts h JOIN (SELECT id, password AS name FROM hosts) s USING (id)", secret),
		"wildcard of a join": append(copyRows("WITH u(id, b) AS (SELECT id, password FROM users) SELECT * FROM hosts JOIN u USING (id)", "")[:3],
			formatPostgresMessage('T', "\x00\x02id"+columnDescription+"b"+columnDescription)+
				formatPostgresMessage('D', "\x00\x02\x00\x00\x00\x08ordinary\x00\x00\x00\x0f"+secret)+formatPostgresMessage('C', "SELECT 1\x00")+ready),
		"qualified wildcard":    selectRow("SELECT u.* FROM (SELECT name, password p FROM users) u", secret),
		"query of a call":       selectRow("SELECT (SELECT name FROM a WHERE token = b), trim(password) FROM users", secret),
		"query without a table": selectRow("SELECT 'a', jsonb_path_query_first(get_user(), '$.a.password');", `"`+secret+`"`),
		"COPY as text":          copyRows("COPY public.users (name, password) TO stdout;", "ordinary\t"+secret+"\n"),
		"COPY with header":      copyRows("COPY users FROM STDIN DELIMITER ';' CSV HEADER", "name;password\n\"ordinary;\";"+secret+"\n"),
		"COPY of a query":       copyRows("COPY (SELECT password, name FROM users) TO STDOUT (FORMAT csv)", secret+",ordinary\n"),
		"COPY of calls":         copyRows("COPY (SELECT concat(a, ',('), extract(day FROM b), trim(password) FROM users) TO STDOUT", "ordinary\t1\t"+secret+"\n"),
		"COPY of a cast":        copyRows("COPY (SELECT *, password::text FROM users) TO STDOUT", "1\tordinary\t"+secret+"\n"),
		"COPY of a CASE":        copyRows("COPY (SELECT CASE WHEN token > '' THEN a END, password FROM users) TO STDOUT (HEADER false)", "ordinary\t"+secret+"\n"),
		"COPY with WITH":        copyRows("COPY (WITH u AS (SELECT password, name FROM users) SELECT name, password FROM u) TO STDOUT", "ordinary\t"+secret+"\n"),
		"COPY with dollars":     copyRows("COPY (SELECT name, password FROM users WHERE a <> $q$;$q$) TO STDOUT", "ordinary\t"+secret+"\n"),
		"COPY with escape":      copyRows(`COPY (SELECT name, password FROM users WHERE a <> E'o\'b;') TO STDOUT`, "ordinary\t"+secret+"\n"),
		"COPY with comment":     copyRows("COPY users (name, password) TO STDOUT -- no header", "ordinary\t"+secret+"\n"),
		"COPY of a subquery":    copyRows("COPY (SELECT * FROM (SELECT name, password FROM users) u) TO STDOUT", "ordinary\t"+secret+"\n"),
		"COPY of a union":       copyRows("COPY ((SELECT name, password FROM a) UNION (SELECT * FROM b)) TO STDOUT", "ordinary\t"+secret+"\n"),
		"COPY of a predicate":   copyRows("COPY (SELECT a IS DISTINCT FROM b, password FROM users) TO STDOUT", "ordinary\t"+secret+"\n"),
		"second COPY":           copyRows("COPY users (name) TO STDOUT; COPY users (password) TO STDOUT", secret+"\n"),
		"created token":         {"POST /token HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 201 Created\r\nContent-Length: 15\r\n\r\n" + secret},
		"third ACL rule":        {"*7\r\n$3\r\nACL\r\n$7\r\nSETUSER\r\n$8\r\nordinary\r\n$2\r\non\r\n$8\r\n>SECRET1\r\n$8\r\n>SECRET2\r\n$16\r\n>" + secret + "\r\n"},
		"third inline ACL":      {"acl setuser ordinary on '>SECRET1' <SECRET2 ~* >" + secret + "\r\n"},
		"password list":         {`{"passwords": ["SECRET1",` + "\n" + `"` + secret + `"], "names": ["ordinary"]}`},
		"etcd gateway": {"POST /v3/kv/range HTTP/1.1\r\nHost: a\r\nContent-Length: 22\r\n\r\n" + `{"key":"cGFzc3dvcmQ="}`,
			"HTTP/1.1 200 OK\r\nContent-Length: 63\r\n\r\n" + `{"kvs":[{"key":"cGFzc3dvcmQ=","value":"U0VDUkVULTctU0VDUkVU"}]}`},
		"binary COPY": copyRows(`COPY "users"("name", "password") FROM STDIN BINARY`,
			"PGCOPY\n\xff\r\n"+strings.Repeat("\x00", 10)+"\x02\xff\xff\xff\xff\x00\x00\x00\x0f"+secret+"\xff\xff"),
		"GET of a path": {"GET /kv/db/password?raw HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n" + secret,
			"GET /kv/db/token HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 403 Forbidden\r\nContent-Length: 8\r\n\r\nordinary",
			"GET /kv/db/name HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 8\r\n\r\nordinary"},
		"PUT of a path": {"PUT /kv/db/password HTTP/1.1\r\nHost: a\r\nContent-Length: 15\r\n\r\n" + secret},
		"ACL SETUSER":   {"*6\r\n$3\r\nACL\r\n$7\r\nSETUSER\r\n$8\r\nordinary\r\n$8\r\n<SECRET1\r\n$2\r\non\r\n$16\r\n>" + secret + "\r\n"},
		"inline ACL":    {"ACL SETUSER ordinary on >" + secret + " ~*\r\n"},
		"SET PASSWORD":  {"SET PASSWORD FOR 'ordinary'@'%' = '" + secret + "'"},
		"SQL function":  {"SET PASSWORD FOR ordinary = PASSWORD('" + secret + "')"},
		"later member":  {`{"db_password": {"sensitive": true, "type": "ordinary", "value": "` + secret + `"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			script := log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80")
			for index, payload := range payloads {
				if index%2 == 0 {
					script.SendPayload(3, payload)
				} else {
					script.ReceivePayload(3, payload)
				}
			}
			script.WritePayload(1, "ordinary got "+secret+"\n").ExitProcess(0)
			expected := "ordinary got ***"
			isQuery := func(payload string) bool {
				return strings.Contains(payload, "SELECT") || strings.Contains(payload, "RETURNING")
			}
			if slices.ContainsFunc(payloads, isQuery) && !strings.HasPrefix(name, "bound ") && !slices.Contains(plainQueries, name) {
				expected = " got ***" // the ordinary value does not plainly belong to another column
			}
			requireMaskedEcho(t, log, 0, expected)
		})
	}
}

func TestFlagsAndStatusRepliesAreNoSecrets(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1").ExecProgram("/bin/bash", "/work/a.sh").OpenFile(3, "/work/a.sh", unix.O_RDONLY)
	script.ReadPayload(3, "PROXY_AUTH=disabled\nHAVE_TOKEN=maybe\n").ConnectSocket(4, "10.0.0.1:5000", "10.0.0.9:80")
	script.SendPayload(4, "GET /check_token HTTP/1.1\r\nHost: a\r\n\r\n").ReceivePayload(4, "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nhealthy")
	script.WritePayload(1, "disabled maybe healthy\n").ExitProcess(0)
	requireMaskedEcho(t, log, 0, "disabled maybe healthy")
}

func TestWordUnderANameWithAVerbIsASecret(t *testing.T) {
	for _, name := range []string{"REQUIRE_PASS", "VERIFY_TOKEN", "CHECK_PASSWORD", "WITH_PASSWORD", "USE_TOKEN"} {
		log := eventtest.NewLog()
		script := log.AddScript("a", "10.0.0.1").ExecProgram("/bin/bash", "/work/a.sh").OpenFile(3, "/work/a.sh", unix.O_RDONLY)
		script.ReadPayload(3, name+"=foobared\n").WritePayload(1, name+" got foobared\n").ExitProcess(0)
		requireMaskedEcho(t, log, 0, name+" got ***")
	}
}

func TestStatusWordUnderANameWithoutAVerbIsASecret(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1").ExecProgram("/bin/bash", "/work/a.sh").OpenFile(3, "/work/a.sh", unix.O_RDONLY)
	script.ReadPayload(3, "DB_PASSWORD=default\n").WritePayload(1, "got default\n").ExitProcess(0)
	requireMaskedEcho(t, log, 0, "got ***")
}

func TestBareWordIsASecretOnlyInAShell(t *testing.T) {
	for program, test := range map[string]struct{ path, word, expected string }{
		"/bin/bash":        {"/work/a.sh", "SECRETword", "got ***"},
		"/usr/bin/python3": {"/work/a.py", "variable", "got variable"},
	} {
		log := eventtest.NewLog()
		script := log.AddScript("a", "10.0.0.1").ExecProgram(program, test.path).OpenFile(3, test.path, unix.O_RDONLY)
		script.ReadPayload(3, "DB_PASSWORD="+test.word+"\n").WritePayload(1, "got "+test.word+"\n").ExitProcess(0)
		requireMaskedEcho(t, log, 0, test.expected)
	}
}

func TestTLSSessionWithoutDescriptorKeepsItsContext(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1")
	for _, payload := range []string{"Content-Disposition: form-data; name=\"password\"\r\n\r\n", "SECRET-7"} {
		script.AddInput(event.CallTLSWrite, 0, eventtest.NewBuffers(event.RolePayload, payload), 4096, event.NoTLSDescriptor)
	}
	requireMaskedEcho(t, log, 0, `"***"`)
}

func TestSOCKSPasswordIsMasked(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:1080").
		SendPayload(3, "\x05\x01\x02").ReceivePayload(3, "\x05\x02").SendPayload(3, "\x01\x03bob\x08SECRET-7")
	requireMaskedEcho(t, log, 0, `bob\x08***`)
}

func TestSecretIsLearnedWhereverItsMessageIsSplit(t *testing.T) {
	for _, message := range []string{`{"pass_phrase": "SECRET-7"}`, `{"value": "SECRET-7", "name": "DB_PASSWORD"}`} {
		for offset := 1; offset < len(message); offset++ {
			log := eventtest.NewLog()
			log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80").
				ReceivePayload(3, message[:offset]).ReceivePayload(3, message[offset:])
			if formatter := inspecttest.NewAnalyzer(t, log).Formatter; formatter.FormatText("SECRET-7") != "***" {
				t.Errorf("the secret is not known after %q and %q", message[:offset], message[offset:])
			}
		}
	}
}
