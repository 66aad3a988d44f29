// Pushes the client's changes and pulls everyone's, each in a loop that retries.
import com.google.gson.Gson
import java.io.IOException
import java.util.concurrent.TimeUnit
import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.collectLatest
import kotlinx.coroutines.flow.combine
import kotlinx.coroutines.launch
import kotlinx.coroutines.suspendCancellableCoroutine
import okhttp3.Call
import okhttp3.Callback
import okhttp3.MediaType
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.Response

private val REQUEST_TIMEOUT = 30.seconds

/** How long the server holds a pull for which it has no change. */
private val POLL_DURATION = 240.seconds
private val MIN_RETRY_DELAY = 1.seconds
private val MAX_RETRY_DELAY = 60.seconds

class SyncClient(
    private val url: String,
    private val store: Store,
    private val notebooks: List<Long>,
    isOnline: Boolean,
    private val onPushed: (changeId: Long) -> Unit,
) {
    val isOnline = MutableStateFlow(isOnline)
    val isInForeground = MutableStateFlow(true)
    private val pushRequests = Channel<Unit>(Channel.CONFLATED)
    private var listedPosition = 0L

    /** They stay here until their push succeeds, even if a pull confirms them first, so that each is reported. */
    private val unpushedChanges = mutableListOf<Change>()
    private val gson = Gson()

    // Each call has a timeout of its own.
    private val http = OkHttpClient.Builder().readTimeout(0, TimeUnit.SECONDS).build()

    fun requestPush() {
        pushRequests.trySend(Unit)
    }

    /** In the background, the app uses its remaining time to push, and does not pull. */
    suspend fun syncForever() = coroutineScope {
        launch { isOnline.collectLatest { if (it) pushForever() } }
        isOnline.combine(isInForeground, Boolean::and).collectLatest { if (it) pullForever() }
    }

    private suspend fun pushForever() {
        while (true) {
            for ((position, change) in store.listUnconfirmedChanges(listedPosition)) {
                listedPosition = position
                unpushedChanges += change
            }
            if (unpushedChanges.isEmpty()) {
                pushRequests.receive()
                continue
            }
            postUntilAnswered("push", unpushedChanges, REQUEST_TIMEOUT)
            unpushedChanges.forEach { onPushed(it.id) }
            unpushedChanges.clear()
        }
    }

    private suspend fun pullForever() {
        while (true) {
            val request = mapOf("notebooks" to notebooks, "cursor" to store.getCursor())
            val response = postUntilAnswered("pull", request, POLL_DURATION + REQUEST_TIMEOUT)
            store.addConfirmedChanges(gson.fromJson(response, Array<Change>::class.java).asList())
        }
    }

    /** Returns the body of the first successful response. */
    private suspend fun postUntilAnswered(path: String, value: Any, timeout: Duration): String {
        val body = RequestBody.create(MediaType.get("application/json"), gson.toJson(value))
        var retryDelay = MIN_RETRY_DELAY
        while (true) {
            val call = http.newCall(Request.Builder().url("$url/$path").post(body).build())
            call.timeout().timeout(timeout.inWholeSeconds, TimeUnit.SECONDS)
            try {
                return call.awaitBody()
            } catch (error: IOException) {
                System.err.println("$path failed, and is retried in $retryDelay: $error")
            }
            delay(retryDelay)
            retryDelay = minOf(retryDelay * 2, MAX_RETRY_DELAY)
        }
    }
}

private suspend fun Call.awaitBody(): String = suspendCancellableCoroutine { continuation ->
    continuation.invokeOnCancellation { cancel() }
    enqueue(object : Callback {
        override fun onFailure(call: Call, error: IOException) = continuation.resumeWith(Result.failure(error))

        override fun onResponse(call: Call, response: Response) = continuation.resumeWith(
            runCatching { response.use { if (it.isSuccessful) it.body()!!.string() else throw IOException("status ${it.code()}") } },
        )
    })
}
