//! The messages that have a record of their own. `binary-messages.ts` is generated from this table.

use syncsim_core::boundary::ClientRequest;

use super::field::{Decode, Decoded, Encode};
use crate::protocol::call::{Call, CallResult, StreamData};
use crate::protocol::{Effect, Frame, Request};

macro_rules! define_records {
    (
        structs { $($name:ident $(<$lifetime:lifetime>)? { $($field:ident),* },)* }
        Request { $($request_tag:literal => $request:ident { $($request_field:ident),* },)* }
        ClientRequest { $($client_tag:literal => $client:ident { $($client_field:ident),* },)* }
        CallResult { $($result_tag:literal => $result:ident,)* }
        $($decoded:ident { $($tag:literal => $variant:ident { $($variant_field:ident),* },)* })*
    ) => {
        $(impl Encode for $name $(<$lifetime>)? {
            fn encode(&self, output: &mut Vec<u8>) {
                let Self { $($field),* } = self;
                $($field.encode(output);)*
            }
        })*

        /// Returns false, and appends nothing, if `request` has no record.
        pub fn append_request(
            output: &mut Vec<u8>,
            id: u64,
            frame: &Frame<'_>,
            request: &Request<'_>,
        ) -> bool {
            let mut start_record = |tag| {
                output.push(tag);
                id.encode(output);
                frame.encode(output);
            };
            match request {
                $(Request::$request { $($request_field),* } => {
                    start_record($request_tag);
                    $($request_field.encode(output);)*
                })*
                $(Request::Client(ClientRequest::$client { $($client_field),* }) => {
                    start_record($client_tag);
                    $($client_field.encode(output);)*
                })*
                _ => return false,
            }
            true
        }

        /// Returns false, and appends nothing, if `result` has no record.
        pub fn append_result(output: &mut Vec<u8>, result: &CallResult) -> bool {
            match result {
                $(CallResult::$result(value) => {
                    output.push($result_tag);
                    value.encode(output);
                })*
                _ => return false,
            }
            true
        }

        $(impl $decoded {
            /// Returns `None`, and leaves `input` alone, if no variant has `tag`.
            pub(super) fn decode_record(tag: u8, input: &mut &[u8]) -> Decoded<Option<Self>> {
                Ok(match tag {
                    $($tag => Some(Self::$variant { $($variant_field: Decode::decode(input)?),* }),)*
                    _ => None,
                })
            }
        })*
    };
}

// Each row has a tag and the order of the fields. The TypeScript host may extend an effect's last field.
// The fields of a declared call are JSON text.
define_records! {
    structs {
        Frame<'_> { node, process, monotonic_micros, wall_clock_micros, is_online, random },
        StreamData { is_ended, data },
    }
    Request {
        4 => Timer { timer },
        5 => SyncCompleted { sync },
        6 => Message { connection, peer, payload },
        7 => StreamData { stream, received },
        8 => StreamFailed { stream, received, errno },
        9 => Notification { payload },
        23 => ConnectionOpened { connection, peer },
        24 => StreamAccepted { stream, peer, port },
        25 => StreamConnected { stream },
    }
    ClientRequest {
        10 => ReadItem { item, notebook },
        26 => ListItems { notebook },
        27 => ReadNotebook { notebook },
    }
    CallResult {
        11 => Bytes,
        12 => Entries,
        13 => Received,
    }
    Effect {
        14 => SetTimer { timer, name, delay_micros },
        15 => CancelTimer { timer },
        16 => WriteStream { stream, data },
        17 => Send { connection, payload },
        18 => WriteBatch { entries },
        19 => WriteFile { name, offset, data },
        20 => NotifyProcesses { payload },
        28 => StartSync { sync, scope },
        29 => acknowledge_edit { edit, level },
        30 => report_lock_use { is_using_lock },
        31 => CloseStream { stream },
    }
    Call {
        21 => WriteBatch { entries },
        22 => WriteHandle { handle, offset, data },
        32 => WriteFile { name, offset, data },
    }
}
