package check_test

import (
	"fmt"
	"testing"
)

const psql = "psql -h 127.0.0.1 -p $PORT -U fleet postgres -Atq "

func TestStatementThatIsNotKnownToBeAtomicIsDivided(t *testing.T) {
	t.Parallel()
	const insertion = `-c 'insert into log values (1)'`
	f := newFixture(t, postgresService)
	f.writeFiles(t, map[string]string{"job.sh": `[ "$(` + psql + `-c 'select 1 from log')" ] || ` + psql + insertion})
	arguments := append(f.recordSerially(t, "sh job.sh", `[ $(psql "$REPRISE_POSTGRES" -Atc 'table log' | wc -l) = 1 ]`),
		"--setup", `psql "$REPRISE_POSTGRES" -c "`+poolSchema+`"`)
	const merge = "merge into log using (values (1)) as new (stage) on log.stage = new.stage " +
		"when not matched then insert values (1)"
	f.requireEditVerdict(t, stillFails, "job.sh", psql+"-c '"+merge+"'", arguments...)
	f.requireEditVerdict(t, fixed, "job.sh", psql+"-c 'lock table log; "+merge+"'", arguments...)
}

func TestCommandsOfARedisPipelineAreSteps(t *testing.T) {
	t.Parallel()
	const pipeline = `exec python3 -c "import redis; pipeline = redis.Redis(port=$PORT).pipeline(transaction=%s)
pipeline.delete('list').rpush('list', *range(3)).rpush('list', 'end').execute()"`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{
		"a.sh": "redis-cli -p $PORT del list; redis-cli -p $PORT rpush list end\n",
		"b.sh": "redis-cli -p $PORT lindex list -1 | grep -qx end\n",
	})
	arguments := append(f.recordSerially(t, "sh $name.sh", "true"), `--setup=redis-cli -s "$REPRISE_REDIS" rpush list end`)
	f.requireEditVerdict(t, stillFails, "a.sh", fmt.Sprintf(pipeline, "False"), arguments...)
	f.requireEditVerdict(t, fixed, "a.sh", fmt.Sprintf(pipeline, "True"), arguments...)
}

func TestLockWhoseValueIsComparedWithTheClockExpires(t *testing.T) {
	t.Parallel()
	const stamp = `$(printf %x $(date +%s))`
	const isRecent = `[ $(($(date +%s) - 0x${stamp:-ffffffff})) -lt 600 ]`
	const update = racingIncrement + "redis-cli -p $PORT incr done\n"
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"job.sh": update})
	arguments := f.recordSerially(t, "sh job.sh",
		`[ $(redis-cli -s "$REPRISE_REDIS" mget done count | uniq | wc -l) = 1 ]`)
	for _, lock := range []struct{ acquisition, read, release string }{
		{`[ "$(redis-cli -p $PORT set lock ` + stamp + ` nx)" ]`, "redis-cli -p $PORT get lock", ""},
		{`(set -C; echo ` + stamp + ` >lock)`, "cat lock", "rm -f lock"},
	} {
		edit := lock.acquisition + " || { stamp=$(" + lock.read + "); " + isRecent + " && exit; }\n" + update + lock.release
		f.requireEditVerdict(t, stillFails, "job.sh", edit, arguments...)
	}
}

func TestLeaseExpiresInAnyEncoding(t *testing.T) {
	t.Parallel()
	const increment = "used=$(" + psql + "-c 'select used from pool')\n" +
		psql + `-c "update pool set used = $used + 1"; ` + psql + "-c 'insert into log values (1)'\n"
	const lease = `python3 - <<END || exit 0
import datetime, psycopg2
connection = psycopg2.connect(host="127.0.0.1", port=$PORT, user="fleet", dbname="postgres")
connection.autocommit, cursor = True, connection.cursor()
now = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-5)))
times = [moment.strftime("%d %b %Y %H:%M:%S") for moment in (now + datetime.timedelta(minutes=1), now)]
cursor.execute("update lease set expiry = %s where expiry < %s", times)
raise SystemExit(cursor.rowcount == 0)
END
`
	f := newFixture(t, postgresService)
	f.writeFiles(t, map[string]string{"job.sh": increment})
	arguments := append(f.recordSerially(t, "sh job.sh",
		`psql "$REPRISE_POSTGRES" -Atc 'select used = (select count(*) from log) from pool' | grep -qx t`),
		"--setup", `psql "$REPRISE_POSTGRES" -c "`+poolSchema+`"`)
	f.requireEditVerdict(t, stillFails, "job.sh", lease+increment, arguments...)
}
