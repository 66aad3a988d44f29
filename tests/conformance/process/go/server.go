package main

import (
	"encoding/json"
	"net/http"
	"time"
)

const pollDuration = 4 * time.Minute

func runServer(journal *Journal) {
	http.HandleFunc("/push", func(response http.ResponseWriter, request *http.Request) {
		var changes, added []Change
		if json.NewDecoder(request.Body).Decode(&changes) != nil {
			response.WriteHeader(http.StatusBadRequest)
			return
		}
		journal.Lock()
		defer journal.Unlock()
		isKnown := map[int]bool{}
		for _, change := range journal.changes {
			isKnown[change.Edit] = true
		}
		for _, change := range changes {
			if change.IsConfirmed = true; !isKnown[change.Edit] {
				added = append(added, change)
			}
		}
		journal.commit(added...)
		json.NewEncoder(response).Encode(nil)
	})
	http.HandleFunc("/pull", func(response http.ResponseWriter, request *http.Request) {
		var cursor int
		if json.NewDecoder(request.Body).Decode(&cursor) != nil {
			response.WriteHeader(http.StatusBadRequest)
			return
		}
		changes, committed := journal.readChanges()
		if cursor >= len(changes) {
			select {
			case <-committed:
			case <-time.After(pollDuration):
			}
			changes, _ = journal.readChanges()
		}
		if cursor > len(changes) {
			cursor = len(changes)
		}
		json.NewEncoder(response).Encode(changes[cursor:])
	})
	check(http.ListenAndServe(":8080", nil))
}
