// The driver: passes the simulated user's edits and reads, and the device's events, to the client library.
import Foundation

@main
struct App: Driver {
    struct Row: Encodable {
        let columns: [String: String]
    }

    let store: Store
    let syncClient: SyncClient

    static func main() async {
        await serve { start in
            let store = Store(try Database(path: "/data/client.db", synchronous: ProcessInfo.processInfo.environment["SQLITE_SYNCHRONOUS"] ?? "full"))
            let syncClient = SyncClient(
                url: URL(string: CommandLine.arguments[1])!, store: store, notebooks: start.notebooks,
                onPushed: { Reporter.acknowledgeEdit($0, level: .backend) }, onError: { Reporter.reportError($0) })
            await syncClient.updateState(isOnline: start.isOnline)
            return App(store: store, syncClient: syncClient)
        }
    }

    func applyEdit(_ edit: Edit<RowArguments>) async throws {
        let body = String(decoding: try JSONEncoder().encode([edit.kind: edit.arguments]), as: UTF8.self)
        try await store.addChanges([Change(id: edit.id, notebook: edit.notebook, body: body)])
        Reporter.acknowledgeEdit(edit.id, level: .local)
        await syncClient.updateState()
    }

    func readNotebook(_ notebook: Int) async throws -> [(id: Int, item: Row)] {
        try await store.readRows(in: notebook).map { ($0.key, Row(columns: $0.value)) }
    }

    func listItems(in notebook: Int) async throws -> [Int] {
        try await store.listRowIDs(in: notebook)
    }

    func readItem(_ id: Int, in notebook: Int) async throws -> Row? {
        try await store.readRows(in: notebook, ids: id...id)[id].map(Row.init)
    }

    func connectivityDidChange(isOnline: Bool) async {
        await syncClient.updateState(isOnline: isOnline)
    }

    func appStateDidChange(_ state: AppState) async {
        if case .background(let remainingTime) = state {
            // Unlike `print`, this has no buffer, so the line is in the trace at once.
            FileHandle.standardError.write(Data("the app is in the background for up to \(remainingTime)\n".utf8))
        }
        await syncClient.updateState(isInForeground: state == .foreground)
    }
}
