//! Runs V8's background tasks on the main thread, when the host asks for that.
//!
//! Before Node 24, V8 optimizes WebAssembly only in such tasks, and a fork has no thread. A new one would make the
//! depth of a stack overflow depend on a race. Node has no interface for this, so one entry of the virtual
//! table of its platform is replaced. With a version of Node that lacks those symbols, nothing changes.

use std::cell::RefCell;
use std::ffi::{CStr, c_void};
use std::sync::atomic::{AtomicPtr, Ordering};
use std::{mem, ptr, slice};

use crate::system::find_symbol;

/// `v8::internal::V8::GetCurrentPlatform()`.
const GET_PLATFORM_SYMBOL: &CStr = c"_ZN2v88internal2V818GetCurrentPlatformEv";
/// `node::NodePlatform::CallOnWorkerThread(std::unique_ptr<v8::Task>)`, in Node 20.
const POST_TASK_SYMBOL: &CStr =
    c"_ZN4node12NodePlatform18CallOnWorkerThreadESt10unique_ptrIN2v84TaskESt14default_deleteIS3_EE";
/// `node::NodePlatform::PostTaskOnWorkerThreadImpl`, in Node 22. It also has a priority and a source location.
const POST_PRIORITIZED_TASK_SYMBOL: &CStr = c"_ZN4node12NodePlatform26PostTaskOnWorkerThreadImplEN2v812TaskPriorityESt10unique_ptrINS1_4TaskESt14default_deleteIS4_EERKNS1_14SourceLocationE";
const VIRTUAL_TABLE_SYMBOL: &CStr = c"_ZTVN4node12NodePlatformE";
/// A virtual table has an offset and the type's information before its functions.
const TABLE_HEADER_WORDS: usize = 2;

/// An instance of `v8::Task`.
#[repr(C)]
struct Task {
    functions: &'static TaskFunctions,
}

#[repr(C)]
struct TaskFunctions {
    destroy: unsafe extern "C" fn(*mut Task),
    destroy_and_free: unsafe extern "C" fn(*mut Task),
    run: unsafe extern "C" fn(*mut Task),
}

/// C++ passes a `unique_ptr` by the address of a temporary, which the caller destroys.
type PostTask = unsafe extern "C" fn(*mut c_void, *mut *mut Task);
type PostPrioritizedTask = unsafe extern "C" fn(*mut c_void, usize, *mut *mut Task, *const c_void);

/// The function of Node that was replaced.
static ORIGINAL_FUNCTION: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());

thread_local! {
    /// Only the main thread has a queue.
    static QUEUE: RefCell<Option<Vec<*mut Task>>> = const { RefCell::new(None) };
}

/// Moves `task` to the queue. Returns false if this thread has none.
fn queue_task(task: &mut *mut Task) -> bool {
    QUEUE.with_borrow_mut(|queue| {
        let Some(tasks) = queue else { return false };
        tasks.push(mem::replace(task, ptr::null_mut()));
        true
    })
}

unsafe extern "C" fn post_task(platform: *mut c_void, task: *mut *mut Task) {
    // SAFETY: V8 passes a valid `unique_ptr`, and this function has replaced one of the same type.
    unsafe {
        if !queue_task(&mut *task) {
            let original: PostTask = mem::transmute(ORIGINAL_FUNCTION.load(Ordering::SeqCst));
            original(platform, task);
        }
    }
}

unsafe extern "C" fn post_prioritized_task(
    platform: *mut c_void,
    priority: usize,
    task: *mut *mut Task,
    location: *const c_void,
) {
    // SAFETY: as in `post_task`.
    unsafe {
        if !queue_task(&mut *task) {
            let original: PostPrioritizedTask =
                mem::transmute(ORIGINAL_FUNCTION.load(Ordering::SeqCst));
            original(platform, priority, task, location);
        }
    }
}

/// Queues the tasks that the calling thread posts from now on. Returns `None` if this Node does not permit that.
pub fn intercept_tasks() -> Option<()> {
    let replacements = [
        (POST_TASK_SYMBOL, post_task as PostTask as *mut c_void),
        (
            POST_PRIORITIZED_TASK_SYMBOL,
            post_prioritized_task as PostPrioritizedTask as *mut c_void,
        ),
    ];
    let (original, replacement) = replacements
        .into_iter()
        .find_map(|(name, replacement)| Some((find_symbol(name)?.0, replacement)))?;
    let (get_platform, _) = find_symbol(GET_PLATFORM_SYMBOL)?;
    let (table_start, table_bytes) = find_symbol(VIRTUAL_TABLE_SYMBOL)?;
    // SAFETY: the symbols have these types, and an instance starts with the address of its virtual functions.
    // The copy of the table is never freed, and differs only in a function of the same type.
    unsafe {
        let get_platform: extern "C" fn() -> *mut *const *mut c_void = mem::transmute(get_platform);
        let platform = get_platform();
        let word_count = table_bytes / size_of::<usize>();
        let table: &[*mut c_void] = slice::from_raw_parts(table_start.cast(), word_count);
        if platform.read() != table.get(TABLE_HEADER_WORDS)? {
            return None;
        }
        let index = table.iter().position(|&entry| entry == original)?;
        ORIGINAL_FUNCTION.store(original, Ordering::SeqCst);
        QUEUE.set(Some(Vec::new()));
        let copy = table.to_vec().leak();
        copy[index] = replacement;
        platform.write(copy.as_ptr().add(TABLE_HEADER_WORDS));
    }
    Some(())
}

/// Runs the tasks that were queued before this call. No function of WebAssembly may be on the stack.
pub fn run_tasks() {
    let tasks = QUEUE.with_borrow_mut(|queue| queue.as_mut().map(mem::take));
    for task in tasks.into_iter().flatten() {
        // SAFETY: the queue owned the task. V8 lets any thread run it.
        unsafe {
            let TaskFunctions {
                run,
                destroy_and_free,
                ..
            } = *(*task).functions;
            run(task);
            destroy_and_free(task);
        }
    }
}
