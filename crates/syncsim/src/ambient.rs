//! Access to the running node's [`Context`] for code that cannot be passed one, such as a future or
//! a callback from a C library.
//!
//! The async [`runtime`](crate::runtime) sets this up by itself. A sans-I/O node that needs it keeps
//! a [`NodeScope`] and enters it in each handler.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use scoped_tls_hkt::{ReborrowMut, scoped_thread_local};
use syncsim_sandbox::{NodePart, is_running_destructors, run_destructors};

use crate::Context;

struct AmbientContext<'a>(Context<'a>);

impl<'a> ReborrowMut<'a> for AmbientContext<'_> {
    type Result = AmbientContext<'a>;

    fn reborrow_mut(&'a mut self) -> AmbientContext<'a> {
        AmbientContext(self.0.reborrow())
    }
}

scoped_thread_local!(static mut CONTEXT: for<'a> AmbientContext<'a>);
scoped_thread_local!(static SCOPE: NodeScope);

const OUTSIDE_SCOPE_MESSAGE: &str = "no node is running here: call this from a task of an \
    `AsyncEngine` or inside `NodeScope::enter`, and not inside a `with_context` closure";

/// The ambient state of one start of one node. It ends with the node, as a process's globals do.
#[derive(Default)]
pub struct NodeScope {
    locals: RefCell<Vec<Rc<dyn Any>>>,
    entry_hooks: RefCell<Vec<fn()>>,
}

impl NodeScope {
    /// Makes this scope and `context` ambient while `function` runs.
    pub fn enter<T>(&self, context: &mut Context<'_>, function: impl FnOnce() -> T) -> T {
        let context = AmbientContext(context.reborrow());
        SCOPE.set(self, || {
            self.entry_hooks.borrow().iter().for_each(|hook| hook());
            CONTEXT.set(context, function)
        })
    }

    /// Drops `values` and then the node's locals, as in a crash. Their destructors have the locals, but
    /// no context. A real crash runs no destructor, so a panic in one is no error.
    pub(crate) fn drop_in_crash<T>(&self, values: impl IntoIterator<Item = T>) {
        SCOPE.set(self, || {
            for value in values {
                run_destructors(NodePart::Task, || drop(value));
            }
            for local in self.locals.take() {
                run_destructors(NodePart::Local, || drop(local));
            }
        });
    }

    pub(crate) fn get_local<T: Default + 'static>(&self) -> Rc<T> {
        let existing = (self.locals.borrow().iter())
            .find(|local| local.is::<T>())
            .and_then(|local| Rc::clone(local).downcast().ok());
        existing.unwrap_or_else(|| {
            let local = Rc::new(T::default());
            self.locals.borrow_mut().push(local.clone());
            local
        })
    }
}

/// Calls `function` with the running node's context.
///
/// # Panics
/// If no node is running, or inside another `with_context`.
#[track_caller]
pub fn with_context<T>(function: impl FnOnce(&mut Context<'_>) -> T) -> T {
    try_with_context(function).expect(OUTSIDE_SCOPE_MESSAGE)
}

/// Like [`with_context`], but returns `None` where that panics. Destructors need it, because a
/// crashed node is dropped without a context and must have no further effect.
pub fn try_with_context<T>(function: impl FnOnce(&mut Context<'_>) -> T) -> Option<T> {
    (CONTEXT.is_set()).then(|| CONTEXT.with(|mut context| function(&mut context.0)))
}

/// Returns true in a destructor that runs because its node has crashed.
pub(crate) fn is_crashing() -> bool {
    is_running_destructors()
}

/// Like [`with_context`], but does nothing in a crash.
#[track_caller]
pub(crate) fn apply_effect(function: impl FnOnce(&mut Context<'_>)) {
    if !is_crashing() {
        with_context(function);
    }
}

/// Returns the running node's instance of `T`, which is created on first use. Use it in place of a
/// `static`, which all nodes of an execution would share.
///
/// # Panics
/// If no node is running.
#[track_caller]
pub fn get_node_local<T: Default + 'static>() -> Rc<T> {
    try_get_node_local().expect(OUTSIDE_SCOPE_MESSAGE)
}

/// Like [`get_node_local`], but returns `None` if no node is running.
pub fn try_get_node_local<T: Default + 'static>() -> Option<Rc<T>> {
    SCOPE.is_set().then(|| SCOPE.with(NodeScope::get_local))
}

/// Makes the running node call `hook` before each of its later handlers, to reset the
/// process-global state of a library. `hook` can use [`get_node_local`], but not the context.
///
/// # Panics
/// If no node is running.
#[track_caller]
pub fn add_entry_hook(hook: fn()) {
    assert!(SCOPE.is_set(), "{OUTSIDE_SCOPE_MESSAGE}");
    SCOPE.with(|scope| scope.entry_hooks.borrow_mut().push(hook));
}
