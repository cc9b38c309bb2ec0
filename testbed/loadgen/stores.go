package loadgen

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
)

// storeSet holds the key-value stores. The first also serves discovery and the start barrier.
type storeSet []*stub.Server

// startStores returns the stores that started, also with an error.
func startStores(storeCount int) (storeSet, error) {
	var stores storeSet
	for range storeCount {
		store, err := kvstore.Start(stub.Config{})
		if err != nil {
			return stores, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func (s storeSet) getPort(index int) int {
	return int(netip.MustParseAddrPort(s[index].GetAddress()).Port())
}

func (s storeSet) close() (err error) {
	for _, store := range s {
		err = errors.Join(err, store.Close())
	}
	return err
}

func (s storeSet) sumCounters(keyCount int) (total int, err error) {
	for _, store := range s {
		subtotal, storeError := sumCounters(store.GetAddress(), keyCount)
		total, err = total+subtotal, errors.Join(err, storeError)
	}
	return total, err
}

func sumCounters(address string, keyCount int) (int, error) {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	go func() {
		// A write error also fails the read below.
		requests := bufio.NewWriter(connection)
		for key := range keyCount {
			fmt.Fprintf(requests, "INCRBY counter:%d 0\r\n", key)
		}
		_ = requests.Flush()
	}()
	replies := bufio.NewReader(connection)
	total := 0
	for range keyCount {
		reply, err := replies.ReadString('\n')
		if err != nil {
			return 0, err
		}
		counter, err := strconv.Atoi(strings.Trim(reply, ":\r\n"))
		if err != nil {
			return 0, err
		}
		total += counter
	}
	return total, nil
}
