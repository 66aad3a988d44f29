// Pushes the client's changes and pulls everyone's, each in a task that retries.
import Foundation

#if canImport(FoundationNetworking)
    import FoundationNetworking
#endif

private let requestTimeoutSeconds: TimeInterval = 30
/// How long the server holds a pull for which it has no change.
private let pollSeconds: TimeInterval = 240
private let minRetryDelay = Duration.seconds(1)
private let maxRetryDelay = Duration.seconds(60)

actor SyncClient {
    private struct Pull: Encodable {
        let notebooks: [Int]
        let cursor: Int
    }

    private let url: URL
    private let store: Store
    private let notebooks: [Int]
    private let onPushed: @Sendable (_ changeID: Int) -> Void
    private let onError: @Sendable (any Error) -> Void
    private var isOnline = false
    private var isInForeground = true
    private var listedPosition = 0
    /// They stay here until their push succeeds, even if a pull confirms them first, so that each is reported.
    private var unpushedChanges: [Change] = []
    /// Whether the store may have changes that `pushChanges` has not listed.
    private var hasNewChanges = false
    private var pushTask: Task<Void, Never>?
    private var pullTask: Task<Void, Never>?

    init(
        url: URL, store: Store, notebooks: [Int], onPushed: @escaping @Sendable (Int) -> Void,
        onError: @escaping @Sendable (any Error) -> Void
    ) {
        (self.url, self.store, self.notebooks, self.onPushed, self.onError) = (url, store, notebooks, onPushed, onError)
    }

    /// Call it also after an edit. In the background, the app uses its remaining time to push, and does not pull.
    func updateState(isOnline: Bool? = nil, isInForeground: Bool? = nil) {
        self.isOnline = isOnline ?? self.isOnline
        self.isInForeground = isInForeground ?? self.isInForeground
        hasNewChanges = true
        if pushTask == nil && shouldPush {
            pushTask = startTask { try await self.pushChanges() }
        }
        if pullTask == nil && shouldPull {
            pullTask = startTask { try await self.pullChanges() }
        }
    }

    private var shouldPush: Bool { isOnline && (hasNewChanges || !unpushedChanges.isEmpty) }

    private var shouldPull: Bool { isOnline && isInForeground }

    private func startTask(_ body: @escaping @Sendable () async throws -> Void) -> Task<Void, Never> {
        Task {
            do { try await body() } catch { onError(error) }
        }
    }

    private func pushChanges() async throws {
        defer { pushTask = nil }
        var retryDelay = minRetryDelay
        while shouldPush {
            hasNewChanges = false
            for (position, change) in try await store.listUnconfirmedChanges(after: listedPosition) {
                listedPosition = position
                unpushedChanges.append(change)
            }
            if !unpushedChanges.isEmpty,
                try await postOrWait(unpushedChanges, to: "push", timeout: requestTimeoutSeconds, retryDelay: &retryDelay) != nil
            {
                unpushedChanges.forEach { onPushed($0.id) }
                unpushedChanges = []
            }
        }
    }

    private func pullChanges() async throws {
        defer { pullTask = nil }
        var retryDelay = minRetryDelay
        while shouldPull {
            let pull = Pull(notebooks: notebooks, cursor: try await store.getCursor())
            if let changes = try await postOrWait(pull, to: "pull", timeout: pollSeconds + requestTimeoutSeconds, retryDelay: &retryDelay) {
                try await store.addChanges(changes)
            }
        }
    }

    /// Returns the changes of a successful response. Otherwise it waits for `retryDelay`, and doubles that.
    private func postOrWait(_ value: some Encodable, to path: String, timeout: TimeInterval, retryDelay: inout Duration) async throws -> [Change]? {
        var request = URLRequest(url: url.appendingPathComponent(path))
        request.timeoutInterval = timeout
        request.httpMethod = "POST"
        request.setValue("application/json", forHTTPHeaderField: "Content-Type")
        request.httpBody = try JSONEncoder().encode(value)
        do {
            let (body, response) = try await URLSession.shared.data(for: request)
            guard (response as? HTTPURLResponse)?.statusCode == 200 else { throw URLError(.badServerResponse) }
            let changes = try JSONDecoder().decode([Change].self, from: body)
            retryDelay = minRetryDelay
            return changes
        } catch {
            FileHandle.standardError.write(Data("\(path) failed, and is retried in \(retryDelay): \(error)\n".utf8))
        }
        try await Task.sleep(for: retryDelay)
        retryDelay = min(retryDelay * 2, maxRetryDelay)
        return nil
    }
}
