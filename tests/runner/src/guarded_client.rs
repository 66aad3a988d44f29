//! A reference client with fields whose destructors panic.

use syncsim::model::NotebookState;
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::stream::StreamEvent;
use syncsim::{
    AccessChange, Client, Context, DeviceEvent, EditId, EngineResult, ErrorResponse, Event, ItemId,
    Node, NotebookId,
};
use syncsim_reference::InjectingClient;

pub struct PanickingGuard;

impl Drop for PanickingGuard {
    fn drop(&mut self) {
        panic!("the guard was dropped without a commit");
    }
}

pub struct GuardedClient {
    pub inner: InjectingClient,
    pub _guards: Vec<PanickingGuard>,
}

/// Defines methods that call those of `inner`.
macro_rules! delegate_methods {
    ($(fn $name:ident($($parameter:ident: $kind:ty),*) -> $output:ty;)+) => {$(
        fn $name(&mut self, context: &mut Context<'_>, $($parameter: $kind),*) -> EngineResult<$output> {
            self.inner.$name(context, $($parameter),*)
        }
    )+};
}

impl Node for GuardedClient {
    delegate_methods! {
        fn handle_event(event: Event<'_>) -> ();
        fn handle_access_change(change: AccessChange) -> ();
        fn handle_error_response(response: ErrorResponse) -> ();
        fn handle_device_event(event: DeviceEvent<'_>) -> ();
        fn handle_stream_event(event: StreamEvent) -> ();
    }
}

impl Client<NotebookModel> for GuardedClient {
    delegate_methods! {
        fn apply_edit(notebook: NotebookId, id: EditId, edit: &NoteEdit) -> ();
        fn list_items(notebook: NotebookId) -> Vec<ItemId>;
        fn read_item(notebook: NotebookId, item: ItemId) -> Option<Note>;
        fn read_notebook(notebook: NotebookId) -> NotebookState<NotebookModel>;
    }
}
