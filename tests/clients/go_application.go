// Usage: go_application CHECKOUT_SCRIPT_PATH PORT
// The application of test_applications.py for the plain client of go-redis.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"gopkg.in/redis.v5"
)

const (
	buyerCount   = 8
	eventCount   = 16
	cartsPerSeat = 3
)

func retryCall(call func() error) {
	for err := call(); err != nil && err != redis.Nil; err = call() {
		log.Print(err)
		time.Sleep(time.Millisecond)
	}
}

func buySeat(client *redis.Client, script string, cart int64) map[string]any {
	seat, startTime := cart/cartsPerSeat, time.Now()
	event := seat % eventCount
	hold := fmt.Sprintf("hold:{%d}:%d", event, seat)
	sold := fmt.Sprintf("sold:{%d}:%d", event, seat)
	cartKey := fmt.Sprintf("cart:{carts%d}:%d", event, cart)
	order := fmt.Sprintf("order:{carts%d}:%d", event, cart)
	keys := []string{order, cartKey, fmt.Sprintf("sold-count:{%d}", event), hold, sold}
	purchase := map[string]any{"cart": fmt.Sprint(cart), "key": sold, "owner": nil}

	retryCall(func() error { return client.SetNX(hold, cart, 10*time.Minute).Err() })
	retryCall(func() error {
		transaction := client.TxPipeline()
		transaction.HSet(cartKey, "seat", seat)
		isSold, randomKey := transaction.Eval(script, keys, cart), transaction.RandomKey()
		_, err := transaction.Exec()
		purchase["is_sold"], purchase["random_key"] = isSold.Val(), randomKey.Val()
		return err
	})
	retryCall(func() error {
		owner, err := client.Get(sold).Result()
		if err == nil {
			purchase["owner"] = owner
		}
		return err
	})
	purchase["duration_ms"] = 1000 * time.Since(startTime).Seconds()
	return purchase
}

func main() {
	script, err := os.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[2]})
	var cartCount atomic.Int64
	var hasInputEnded atomic.Bool
	var buyers sync.WaitGroup
	buyers.Add(buyerCount)
	for index := 0; index < buyerCount; index++ {
		go func() {
			defer buyers.Done()
			for !hasInputEnded.Load() {
				purchase := buySeat(client, string(script), cartCount.Add(1)-1)
				if err := json.NewEncoder(os.Stdout).Encode(purchase); err != nil {
					log.Fatal(err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}()
	}
	io.Copy(io.Discard, os.Stdin)
	hasInputEnded.Store(true)
	buyers.Wait()
}
