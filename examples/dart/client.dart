// A sync client with its driver, on dart:io alone. docs/hosts/dart.md has the recipe.
import 'dart:async';
import 'dart:convert';
import 'dart:ffi';
import 'dart:io';

typedef Json = Map<String, dynamic>;

const channelPath = '/dev/fd/3';
const requestTimeout = Duration(seconds: 30);

/// How long the server holds a pull for which it has no change.
const pollDuration = Duration(seconds: 240);
const retryDelay = Duration(seconds: 5);

@Native<Int Function(Pointer<Uint8>, Int)>(isLeaf: true)
external int open(Pointer<Uint8> path, int flags);

@Native<Int Function(Int)>()
external int fsync(int descriptor);

/// A new file is durable only after a sync of its directory, for which dart:io has no method.
void syncDirectory(String path) {
  final bytes = utf8.encode('$path\x00');
  if (fsync(open(bytes.address, 0)) != 0) throw FileSystemException('cannot sync the directory', path);
}

/// A journal of the server's log and of the client's own changes. Only the former have a `sequence`.
class Store {
  final RandomAccessFile file;
  final bool isFlushed;
  final confirmedChanges = <Json>[];
  final localChanges = <int, Json>{};

  Store(String path, this.isFlushed) : file = File(path).openSync(mode: FileMode.append) {
    // A power loss may have torn the last write, which was not acknowledged.
    final bytes = File(path).readAsBytesSync();
    var length = 0;
    for (var end = bytes.indexOf(10); end >= 0; end = bytes.indexOf(10, length)) {
      try {
        (jsonDecode(utf8.decode(bytes.sublist(length, end))) as List).cast<Json>().forEach(applyChange);
      } on FormatException {
        break;
      }
      length = end + 1;
    }
    file
      ..truncateSync(length)
      ..setPositionSync(length)
      ..flushSync();
    syncDirectory(File(path).parent.path);
  }

  int get cursor => confirmedChanges.lastOrNull?['sequence'] ?? 0;

  void addChanges(List<Json> changes) {
    if (changes.isEmpty) return;
    file.writeStringSync('${jsonEncode(changes)}\n');
    if (isFlushed) file.flushSync();
    changes.forEach(applyChange);
  }

  void applyChange(Json change) {
    if (change.containsKey('sequence')) {
      localChanges.remove(change['id']);
      confirmedChanges.add(change);
    } else {
      localChanges[change['id']] = change;
    }
  }

  /// Returns the items by their IDs, which JSON needs as strings.
  Json readRows(int notebook) {
    final rows = <String, dynamic>{};
    for (final change in [...confirmedChanges, ...localChanges.values].where((it) => it['notebook'] == notebook)) {
      final MapEntry(key: kind, value: arguments) = (jsonDecode(change['body']) as Json).entries.single;
      final id = '${arguments['row']}';
      switch (kind) {
        case 'insert_row':
          rows[id] = {'columns': arguments['columns']};
        case 'update_row':
          rows[id]?['columns'][arguments['column']] = arguments['value'];
        case 'delete_row':
          rows.remove(id);
      }
    }
    return rows;
  }
}

class SyncClient {
  final String url;
  final Store store;
  final void Function(int changeId) onPushed;
  final List<Json> unpushedChanges;
  var isPushing = false;

  SyncClient(this.url, this.store, this.onPushed) : unpushedChanges = store.localChanges.values.toList();

  Future<void> pushChanges(List<Json> newChanges) async {
    unpushedChanges.addAll(newChanges);
    if (isPushing) return;
    isPushing = true;
    while (unpushedChanges.isNotEmpty) {
      final changes = unpushedChanges.toList();
      unpushedChanges.clear();
      await postUntilAnswered('push', changes, requestTimeout);
      for (final change in changes) {
        onPushed(change['id']);
      }
    }
    isPushing = false;
  }

  Future<void> pullForever(List<dynamic> notebooks) async {
    while (true) {
      final request = {'notebooks': notebooks, 'cursor': store.cursor};
      store.addChanges(await postUntilAnswered('pull', request, pollDuration + requestTimeout));
    }
  }

  Future<List<Json>> postUntilAnswered(String path, Object value, Duration timeout) async {
    while (true) {
      final http = HttpClient();
      try {
        return await postJson(http, path, value).timeout(timeout);
      } on Exception catch (error) {
        stderr.writeln('$path failed, and is retried: $error');
      } finally {
        http.close(force: true);
      }
      await Future<void>.delayed(retryDelay);
    }
  }

  Future<List<Json>> postJson(HttpClient http, String path, Object value) async {
    final body = utf8.encode(jsonEncode(value));
    final request = await http.postUrl(Uri.parse('$url/$path'));
    request
      ..contentLength = body.length
      ..add(body);
    final response = await request.close();
    if (response.statusCode != 200) throw HttpException('status ${response.statusCode}');
    return (jsonDecode(await utf8.decodeStream(response)) as List).cast<Json>();
  }
}

Future<void> main(List<String> arguments) async {
  // The modes that append would seek, which a socket cannot.
  final output = File(channelPath).openSync(mode: FileMode.writeOnly);
  void sendMessage(String key, Object? value) => output.writeStringSync('${jsonEncode({key: value})}\n');
  void acknowledgeEdit(int edit, String level) => sendMessage('acknowledge_edit', {'edit': edit, 'level': level});

  final store = Store('/data/journal', arguments[1] != 'no_flush');
  final syncClient = SyncClient(arguments[0], store, (id) => acknowledgeEdit(id, 'backend'));
  await for (final line in File(channelPath).openRead().transform(utf8.decoder).transform(const LineSplitter())) {
    final message = jsonDecode(line) as Json;
    switch (message['type']) {
      case 'start_client':
        unawaited(syncClient.pushChanges([]));
        unawaited(syncClient.pullForever(message['notebooks']));
      case 'apply_edit':
        final body = jsonEncode({message['kind']: message['arguments']});
        final change = {'id': message['edit'], 'notebook': message['notebook'], 'body': body};
        store.addChanges([change]);
        acknowledgeEdit(message['edit'], 'local');
        unawaited(syncClient.pushChanges([change]));
        sendMessage('result', null);
      case 'list_items':
        sendMessage('result', store.readRows(message['notebook']).keys.map(int.parse).toList());
      case 'read_item':
        sendMessage('result', store.readRows(message['notebook'])['${message['item']}']);
      case 'read_notebook':
        sendMessage('result', store.readRows(message['notebook']));
    }
  }
}
