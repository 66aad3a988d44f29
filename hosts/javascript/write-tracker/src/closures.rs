//! Finds the functions in the variables of a closure. Node's modules keep their unexported classes there.

use std::collections::HashSet;

use crate::layout::Tagged;

/// The index of the field `context` of a function differs between versions of V8, but is in this range.
const CONTEXT_FIELD_INDEXES: std::ops::Range<usize> = 3..7;
/// A `Context` has a map, a length, a `ScopeInfo`, the enclosing context, and then the variables.
const ENCLOSING_CONTEXT_INDEX: usize = 3;
const FIRST_VARIABLE_INDEX: usize = 4;
const CONTEXT_HEADER_WORDS: usize = 2;
/// The map of a context has its native context here.
const MAP_NATIVE_CONTEXT_INDEX: usize = 4;

pub struct ClosureReader {
    context_field_index: usize,
    /// The instance types of an ordinary function and of a class.
    function_types: [u16; 2],
    /// The addresses of the contexts that have been listed since the last collection.
    listed_contexts: HashSet<usize>,
}

impl ClosureReader {
    /// `closure` must be an ordinary function that captures only the class `captured_class`.
    pub fn new(closure: Tagged, captured_class: Tagged) -> Option<Self> {
        let context_field_index = CONTEXT_FIELD_INDEXES.into_iter().find(|&index| {
            let field = closure.read_field(index);
            field.is_object() && field.read_field(FIRST_VARIABLE_INDEX) == captured_class
        })?;
        Some(Self {
            context_field_index,
            function_types: [closure, captured_class].map(Tagged::get_instance_type),
            listed_contexts: HashSet::new(),
        })
    }

    fn is_function(&self, value: Tagged) -> bool {
        value.is_object() && self.function_types.contains(&value.get_instance_type())
    }

    /// Returns the functions in the scopes around `function`. It may omit a scope that it has listed before.
    pub fn list_captured_functions(&mut self, function: Tagged) -> Vec<Tagged> {
        let mut functions = Vec::new();
        if !self.is_function(function) {
            return functions;
        }
        let mut context = function.read_field(self.context_field_index);
        while context.get_map().read_field(MAP_NATIVE_CONTEXT_INDEX) != context
            && self.listed_contexts.insert(context.0)
        {
            let indexes = FIRST_VARIABLE_INDEX..CONTEXT_HEADER_WORDS + context.get_length();
            let values = indexes.map(|index| context.read_field(index));
            functions.extend(values.filter(|&value| self.is_function(value)));
            context = context.read_field(ENCLOSING_CONTEXT_INDEX);
        }
        functions
    }

    /// Call it after each collection, which may have moved the contexts.
    pub fn forget_contexts(&mut self) {
        self.listed_contexts.clear();
    }
}
