// The driver: passes the simulated user's edits and reads, and the device's events, to the client library.
import com.google.gson.JsonElement
import com.google.gson.JsonObject
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.launch
import syncsim.AcknowledgementLevel
import syncsim.AppState
import syncsim.Driver
import syncsim.Edit
import syncsim.Reporter
import syncsim.serve

class AppDriver(private val store: Store, private val syncClient: SyncClient, private val reporter: Reporter) : Driver {
    override suspend fun applyEdit(edit: Edit) {
        val body = JsonObject().apply { add(edit.kind, edit.arguments) }
        store.addLocalChange(Change(edit.id, edit.notebook, body.toString()))
        reporter.acknowledgeEdit(edit.id, AcknowledgementLevel.LOCAL)
        syncClient.requestPush()
    }

    override suspend fun readNotebook(notebook: Long) = store.readRows(notebook).map { (id, columns) -> id to encodeRow(columns) }

    override suspend fun listItems(notebook: Long) = store.listRowIds(notebook)

    override suspend fun readItem(notebook: Long, item: Long) = store.readRows(notebook, item..item)[item]?.let(::encodeRow)

    override suspend fun onConnectivityChanged(isOnline: Boolean) {
        syncClient.isOnline.value = isOnline
    }

    override suspend fun onAppStateChanged(state: AppState) {
        if (state is AppState.Background) println("the app is in the background for up to ${state.remainingTime}")
        syncClient.isInForeground.value = state == AppState.Foreground
    }

    private fun encodeRow(columns: JsonObject): JsonElement = JsonObject().apply { add("columns", columns) }
}

fun main(arguments: Array<String>) = serve { start, reporter ->
    val store = Store("/data/client.db", System.getenv("SQLITE_SYNCHRONOUS") ?: "full")
    val syncClient = SyncClient(arguments[0], store, start.notebooks, start.isOnline) { id ->
        reporter.acknowledgeEdit(id, AcknowledgementLevel.BACKEND)
    }
    CoroutineScope(Dispatchers.IO).launch { syncClient.syncForever() }
    AppDriver(store, syncClient, reporter)
}
