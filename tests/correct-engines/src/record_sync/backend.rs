use std::rc::Rc;

use syncsim::{Context, DeletionPolicy, EngineResult, Event, ItemId, Node, NotebookId, SyncScope};

use super::{Message, Request, Response, SubsetChanges};
use crate::encoding::{
    build_key, decode_value, encode_value, load_table, send_message, write_entries,
};
use crate::record::{Record, Records};

const RECORD_TABLE: u8 = b'r';
/// Maps each item to the cursor of its last change and to its visibility.
const INDEX_TABLE: u8 = b'i';
const CURSOR_TABLE: u8 = b'c';

pub struct RecordBackend {
    pub deletion: DeletionPolicy,
    pub serves_queries: bool,
}

fn load_cursor(context: &Context<'_>, notebook: NotebookId) -> u32 {
    context
        .get_value(&build_key(CURSOR_TABLE, notebook, 0))
        .map_or(0, decode_value)
}

fn load_record(context: &Context<'_>, notebook: NotebookId, item: ItemId) -> Record {
    context
        .get_value(&build_key(RECORD_TABLE, notebook, item.0))
        .map(decode_value)
        .unwrap_or_default()
}

fn load_records(
    context: &Context<'_>,
    notebook: NotebookId,
    items: impl IntoIterator<Item = ItemId>,
) -> Records {
    items
        .into_iter()
        .map(|item| (item, Rc::new(load_record(context, notebook, item))))
        .collect()
}

fn list_changed_items(
    context: &Context<'_>,
    notebook: NotebookId,
    cursor: u32,
) -> Vec<(ItemId, bool)> {
    if cursor == load_cursor(context, notebook) {
        return Vec::new();
    }
    let index = load_table::<(u32, bool)>(context, INDEX_TABLE, notebook).into_iter();
    index
        .filter(|(_, (changed_at, _))| *changed_at > cursor)
        .map(|(item, (_, is_visible))| (ItemId(item), is_visible))
        .collect()
}

impl RecordBackend {
    fn handle_request(
        &self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        request: Request,
    ) -> Response {
        let head = load_cursor(context, notebook);
        match request {
            Request::Push { item, record, edit } => {
                let mut stored = load_record(context, notebook, item);
                // A record that loses to the stored one is acknowledged without a write.
                if stored.merge_record(&record) {
                    let entries = [
                        (
                            build_key(RECORD_TABLE, notebook, item.0),
                            Some(encode_value(&stored)),
                        ),
                        (
                            build_key(INDEX_TABLE, notebook, item.0),
                            Some(encode_value(&(head + 1, stored.is_visible(self.deletion)))),
                        ),
                        (
                            build_key(CURSOR_TABLE, notebook, 0),
                            Some(encode_value(&(head + 1))),
                        ),
                    ];
                    write_entries(context, &entries);
                    context.sync_blocking(SyncScope::All);
                }
                Response::Stored { item, edit }
            }
            Request::PullRecords { cursor } => {
                let items = list_changed_items(context, notebook, cursor)
                    .into_iter()
                    .map(|(item, _)| item);
                Response::Records {
                    cursor: head,
                    records: load_records(context, notebook, items),
                }
            }
            Request::PullIndex { cursor } => Response::Index {
                cursor: head,
                items: list_changed_items(context, notebook, cursor),
            },
            Request::PullSubset { query, cursor } => {
                let mut items: Vec<_> = list_changed_items(context, notebook, cursor)
                    .into_iter()
                    .map(|(item, _)| item)
                    .collect();
                let mut records = load_records(context, notebook, items.iter().copied());
                records.retain(|_, record| {
                    record.is_visible(self.deletion) && record.matches_query(query.as_ref())
                });
                items.retain(|item| !records.contains_key(item));
                Response::Subset(SubsetChanges {
                    query,
                    cursor,
                    head,
                    records,
                    removed_items: items,
                })
            }
            Request::Fetch(items) => Response::Records {
                cursor: head,
                records: load_records(context, notebook, items),
            },
        }
    }
}

impl Node for RecordBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Message {
            connection,
            payload,
            ..
        } = event
        {
            let (notebook, request): Message<Request> = decode_value(payload);
            let response = self.handle_request(context, notebook, request);
            if self.serves_queries && matches!(response, Response::Stored { .. }) {
                let head = Response::Head(load_cursor(context, notebook));
                send_message(context, connection, &(notebook, head));
            }
            send_message(context, connection, &(notebook, response));
        }
        Ok(())
    }
}
