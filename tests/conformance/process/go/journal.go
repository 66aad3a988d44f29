package main

import (
	"encoding/json"
	"os"
	"sync"
)

const journalPath = "journal.json"

// Journal is a list of changes in a file that each commit replaces.
type Journal struct {
	sync.Mutex
	changes  []Change
	isSynced bool
	// The next commit closes it.
	committed chan struct{}
}

func openJournal(isSynced bool) *Journal {
	journal := &Journal{isSynced: isSynced, committed: make(chan struct{})}
	if content, err := os.ReadFile(journalPath); err == nil {
		// Without syncs, a power loss may leave any content.
		if err := json.Unmarshal(content, &journal.changes); isSynced {
			check(err)
		}
	}
	// A crash may have left the last rename unsynced.
	journal.syncPath(".")
	return journal
}

// commit returns once the added changes are durable. The caller holds the lock.
func (journal *Journal) commit(added ...Change) {
	if len(added) == 0 {
		return
	}
	journal.changes = append(journal.changes, added...)
	content, err := json.Marshal(journal.changes)
	check(err)
	check(os.WriteFile(journalPath+".new", content, 0o600))
	journal.syncPath(journalPath + ".new")
	check(os.Rename(journalPath+".new", journalPath))
	journal.syncPath(".")
	close(journal.committed)
	journal.committed = make(chan struct{})
}

func (journal *Journal) syncPath(path string) {
	if journal.isSynced {
		file, err := os.Open(path)
		check(err)
		check(file.Sync())
		check(file.Close())
	}
}

// readChanges returns the changes, and a channel that the next commit closes.
func (journal *Journal) readChanges() ([]Change, chan struct{}) {
	journal.Lock()
	defer journal.Unlock()
	return journal.changes, journal.committed
}
