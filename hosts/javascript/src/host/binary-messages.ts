/** The records of the binary messages, whose other end is `protocol/binary.rs` of the runner. */

import type { MessageReader, MessageWriter } from "./message-buffers.js";
import * as Protocol from "./messages.js";
import type { Call, CallAnswer, Effect, NodeName, Payload } from "./protocol.js";

function readNode(reader: MessageReader): NodeName {
  const id = reader.readId();
  return id < 0 ? "backend" : id;
}

/** Returns the fields that every request has. The caller adds the others, which is cheaper than a copy. */
function readRequest(reader: MessageReader, type: Protocol.Request["type"]) {
  const request = {
    type,
    id: reader.readId(),
    node: readNode(reader),
    process: reader.readText(),
    monotonic_micros: reader.readNumber(),
    wall_clock_micros: reader.readNumber(),
    is_online: reader.readByte() !== 0,
    random: reader.readNumber(),
  };
  return request as typeof request & Record<string, unknown>;
}

/** Returns a request or the answer to a call. */
export function decodeMessage(reader: MessageReader): unknown {
  const tag = reader.readByte();
  switch (tag) {
    case Protocol.JSON_TAG:
      return JSON.parse(reader.readText());
    case Protocol.TIMER_TAG: {
      const request = readRequest(reader, "timer");
      request.timer = reader.readId();
      return request;
    }
    case Protocol.SYNC_COMPLETED_TAG: {
      const request = readRequest(reader, "sync_completed");
      request.sync = reader.readId();
      return request;
    }
    case Protocol.MESSAGE_TAG: {
      const request = readRequest(reader, "message");
      request.connection = reader.readId();
      request.peer = readNode(reader);
      request.payload = reader.readBytes();
      return request;
    }
    case Protocol.STREAM_DATA_TAG:
    case Protocol.STREAM_FAILED_TAG: {
      const hasFailed = tag === Protocol.STREAM_FAILED_TAG;
      const request = readRequest(reader, hasFailed ? "stream_failed" : "stream_data");
      request.stream = reader.readId();
      request.is_ended = reader.readByte() !== 0;
      request.data = reader.readBytes();
      if (hasFailed) request.errno = reader.readId();
      return request;
    }
    case Protocol.NOTIFICATION_TAG: {
      const request = readRequest(reader, "notification");
      request.payload = reader.readBytes();
      return request;
    }
    case Protocol.READ_ITEM_TAG: {
      const request = readRequest(reader, "read_item");
      request.item = reader.readId();
      request.notebook = reader.readId();
      return request;
    }
    default:
      return { result: readResult(reader, tag) } satisfies CallAnswer;
  }
}

function readResult(reader: MessageReader, tag: number): unknown {
  switch (tag) {
    case Protocol.NULL_TAG:
      return null;
    case Protocol.BYTES_TAG:
      return reader.readBytes();
    case Protocol.ENTRIES_TAG:
      return reader.readEntries();
    case Protocol.RECEIVED_TAG:
      return { is_ended: reader.readByte() !== 0, data: reader.readBytes() };
    default:
      throw new Error(`the runner sent the unknown tag ${tag}`);
  }
}

function writeBatch(writer: MessageWriter, entries: [string, Payload | null][]): MessageWriter {
  writer.writeNumber(entries.length);
  for (const { 0: key, 1: value } of entries) {
    writer.writePayload(key).writeByte(value === null ? 0 : 1);
    if (value !== null) writer.writePayload(value);
  }
  return writer;
}

export function encodeEffect(writer: MessageWriter, effect: Effect): MessageWriter {
  switch (effect.type) {
    case "set_timer":
      writer.writeByte(Protocol.SET_TIMER_TAG).writeNumber(effect.timer);
      return writer.writePayload(effect.name).writeNumber(effect.delay_micros);
    case "cancel_timer":
      return writer.writeByte(Protocol.CANCEL_TIMER_TAG).writeNumber(effect.timer);
    case "write_stream":
      writer.writeByte(Protocol.WRITE_STREAM_TAG);
      return writer.writeNumber(effect.stream).writePayload(effect.data);
    case "send":
      writer.writeByte(Protocol.SEND_TAG);
      return writer.writeNumber(effect.connection).writePayload(effect.payload);
    case "write_batch":
      return writeBatch(writer.writeByte(Protocol.WRITE_BATCH_TAG), effect.entries);
    case "write_file":
      writer.writeByte(Protocol.WRITE_FILE_TAG).writePayload(effect.name);
      return writer.writeOptionalNumber(effect.offset).writePayload(effect.data);
    case "notify_processes":
      return writer.writeByte(Protocol.NOTIFY_PROCESSES_TAG).writePayload(effect.payload);
    default:
      return writer.writeByte(Protocol.JSON_EFFECT_TAG).writePayload(JSON.stringify(effect));
  }
}

/** Writes the record that ends a response to the request `id` with `call`. */
export function encodeCall(writer: MessageWriter, id: number, call: Call): MessageWriter {
  switch (call.type) {
    case "write_batch":
      return writeBatch(writer.writeByte(Protocol.BATCH_CALL_TAG), call.entries).writeNumber(id);
    case "write_handle":
      writer.writeByte(Protocol.HANDLE_CALL_TAG).writeNumber(call.handle);
      return writer.writeOptionalNumber(call.offset).writePayload(call.data).writeNumber(id);
    default:
      return writer.writeByte(Protocol.JSON_TAG).writePayload(JSON.stringify({ id, call }));
  }
}
