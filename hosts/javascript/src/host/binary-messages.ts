/**
 * Generated from the Rust declarations. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */

import type { MessageReader, MessageWriter } from "./message-buffers.js";
import type { Call, Effect, NodeName, Request } from "./messages.js";

function readNode(reader: MessageReader): NodeName {
  const id = reader.readId();
  return id < 0 ? "backend" : id;
}

/** Returns the fields that every request has. The caller adds the others, which is cheaper than a copy. */
function readRequest(reader: MessageReader, type: Request["type"]): Record<string, unknown> {
  return { type, id: reader.readId(), node: readNode(reader), process: reader.readText(), monotonic_micros: reader.readNumber(), wall_clock_micros: reader.readNumber(), is_online: reader.readByte() !== 0, random: reader.readNumber() };
}

/** Returns a request or the answer to a call. */
export function decodeMessage(reader: MessageReader): unknown {
  const tag = reader.readByte();
  switch (tag) {
    case 0:
      return JSON.parse(reader.readText());
    case 1:
      return { result: null };
    case 4: {
      const request = readRequest(reader, "timer");
      request.timer = reader.readId();
      return request;
    }
    case 5: {
      const request = readRequest(reader, "sync_completed");
      request.sync = reader.readId();
      return request;
    }
    case 6: {
      const request = readRequest(reader, "message");
      request.connection = reader.readId();
      request.peer = readNode(reader);
      request.payload = reader.readBytes();
      return request;
    }
    case 7: {
      const request = readRequest(reader, "stream_data");
      request.stream = reader.readId();
      request.is_ended = reader.readByte() !== 0;
      request.data = reader.readBytes();
      return request;
    }
    case 8: {
      const request = readRequest(reader, "stream_failed");
      request.stream = reader.readId();
      request.is_ended = reader.readByte() !== 0;
      request.data = reader.readBytes();
      request.errno = reader.readId();
      return request;
    }
    case 9: {
      const request = readRequest(reader, "notification");
      request.payload = reader.readBytes();
      return request;
    }
    case 23: {
      const request = readRequest(reader, "connection_opened");
      request.connection = reader.readId();
      request.peer = readNode(reader);
      return request;
    }
    case 24: {
      const request = readRequest(reader, "stream_accepted");
      request.stream = reader.readId();
      request.peer = readNode(reader);
      request.port = reader.readId();
      return request;
    }
    case 25: {
      const request = readRequest(reader, "stream_connected");
      request.stream = reader.readId();
      return request;
    }
    case 10: {
      const request = readRequest(reader, "read_item");
      request.item = reader.readId();
      request.notebook = reader.readId();
      return request;
    }
    case 26: {
      const request = readRequest(reader, "list_items");
      request.notebook = reader.readId();
      return request;
    }
    case 27: {
      const request = readRequest(reader, "read_notebook");
      request.notebook = reader.readId();
      return request;
    }
    case 11:
      return { result: reader.readBytes() };
    case 12:
      return { result: reader.readEntries() };
    case 13:
      return { result: { is_ended: reader.readByte() !== 0, data: reader.readBytes() } };
    default:
      throw new Error(`the runner sent the unknown tag ${tag}`);
  }
}

export function encodeEffect(writer: MessageWriter, effect: Effect): MessageWriter {
  switch (effect.type) {
    case "set_timer":
      writer.writeByte(14);
      writer.writeNumber(effect.timer);
      writer.writePayload(effect.name);
      writer.writeNumber(effect.delay_micros);
      break;
    case "cancel_timer":
      writer.writeByte(15);
      writer.writeNumber(effect.timer);
      break;
    case "write_stream":
      writer.writeByte(16);
      writer.writeNumber(effect.stream);
      writer.writePayload(effect.data);
      break;
    case "send":
      writer.writeByte(17);
      writer.writeNumber(effect.connection);
      writer.writePayload(effect.payload);
      break;
    case "write_batch":
      writer.writeByte(18);
      writer.writeNumber(effect.entries.length); for (const { 0: key, 1: value } of effect.entries) { writer.writePayload(key); if (value === null || value === undefined) writer.writeByte(0); else { writer.writeByte(1); writer.writePayload(value); } }
      break;
    case "write_file":
      writer.writeByte(19);
      writer.writePayload(effect.name);
      if (effect.offset === null || effect.offset === undefined) writer.writeByte(0); else { writer.writeByte(1); writer.writeNumber(effect.offset); }
      writer.writePayload(effect.data);
      break;
    case "notify_processes":
      writer.writeByte(20);
      writer.writePayload(effect.payload);
      break;
    case "start_sync":
      writer.writeByte(28);
      writer.writeNumber(effect.sync);
      writer.writeJson(effect.scope);
      break;
    case "acknowledge_edit":
      writer.writeByte(29);
      writer.writeJson(effect.edit);
      writer.writeJson(effect.level);
      break;
    case "report_lock_use":
      writer.writeByte(30);
      writer.writeJson(effect.is_using_lock);
      break;
    case "close_stream":
      writer.writeByte(31);
      writer.writeNumber(effect.stream);
      break;
    default:
      writer.writeByte(2).writePayload(JSON.stringify(effect));
  }
  return writer;
}

/** Writes the record that ends a response to the request `id` with `call`. */
export function encodeCall(writer: MessageWriter, id: number, call: Call): MessageWriter {
  switch (call.type) {
    case "write_batch":
      writer.writeByte(21);
      writer.writeNumber(call.entries.length); for (const { 0: key, 1: value } of call.entries) { writer.writePayload(key); if (value === null || value === undefined) writer.writeByte(0); else { writer.writeByte(1); writer.writePayload(value); } }
      break;
    case "write_handle":
      writer.writeByte(22);
      writer.writeNumber(call.handle);
      if (call.offset === null || call.offset === undefined) writer.writeByte(0); else { writer.writeByte(1); writer.writeNumber(call.offset); }
      writer.writePayload(call.data);
      break;
    case "write_file":
      writer.writeByte(32);
      writer.writePayload(call.name);
      if (call.offset === null || call.offset === undefined) writer.writeByte(0); else { writer.writeByte(1); writer.writeNumber(call.offset); }
      writer.writePayload(call.data);
      break;
    default:
      return writer.writeByte(0).writePayload(JSON.stringify({ id, call }));
  }
  return writer.writeNumber(id);
}
