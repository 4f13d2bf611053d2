// The clients of tls_storm.py. Python's would need 2 ms of CPU time for each handshake.
//
// Prints the seconds after -start-at at which each client had its first reply.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"net"
	"os"
	"time"
)

const connectTimeout = 2 * time.Second

func tryConnect(address string, config *tls.Config) net.Conn {
	deadline := time.Now().Add(connectTimeout)
	connection, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", address, config)
	if err != nil {
		return nil
	}
	connection.SetDeadline(deadline)
	connection.Write([]byte("PING\r\n"))
	if reply, _ := bufio.NewReader(connection).ReadString('\n'); reply != "+PONG\r\n" {
		connection.Close()
		return nil
	}
	return connection
}

func main() {
	address := flag.String("address", "", "HOST:PORT of the node")
	certificatePath := flag.String("certificate", "", "PEM file that verifies the node")
	clientCount := flag.Int("clients", 0, "number of clients")
	startSeconds := flag.Float64("start-at", 0, "Unix time of the first connection attempts")
	duration := flag.Duration("duration", 0, "how long the clients try and stay connected")
	flag.Parse()
	certificate, err := os.ReadFile(*certificatePath)
	if err != nil {
		log.Fatal(err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(certificate)
	startTime := time.UnixMilli(int64(*startSeconds * 1000))
	time.Sleep(time.Until(startTime))
	// The channel keeps the garbage collector from closing the connections.
	connections := make(chan net.Conn, *clientCount)
	for index := 0; index < *clientCount; index++ {
		go func() {
			for {
				if connection := tryConnect(*address, config); connection != nil {
					fmt.Println(time.Since(startTime).Seconds())
					connections <- connection
					return
				}
				time.Sleep(time.Duration(50+rand.Intn(200)) * time.Millisecond)
			}
		}()
	}
	time.Sleep(time.Until(startTime.Add(*duration)))
	for len(connections) > 0 {
		(<-connections).Close()
	}
}
