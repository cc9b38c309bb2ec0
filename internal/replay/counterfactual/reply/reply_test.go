package reply

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

const (
	postgresHead = "T\x00\x00\x00\x1a\x00\x01v\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x17\x00\x04\xff\xff\xff\xff\x00\x00"
	postgresTail = "Z\x00\x00\x00\x05I"
	postgresRow  = postgresHead + "D\x00\x00\x00\x0b\x00\x01\x00\x00\x00\x017" + "C\x00\x00\x00\x0dSELECT 1\x00" + postgresTail
	postgresNone = postgresHead + "C\x00\x00\x00\x0dSELECT 0\x00" + postgresTail
	mysqlHead    = "\x01\x00\x00\x01\x01" + "\x09\x00\x00\x02\x03def\x00\x00\x00\x01v"
	mysqlRow     = mysqlHead + "\x02\x00\x00\x03\x017" + "\x01\x00\x00\x04\xfe"
	mysqlNone    = mysqlHead + "\x01\x00\x00\x03\xfe"
)

func formatResponse(status, body string) string {
	return "HTTP/1.1 " + status + "\r\nContent-Length: " + string(rune('0'+len(body))) + "\r\n\r\n" + body
}

// Each protocol has a reply with the value 7, and one without a value.
var examples = map[string]struct{ present, absent, changed string }{
	"redis":    {"$1\r\n7\r\n", "$-1\r\n", "$2\r\n12\r\n"},
	"postgres": {postgresRow, postgresNone, strings.Replace(postgresRow, "\x0b\x00\x01\x00\x00\x00\x017", "\x0c\x00\x01\x00\x00\x00\x0212", 1)},
	"mysql":    {mysqlRow, mysqlNone, strings.Replace(mysqlRow, "\x02\x00\x00\x03\x017", "\x03\x00\x00\x03\x0212", 1)},
	"http":     {formatResponse("200 OK", "7"), formatResponse("404 Not Found", "{}"), formatResponse("200 OK", "12")},
}

func TestEditsKeepTheFraming(t *testing.T) {
	for name, example := range examples {
		format, present := FindFormat(name), []byte(example.present)
		for edit, replies := range map[string][2]string{
			"ReplaceValue":  {string(format.ReplaceValue(present, "v", []byte("7"), []byte("12"))), example.changed},
			"RemoveValue":   {string(format.RemoveValue(present)), example.absent},
			"AddValue":      {string(format.AddValue([]byte(example.absent), map[string][]byte{"": []byte("7"), "v": []byte("7")})), example.present},
			"ListMutations": {findMutation(format.ListMutations(present, []string{"12"}), example.changed), example.changed},
		} {
			if replies[0] != replies[1] {
				t.Errorf("%s of %s returned %q, expected %q", edit, name, replies[0], replies[1])
			}
		}
		if edited := format.ReplaceValue(present, "", []byte("other"), []byte("12")); edited != nil {
			t.Errorf("%s replaced a value that the reply lacks: %q", name, edited)
		}
	}
}

func findMutation(mutations []Mutation, expected string) string {
	for _, mutation := range mutations {
		if string(mutation.Reply) == expected {
			return expected
		}
	}
	return ""
}

func TestMutationsNameTheirField(t *testing.T) {
	mutations := FindFormat("").ListMutations([]byte(`{"ip":null,"state":"down","tags":[]}`), []string{"up", "site"})
	for reply, expected := range map[string]Mutation{
		`{"ip":null,"state":"up","tags":[]}`:              {Field: "state", Old: "down"},
		`{"ip":{},"state":"down","tags":[]}`:              {Field: "ip", Old: "null", IsAddition: true},
		`{"ip":null,"state":"down","tags":["1"]}`:         {Field: "tags", Old: missingValue, IsAddition: true},
		`{"ip":null,"site":"1","state":"down","tags":[]}`: {Field: "site", Old: missingValue, IsAddition: true},
	} {
		index := slices.IndexFunc(mutations, func(mutation Mutation) bool { return string(mutation.Reply) == reply })
		if index < 0 {
			t.Errorf("no mutation is %s", reply)
		} else if actual := mutations[index]; actual.Field != expected.Field || actual.Old != expected.Old || actual.IsAddition != expected.IsAddition {
			t.Errorf("the mutation is %+v, expected %+v", actual, expected)
		}
	}
}

func TestEditKeepsTheSpacingOfJSON(t *testing.T) {
	if actual := FindFormat("").ReplaceValue([]byte(`{"id": 2, "vlan": 10}`), "vlan", []byte("10"), []byte("7")); string(actual) != `{"id": 2, "vlan": 7}` {
		t.Errorf("the reply is %s", actual)
	}
}

func TestEditsOfLists(t *testing.T) {
	redis, list := FindFormat("redis"), []byte("*2\r\n$4\r\nopen\r\n$5\r\nclose\r\n")
	for expected, actual := range map[string][]byte{
		"*2\r\n$5\r\nclose\r\n$4\r\nopen\r\n": redis.SwapValues(list, []byte("open"), []byte("close")),
		"*1\r\n$4\r\nopen\r\n":                redis.RemoveValue(list, []byte("close")),
		formatResponse("200 OK", "[1]"):       FindFormat("http").RemoveValue([]byte(formatResponse("200 OK", "[1,2]")), []byte("2")),
	} {
		if string(actual) != expected {
			t.Errorf("the reply is %q, expected %q", actual, expected)
		}
	}
}

func FuzzEdits(f *testing.F) {
	for name, example := range examples {
		f.Add(name, []byte(example.present), []byte("7"))
		f.Add(name, []byte(example.absent), []byte("[1]"))
	}
	f.Fuzz(func(t *testing.T, name string, reply, value []byte) {
		format, original := FindFormat(name), bytes.Clone(reply)
		format.ReplaceValue(reply, "v", value, []byte("12"))
		format.SwapValues(reply, value, []byte("12"))
		format.RemoveValue(reply, value)
		format.AddValue(reply, map[string][]byte{"": value})
		format.ListMutations(reply, []string{string(value), "12"})
		format.NewSuccess(reply, value)
		if !bytes.Equal(reply, original) {
			t.Errorf("an edit changed its argument %q to %q", original, reply)
		}
	})
}
