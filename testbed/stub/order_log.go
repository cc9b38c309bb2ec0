package stub

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// OrderEntry is one line of the order log: a request, at the time of its effect.
type OrderEntry struct {
	Sequence  int      `json:"sequence"` // position in the true order, from 1
	Client    string   `json:"client"`   // the connection's remote HOST:PORT
	Request   int      `json:"request"`  // position in the connection, from 1
	Arguments []string `json:"arguments"`
}

// orderLog is unbuffered, so an entry is readable before its reply is sent.
type orderLog struct {
	file       *os.File
	entryCount int
	writeError error
}

func createOrderLog(path string) (*orderLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &orderLog{file: file}, nil
}

func (l *orderLog) appendEntry(client string, request int, arguments [][]byte) bool {
	l.entryCount++
	entry := OrderEntry{Sequence: l.entryCount, Client: client, Request: request}
	for _, argument := range arguments {
		entry.Arguments = append(entry.Arguments, string(argument))
	}
	if l.writeError == nil {
		l.writeError = json.NewEncoder(l.file).Encode(entry)
	}
	return l.writeError == nil
}

func (l *orderLog) close() error { return errors.Join(l.writeError, l.file.Close()) }

// ReadOrderLog returns the entries of the order log at path.
func ReadOrderLog(path string) ([]OrderEntry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries []OrderEntry
	for decoder := json.NewDecoder(file); decoder.More(); {
		var entry OrderEntry
		if err := decoder.Decode(&entry); err != nil {
			return nil, fmt.Errorf("order log %s, entry %d: %w", path, len(entries)+1, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
