// Command goworkers exercises the Go runtime for the corpus: goroutines that allocate and
// compute, the garbage collector, timers, map order, a child process, a fault and HTTPS.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync"
	"time"
)

func encodeInventory(deviceCount int) int {
	inventory := map[string][]int{}
	for index := range deviceCount {
		inventory[fmt.Sprint("device", index)] = rand.Perm(20)
	}
	encoded, _ := json.Marshal(inventory) // the type is valid
	return len(encoded) + int(encoded[len(encoded)-3])
}

func dereference(pointer *int) (result string) {
	defer func() { result += fmt.Sprint(recover()) }()
	return fmt.Sprint(*pointer)
}

func fetch(server *httptest.Server) string {
	response, err := server.Client().Get(server.URL)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // a short body shows in the output
	return string(body)
}

func main() {
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, encodeInventory(10000), time.Now().UnixNano())
	}))
	defer server.Close()
	var workers sync.WaitGroup
	for name := range map[string]bool{"a": true, "b": true, "c": true, "d": true} {
		workers.Go(func() {
			time.Sleep(rand.N(time.Millisecond))
			fmt.Println(name, fetch(server), encodeInventory(5000))
		})
	}
	output, err := exec.Command("date", "+%N").Output()
	workers.Wait()
	fmt.Println(string(output), err, dereference(nil))
}
