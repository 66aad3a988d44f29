//! The panic hook through which a runner detects every panic, also after an engine sets its own.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind};

thread_local! {
    static IS_IGNORING_PANICS: Cell<bool> = const { Cell::new(false) };
}

/// Drops `value`. A panic in its destructor does not end the task, unless it cannot unwind.
pub fn drop_ignoring_panic<T>(value: T) {
    let was_ignoring = IS_IGNORING_PANICS.replace(true);
    _ = catch_unwind(AssertUnwindSafe(|| drop(value)));
    IS_IGNORING_PANICS.set(was_ignoring);
}

/// Returns true inside [`drop_ignoring_panic`].
pub fn is_ignoring_panics() -> bool {
    IS_IGNORING_PANICS.get()
}

/// Owned by the hook. The standard library drops a hook that it replaces, after it has released its lock.
struct ReplacementGuard<F: Fn(&PanicHookInfo<'_>) + Copy + Send + Sync + 'static>(F);

impl<F: Fn(&PanicHookInfo<'_>) + Copy + Send + Sync + 'static> Drop for ReplacementGuard<F> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            install_panic_hook(self.0);
        }
    }
}

/// Makes each panic call `handle_panic` before the current hook, or before any that replaces it.
pub fn install_panic_hook(
    handle_panic: impl Fn(&PanicHookInfo<'_>) + Copy + Send + Sync + 'static,
) {
    let next_hook = std::panic::take_hook();
    let guard = ReplacementGuard(handle_panic);
    std::panic::set_hook(Box::new(move |information| {
        if cfg!(panic = "unwind") && is_ignoring_panics() {
            return;
        }
        let guard = &guard;
        (guard.0)(information);
        next_hook(information);
    }));
}
