// The client's database: the server's log, and the client's own changes that are not in it yet.
import com.google.gson.JsonObject
import com.google.gson.JsonParser
import java.sql.DriverManager
import java.sql.ResultSet

/** One edit. [id] is unique among all clients. [sequence] is null until the change has come back from the server. */
class Change(val id: Long, val notebook: Long, val body: String, val sequence: Long? = null)

class Store(path: String, synchronous: String) {
    private val database = DriverManager.getConnection("jdbc:sqlite:$path")

    init {
        execute("PRAGMA synchronous = $synchronous")
        execute("PRAGMA journal_mode = wal")
        // After a crash between a commit's write and its sync, SQLite shows the commit although a power
        // loss can still undo it. A checkpoint makes it durable before anyone relies on it.
        execute("PRAGMA wal_checkpoint(full)")
        execute(
            """CREATE TABLE IF NOT EXISTS changes (position INTEGER PRIMARY KEY, id INTEGER UNIQUE, notebook INTEGER,
                item INTEGER, kind TEXT, body TEXT, sequence INTEGER)""",
        )
        execute("CREATE INDEX IF NOT EXISTS changes_by_item ON changes (notebook, item)")
        execute("CREATE INDEX IF NOT EXISTS changes_by_sequence ON changes (sequence)")
    }

    /** Returns once the change is durable. */
    @Synchronized
    fun addLocalChange(change: Change) = insertChange(change)

    /** Stores a part of the server's log, which also moves the cursor. */
    @Synchronized
    fun addConfirmedChanges(changes: List<Change>) {
        execute("BEGIN")
        changes.forEach(::insertChange)
        execute("COMMIT")
    }

    @Synchronized
    fun getCursor(): Long = query("SELECT coalesce(max(sequence), 0) FROM changes") { it.getLong(1) }.single()

    /** Returns the unconfirmed changes after [position], each with its own. */
    @Synchronized
    fun listUnconfirmedChanges(position: Long): List<Pair<Long, Change>> =
        query("SELECT position, id, notebook, body FROM changes WHERE position > ? AND sequence IS NULL ORDER BY position", position) {
            it.getLong(1) to Change(it.getLong(2), it.getLong(3), it.getString(4))
        }

    /** A row is inserted at most once, so it exists until its first deletion. */
    @Synchronized
    fun listRowIds(notebook: Long): List<Long> = query(
        "SELECT item FROM changes WHERE notebook = ? GROUP BY item HAVING max(kind = 'insert_row') AND NOT max(kind = 'delete_row')",
        notebook,
    ) { it.getLong(1) }

    /** Applies the server's log, and then the unconfirmed changes. Returns the columns of the rows with [ids]. */
    @Synchronized
    fun readRows(notebook: Long, ids: LongRange = 0..Long.MAX_VALUE): Map<Long, JsonObject> {
        val rows = HashMap<Long, JsonObject>()
        val sql = "SELECT body FROM changes WHERE notebook = ? AND item BETWEEN ? AND ? ORDER BY sequence NULLS LAST, position"
        for ((kind, arguments) in query(sql, notebook, ids.first, ids.last) { parseBody(it.getString(1)) }) {
            val id = arguments["row"].asLong
            when (kind) {
                "insert_row" -> rows[id] = arguments["columns"].asJsonObject
                "update_row" -> rows[id]?.add(arguments["column"].asString, arguments["value"])
                "delete_row" -> rows.remove(id)
            }
        }
        return rows
    }

    private fun insertChange(change: Change) {
        val (kind, arguments) = parseBody(change.body)
        execute(
            "INSERT INTO changes VALUES (NULL, ?, ?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence",
            change.id, change.notebook, arguments["row"].asLong, kind, change.body, change.sequence,
        )
    }

    /** Returns the kind of the edit and its arguments. */
    private fun parseBody(body: String): Pair<String, JsonObject> =
        JsonParser.parseString(body).asJsonObject.entrySet().single().let { it.key to it.value.asJsonObject }

    private fun prepareStatement(sql: String, values: Array<out Any?>) =
        database.prepareStatement(sql).apply { values.forEachIndexed { index, value -> setObject(index + 1, value) } }

    private fun execute(sql: String, vararg values: Any?) {
        prepareStatement(sql, values).use { it.execute() }
    }

    private fun <T> query(sql: String, vararg values: Any?, readRow: (ResultSet) -> T): List<T> =
        prepareStatement(sql, values).use { statement ->
            val result = statement.executeQuery()
            buildList { while (result.next()) add(readRow(result)) }
        }
}
