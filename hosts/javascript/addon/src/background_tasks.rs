//! Runs V8's background tasks on the main thread, when the host asks for that.
//!
//! V8 optimizes WebAssembly only in such tasks, and a fork has no thread for them. A new thread would make the
//! depth of a stack overflow depend on a race. Node has no interface for this, so one entry of the virtual
//! table of its platform is replaced. With a version of Node that lacks those symbols, nothing changes.

use std::cell::RefCell;
use std::ffi::{CStr, c_void};
use std::sync::OnceLock;
use std::{mem, slice};

use crate::system::find_symbol;

/// `v8::internal::V8::GetCurrentPlatform()`.
const GET_PLATFORM_SYMBOL: &CStr = c"_ZN2v88internal2V818GetCurrentPlatformEv";
/// `node::NodePlatform::CallOnWorkerThread(std::unique_ptr<v8::Task>)`.
const POST_TASK_SYMBOL: &CStr =
    c"_ZN4node12NodePlatform18CallOnWorkerThreadESt10unique_ptrIN2v84TaskESt14default_deleteIS3_EE";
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

static POST_TO_THREAD: OnceLock<PostTask> = OnceLock::new();

thread_local! {
    /// Only the main thread has a queue.
    static QUEUE: RefCell<Option<Vec<*mut Task>>> = const { RefCell::new(None) };
}

unsafe extern "C" fn post_task(platform: *mut c_void, task: *mut *mut Task) {
    // SAFETY: V8 passes a valid `unique_ptr`, which is either moved from or passed on.
    QUEUE.with_borrow_mut(|queue| unsafe {
        match (queue, POST_TO_THREAD.get()) {
            (Some(tasks), _) => tasks.push(task.replace(std::ptr::null_mut())),
            (None, Some(post_to_thread)) => post_to_thread(platform, task),
            (None, None) => unreachable!("`POST_TO_THREAD` is set before the table is replaced"),
        }
    });
}

/// Queues the tasks that the calling thread posts from now on. Returns `None` if this Node does not permit that.
pub fn intercept_tasks() -> Option<()> {
    let (get_platform, _) = find_symbol(GET_PLATFORM_SYMBOL)?;
    let (original, _) = find_symbol(POST_TASK_SYMBOL)?;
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
        POST_TO_THREAD
            .set(mem::transmute::<*mut c_void, PostTask>(original))
            .ok()?;
        QUEUE.set(Some(Vec::new()));
        let copy = table.to_vec().leak();
        copy[index] = post_task as PostTask as *mut c_void;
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
