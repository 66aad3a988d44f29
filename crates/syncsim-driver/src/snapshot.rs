//! Answers consecutive reads from one `read_notebook`, for a driver that implements no other read.
//!
//! The simulator reads several items to prepare one edit. Without this, each would read the whole notebook.

use std::any::type_name;
use std::cell::Cell;

use crate::{Driver, EngineResult, Entries, ItemId, NotebookId, Reporter};

/// The reads that [`Driver`] derives from `read_notebook` unless they are overridden.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DerivedRead {
    ListItems,
    ReadItem,
}

thread_local! {
    /// The latest default method that has returned, with the type of its driver.
    static LAST_DEFAULT_CALL: Cell<Option<(DerivedRead, &'static str)>> = const { Cell::new(None) };
}

/// Tells the `SnapshotReader` of this thread that `D` does not override `read`.
pub(crate) fn record_default_call<D: ?Sized>(read: DerivedRead) {
    LAST_DEFAULT_CALL.set(Some((read, type_name::<D>())));
}

pub(crate) struct SnapshotReader<D: Driver> {
    /// The reads whose default methods have been called.
    derived_reads: Vec<DerivedRead>,
    /// The result of the latest `read_notebook`, while nothing has changed.
    snapshot: Option<(NotebookId, Entries<D::Item>)>,
}

impl<D: Driver> SnapshotReader<D> {
    pub(crate) fn new() -> Self {
        Self {
            derived_reads: Vec::new(),
            snapshot: None,
        }
    }

    pub(crate) fn discard_snapshot(&mut self) {
        self.snapshot = None;
    }

    pub(crate) fn read_notebook(
        &mut self,
        driver: &mut D,
        notebook: NotebookId,
    ) -> EngineResult<&Entries<D::Item>> {
        self.discard_snapshot();
        self.get_snapshot(driver, notebook)
    }

    pub(crate) fn list_items(
        &mut self,
        driver: &mut D,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        if !self.derived_reads.contains(&DerivedRead::ListItems) {
            return self.call_driver(DerivedRead::ListItems, || driver.list_items(notebook));
        }
        Ok(Vec::from_iter(
            self.get_snapshot(driver, notebook)?
                .0
                .iter()
                .map(|(id, _)| *id),
        ))
    }

    /// Sends the result, which may be borrowed from the snapshot.
    pub(crate) fn send_item(
        &mut self,
        driver: &mut D,
        notebook: NotebookId,
        item: ItemId,
        reporter: &Reporter,
    ) -> EngineResult<()> {
        if self.derived_reads.contains(&DerivedRead::ReadItem) {
            let mut entries = self.get_snapshot(driver, notebook)?.0.iter();
            reporter.send_message(
                "result",
                entries.find(|(id, _)| *id == item).map(|(_, item)| item),
            );
        } else {
            reporter.send_message(
                "result",
                self.call_driver(DerivedRead::ReadItem, || driver.read_item(notebook, item))?,
            );
        }
        Ok(())
    }

    fn call_driver<T>(&mut self, read: DerivedRead, call: impl FnOnce() -> T) -> T {
        // An overriding method may change what the driver shows, such as by loading an item.
        self.discard_snapshot();
        LAST_DEFAULT_CALL.set(None);
        let result = call();
        if LAST_DEFAULT_CALL.get() == Some((read, type_name::<D>())) {
            self.derived_reads.push(read);
        }
        result
    }

    fn get_snapshot(
        &mut self,
        driver: &mut D,
        notebook: NotebookId,
    ) -> EngineResult<&Entries<D::Item>> {
        let entries = match self.snapshot.take() {
            Some((cached_notebook, entries)) if cached_notebook == notebook => entries,
            _ => Entries(driver.read_notebook(notebook)?),
        };
        Ok(&self.snapshot.insert((notebook, entries)).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EditId;

    /// Shows one item, whose ID is the number of its reads so far.
    struct Counter(u32);
    /// Overrides `list_items` with a call of another driver's default.
    struct Wrapper(Counter);

    impl Driver for Counter {
        type Edit = ();
        type Item = ();

        fn apply_edit(&mut self, _: NotebookId, _: EditId, (): ()) -> EngineResult<()> {
            Ok(())
        }

        fn read_notebook(&mut self, _: NotebookId) -> EngineResult<Vec<(ItemId, ())>> {
            self.0 += 1;
            Ok(vec![(ItemId(self.0), ())])
        }
    }

    impl Driver for Wrapper {
        type Edit = ();
        type Item = ();

        fn apply_edit(&mut self, _: NotebookId, _: EditId, (): ()) -> EngineResult<()> {
            Ok(())
        }

        fn read_notebook(&mut self, _: NotebookId) -> EngineResult<Vec<(ItemId, ())>> {
            Ok(Vec::new())
        }

        fn list_items(&mut self, notebook: NotebookId) -> EngineResult<Vec<ItemId>> {
            self.0.list_items(notebook)
        }
    }

    /// Lists notebook 0 three times, then notebook 1, and that again after a change.
    fn list_repeatedly<D: Driver>(mut driver: D) -> [u32; 5] {
        let mut reader = SnapshotReader::new();
        [(0, false), (0, false), (0, false), (1, false), (1, true)].map(
            |(notebook, has_changed)| {
                if has_changed {
                    reader.discard_snapshot();
                }
                reader
                    .list_items(&mut driver, NotebookId(notebook))
                    .unwrap()[0]
                    .0
            },
        )
    }

    #[test]
    fn only_a_default_read_of_the_same_unchanged_notebook_uses_the_snapshot() {
        assert_eq!(list_repeatedly(Counter(0)), [1, 2, 2, 3, 4]);
        assert_eq!(list_repeatedly(Wrapper(Counter(0))), [1, 2, 3, 4, 5]);
    }
}
