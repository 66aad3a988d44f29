// A thin wrapper of SQLite, whose parameters and columns are all text.
import SQLite3

struct DatabaseError: Error {
    let message: String
}

final class Database {
    private var handle: OpaquePointer?

    init(path: String, synchronous: String) throws {
        try checkStatus(sqlite3_open(path, &handle))
        try execute("PRAGMA synchronous = \(synchronous)")
        try execute("PRAGMA journal_mode = wal")
        // After a crash between a commit's write and its sync, SQLite shows the commit although a power
        // loss can still undo it. A checkpoint makes it durable before anyone relies on it.
        try execute("PRAGMA wal_checkpoint(full)")
        for statement in Store.schema {
            try execute(statement)
        }
    }

    deinit {
        sqlite3_close(handle)
    }

    /// Returns the rows of the result. A column's type converts a parameter that is compared with it.
    @discardableResult
    func execute(_ sql: String, _ values: (any LosslessStringConvertible)?...) throws -> [[String]] {
        var statement: OpaquePointer?
        try checkStatus(sqlite3_prepare_v2(handle, sql, -1, &statement, nil))
        defer { sqlite3_finalize(statement) }
        let transient = unsafeBitCast(-1, to: sqlite3_destructor_type.self)
        for (index, value) in values.enumerated() {
            try checkStatus(sqlite3_bind_text(statement, Int32(index + 1), value?.description, -1, transient))
        }
        var rows: [[String]] = []
        while try checkStatus(sqlite3_step(statement)) == SQLITE_ROW {
            rows.append((0..<sqlite3_column_count(statement)).map { String(cString: sqlite3_column_text(statement, $0)) })
        }
        return rows
    }

    @discardableResult
    private func checkStatus(_ status: Int32) throws -> Int32 {
        guard [SQLITE_OK, SQLITE_ROW, SQLITE_DONE].contains(status) else {
            throw DatabaseError(message: String(cString: sqlite3_errmsg(handle)))
        }
        return status
    }
}
