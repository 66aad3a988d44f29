// The client's database: the server's log, and the client's own changes that are not in it yet.
import Foundation

/// One edit. `id` is unique among all clients. `sequence` is nil until the change has come back from the server.
struct Change: Codable {
    let id: Int
    let notebook: Int
    let body: String
    var sequence: Int?
}

/// The arguments of all kinds of edit of the model `rows`.
struct RowArguments: Codable {
    let row: Int
    let columns: [String: String]?
    let column: String?
    let value: String?
}

actor Store {
    static let schema = [
        """
        CREATE TABLE IF NOT EXISTS changes (position INTEGER PRIMARY KEY, id INTEGER UNIQUE, notebook INTEGER,
            item INTEGER, kind TEXT, body TEXT, sequence INTEGER)
        """,
        "CREATE INDEX IF NOT EXISTS changes_by_item ON changes (notebook, item)",
        "CREATE INDEX IF NOT EXISTS changes_by_sequence ON changes (sequence)",
    ]

    private let database: Database

    init(_ database: sending Database) {
        self.database = database
    }

    /// Stores local changes, or a part of the server's log, which also moves the cursor. Returns once they are durable.
    func addChanges(_ changes: [Change]) throws {
        try database.execute("BEGIN")
        for change in changes {
            let (kind, arguments) = try parseBody(change.body)
            try database.execute(
                "INSERT INTO changes VALUES (NULL, ?, ?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence",
                change.id, change.notebook, arguments.row, kind, change.body, change.sequence)
        }
        try database.execute("COMMIT")
    }

    func getCursor() throws -> Int {
        Int(try database.execute("SELECT coalesce(max(sequence), 0) FROM changes")[0][0])!
    }

    /// Returns the unconfirmed changes after `position`, each with its own.
    func listUnconfirmedChanges(after position: Int) throws -> [(position: Int, change: Change)] {
        let sql = "SELECT position, id, notebook, body FROM changes WHERE position > ? AND sequence IS NULL ORDER BY position"
        return try database.execute(sql, position).map { (Int($0[0])!, Change(id: Int($0[1])!, notebook: Int($0[2])!, body: $0[3])) }
    }

    /// A row is inserted at most once, so it exists until its first deletion.
    func listRowIDs(in notebook: Int) throws -> [Int] {
        let sql = "SELECT item FROM changes WHERE notebook = ? GROUP BY item HAVING max(kind = 'insert_row') AND NOT max(kind = 'delete_row')"
        return try database.execute(sql, notebook).map { Int($0[0])! }
    }

    /// Applies the server's log, and then the unconfirmed changes. Returns the columns of the rows with `ids`.
    func readRows(in notebook: Int, ids: ClosedRange<Int> = 0...Int.max) throws -> [Int: [String: String]] {
        var rows: [Int: [String: String]] = [:]
        let sql = "SELECT body FROM changes WHERE notebook = ? AND item BETWEEN ? AND ? ORDER BY sequence NULLS LAST, position"
        for result in try database.execute(sql, notebook, ids.lowerBound, ids.upperBound) {
            let (kind, arguments) = try parseBody(result[0])
            switch kind {
            case "insert_row": rows[arguments.row] = arguments.columns
            case "update_row": rows[arguments.row]?[arguments.column!] = arguments.value
            default: rows[arguments.row] = nil
            }
        }
        return rows
    }

    /// Returns the kind of the edit and its arguments.
    private func parseBody(_ body: String) throws -> (String, RowArguments) {
        try JSONDecoder().decode([String: RowArguments].self, from: Data(body.utf8)).first!
    }
}
