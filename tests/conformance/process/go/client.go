package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"time"
)

const retryDelay = 30 * time.Second

// Row is an item of the model `rows`.
type Row struct {
	Columns map[string]string `json:"columns"`
}

var driver = os.NewFile(3, "driver")

func report(key string, value any) {
	check(json.NewEncoder(driver).Encode(map[string]any{key: value}))
}

func acknowledgeEdit(edit int, level string) {
	report("acknowledge_edit", map[string]any{"edit": edit, "level": level})
}

// splitChanges returns the server's log, and the client's own changes that are not in it.
func splitChanges(changes []Change) (confirmed, unconfirmed []Change) {
	isConfirmed := map[int]bool{}
	for _, change := range changes {
		if change.IsConfirmed {
			confirmed = append(confirmed, change)
			isConfirmed[change.Edit] = true
		}
	}
	for _, change := range changes {
		if !isConfirmed[change.Edit] {
			unconfirmed = append(unconfirmed, change)
		}
	}
	return confirmed, unconfirmed
}

func readRows(journal *Journal, notebook int) map[int]*Row {
	changes, _ := journal.readChanges()
	confirmed, unconfirmed := splitChanges(changes)
	rows := map[int]*Row{}
	for _, change := range append(confirmed, unconfirmed...) {
		arguments := change.Arguments
		switch {
		case change.Notebook != notebook:
		case change.Kind == "insert_row":
			rows[arguments.Row] = &Row{map[string]string{}}
			for column, value := range arguments.Columns {
				rows[arguments.Row].Columns[column] = value
			}
		case change.Kind == "delete_row":
			delete(rows, arguments.Row)
		case rows[arguments.Row] != nil:
			rows[arguments.Row].Columns[arguments.Column] = arguments.Value
		}
	}
	return rows
}

func postUntilAnswered(path string, body any, timeout time.Duration) (changes []Change) {
	content, err := json.Marshal(body)
	check(err)
	client := http.Client{Timeout: timeout}
	for ; ; time.Sleep(retryDelay) {
		response, err := client.Post("http://backend:8080"+path, "", bytes.NewReader(content))
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&changes)
			response.Body.Close()
		}
		if err == nil {
			return changes
		}
	}
}

func pushForever(journal *Journal) {
	for {
		changes, committed := journal.readChanges()
		if _, unconfirmed := splitChanges(changes); len(unconfirmed) > 0 {
			postUntilAnswered("/push", unconfirmed, retryDelay)
			for _, change := range unconfirmed {
				acknowledgeEdit(change.Edit, "backend")
			}
		}
		<-committed
	}
}

func pullForever(journal *Journal) {
	for {
		changes, _ := journal.readChanges()
		confirmed, _ := splitChanges(changes)
		added := postUntilAnswered("/pull", len(confirmed), pollDuration+retryDelay)
		journal.Lock()
		journal.commit(added...)
		journal.Unlock()
	}
}

func runClient(journal *Journal) {
	go pushForever(journal)
	go pullForever(journal)
	for requests := json.NewDecoder(driver); ; {
		var request struct {
			Change
			Type string
			Item int
		}
		check(requests.Decode(&request))
		switch request.Type {
		case "apply_edit":
			journal.Lock()
			journal.commit(request.Change)
			journal.Unlock()
			acknowledgeEdit(request.Edit, "local")
			report("result", nil)
		case "list_items":
			items := []int{}
			for item := range readRows(journal, request.Notebook) {
				items = append(items, item)
			}
			report("result", items)
		case "read_item":
			report("result", readRows(journal, request.Notebook)[request.Item])
		case "read_notebook":
			report("result", readRows(journal, request.Notebook))
		}
	}
}
