//! A replicated sequence of positions, for text and for lists.

/// An operation's timestamp and author, and an offset within the operation.
pub type PositionId = (u64, u64, usize);

/// Positions in their order, with those whose content is deleted or has moved.
#[derive(Clone, Debug)]
pub struct Sequence<T>(pub Vec<(PositionId, Option<T>)>);

impl<T> Default for Sequence<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Sequence<T> {
    pub fn list_visible(&self) -> impl Iterator<Item = (PositionId, &T)> {
        (self.0.iter()).filter_map(|(id, content)| Some((*id, content.as_ref()?)))
    }

    /// Operations arrive in the order of their timestamps, so the newest follows its anchor directly.
    /// Returns false if the anchor is unknown.
    pub fn insert_after(&mut self, anchor: Option<PositionId>, id: PositionId, content: T) -> bool {
        let index = match anchor {
            None => Some(0),
            Some(anchor) => {
                (self.0.iter().position(|entry| entry.0 == anchor)).map(|index| index + 1)
            }
        };
        index
            .map(|index| self.0.insert(index, (id, Some(content))))
            .is_some()
    }

    pub fn remove_where(&mut self, is_target: impl Fn(PositionId, &T) -> bool) -> Option<T> {
        let targets = (self.0.iter_mut()).filter(|(id, content)| {
            content
                .as_ref()
                .is_some_and(|content| is_target(*id, content))
        });
        targets.fold(None, |_, entry| entry.1.take())
    }
}
