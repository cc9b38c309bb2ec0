package faultcheck

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
)

const requestsFile = "requests.json"

// Values from source/concurrent-writer.c.
const (
	concurrentWriterExitStatus = 3
	messagePrefix              = "message:" // of the key in which a concurrent writer reports each token that it receives
	signalPrefix               = "signal:"  // of the key in which it counts the signals from its successor
)

// getConcurrentWriterRun gives each concurrent writer a run of its own, so that the judge must combine them.
func getConcurrentWriterRun(run, name string) string { return run + "-concurrent-writer-" + name }

// request is a request to the service.
type request struct {
	ConcurrentWriter    string
	Command, Key, Value string
	Previous            string // the key's value before the request
}

func encodeBulkString(text string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }

func (r request) encode() string {
	if r.Value == "" {
		return "*2\r\n" + encodeBulkString(r.Command) + encodeBulkString(r.Key)
	}
	return "*3\r\n" + encodeBulkString(r.Command) + encodeBulkString(r.Key) + encodeBulkString(r.Value)
}

// getResult returns the key's value after the request.
func (r request) getResult() string {
	switch r.Command {
	case "GET":
		return r.Previous
	case "INCR":
		count, _ := strconv.Atoi(r.Previous) // an absent key is 0
		return strconv.Itoa(count + 1)
	}
	return r.Value
}

func (r request) encodeReply() string {
	switch {
	case r.Command == "SET":
		return "+OK\r\n"
	case r.Command == "INCR":
		return ":" + r.getResult() + "\r\n"
	case r.Previous == "":
		return "$-1\r\n"
	}
	return encodeBulkString(r.Previous)
}

func isRequest(payload []byte) bool { return bytes.HasPrefix(payload, []byte("*")) }

// readRequest reads two or three words, none of which contains a line break.
func readRequest(reader *bufio.Reader) (request, error) {
	var words [3]string
	line, err := reader.ReadString('\n')
	wordCount, _ := strconv.Atoi(strings.Trim(line, "*\r\n"))
	for index := 0; index < 2*min(wordCount, len(words)) && err == nil; index++ {
		line, err = reader.ReadString('\n') // a word follows its length
		words[index/2] = strings.TrimSpace(line)
	}
	return request{Command: words[0], Key: words[1], Value: words[2]}, err
}

// service is the hidden component on which concurrent writers race. It has GET, SET, GETSET and INCR of the Redis protocol.
type service struct {
	mutex    sync.Mutex
	values   map[string]string
	requests []request // in the order in which they took effect
}

func (s *service) applyRequest(next request) request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.values == nil {
		s.values = map[string]string{}
	}
	next.Previous = s.values[next.Key]
	s.values[next.Key], s.requests = next.getResult(), append(s.requests, next)
	return next
}

// serveConcurrentWriter returns at the first error of reader. The value of a concurrent writer's first request starts with its name.
func (s *service) serveConcurrentWriter(reader *bufio.Reader, writer io.Writer) {
	next, err := readRequest(reader)
	name, _, _ := strings.Cut(next.Value, " ")
	for ; err == nil; next, err = readRequest(reader) {
		next.ConcurrentWriter = name
		_, _ = io.WriteString(writer, s.applyRequest(next).encodeReply()) // fails at the end of the run
	}
}
