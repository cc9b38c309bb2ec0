// Command staticprobe prints the counters of the device at the address in its
// argument. The corpus builds it statically.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
)

func main() {
	connection, err := net.Dial("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if _, err := fmt.Fprintln(connection, "counters"); err != nil {
		log.Fatal(err)
	}
	reply, err := bufio.NewReader(connection).ReadString('\n')
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(reply)
}
