// Command gotls sends random text to itself over TLS, through a wrapped connection, and prints it.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
)

type wrapper struct{ net.Conn }

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	server := httptest.NewTLSServer(nil)
	plain, err := net.Dial("tcp", server.Listener.Addr().String())
	requireSuccess(err)
	connection, path := tls.Client(&wrapper{wrapper{plain}}, &tls.Config{InsecureSkipVerify: true}), rand.Text()
	_, err = fmt.Fprintf(connection, "GET /%s HTTP/1.0\r\n\r\n", path)
	requireSuccess(err)
	reply, err := io.ReadAll(connection)
	requireSuccess(err)
	fmt.Printf("GET /%s HTTP/1.0\r\n\r\n%s", path, reply)
}
