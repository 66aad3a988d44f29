//! The panic hook through which a runner detects every panic, also after an engine sets its own.

use std::cell::Cell;
use std::panic::PanicHookInfo;

use crate::crash_drop::handle_destructor_panic;

thread_local! {
    /// Whether the current panic only tests the hook, and has not reached it.
    static IS_TESTING_HOOK: Cell<bool> = const { Cell::new(false) };
}

/// Returns true if a panic reaches the hook. It raises one, and catches it.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn is_hook_called() -> bool {
    IS_TESTING_HOOK.set(true);
    _ = std::panic::catch_unwind(|| panic!("syncsim tests the panic hook"));
    !IS_TESTING_HOOK.replace(false)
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
        if IS_TESTING_HOOK.replace(false) || handle_destructor_panic() {
            return;
        }
        let guard = &guard;
        (guard.0)(information);
        next_hook(information);
    }));
}
