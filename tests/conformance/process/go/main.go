// A server on net/http that puts all changes in one order, and its client with a driver.
package main

import "os"

// Change is an edit as the driver protocol describes it.
type Change struct {
	Notebook  int
	Edit      int
	Kind      string
	Arguments struct {
		Row           int
		Columns       map[string]string
		Column, Value string
	}
	IsConfirmed bool
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	if os.Args[1] == "server" {
		runServer(openJournal(os.Args[2] != "no_sync"))
	} else {
		runClient(openJournal(true))
	}
}
