//! The functions that the addon exports to src/host/addon.ts.
//!
//! Node's symbols are looked up at run time, because this library is also preloaded into a shell
//! script that stands in for `node`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::LazyLock;
use std::{io, ptr, slice};

use crate::system::{exit_immediately, find_function};
use crate::{background_tasks, fork_server, transport};

/// `napi_env`, `napi_value` or `napi_callback_info`.
type Handle = *mut c_void;
type Callback = extern "C" fn(Handle, Handle) -> Handle;
type CreateFunction =
    unsafe extern "C" fn(Handle, *const c_char, usize, Callback, Handle, &mut Handle) -> c_int;
type SetNamedProperty = unsafe extern "C" fn(Handle, Handle, *const c_char, Handle) -> c_int;

const EXPORTS: [(&CStr, Callback); 7] = [
    (c"interceptBackgroundTasks", intercept_background_tasks),
    (c"runBackgroundTasks", run_background_tasks),
    (c"adjustExternalMemory", adjust_external_memory),
    (c"serveForks", serve_forks),
    (c"exitProcess", exit_process),
    (c"writeMessage", write_message),
    (c"readInput", read_input),
];

/// The functions that the exports call.
struct NodeFunctions {
    adjust_external_memory: unsafe extern "C" fn(Handle, i64, &mut i64) -> c_int,
    get_arguments:
        unsafe extern "C" fn(Handle, Handle, &mut usize, *mut Handle, Handle, Handle) -> c_int,
    get_buffer: unsafe extern "C" fn(Handle, Handle, &mut *mut u8, &mut usize) -> c_int,
    get_integer: unsafe extern "C" fn(Handle, Handle, &mut i64) -> c_int,
    create_integer: unsafe extern "C" fn(Handle, i64, &mut Handle) -> c_int,
}

// SAFETY: the types are those of js_native_api.h and node_api.h.
static NODE: LazyLock<NodeFunctions> = LazyLock::new(|| unsafe {
    NodeFunctions {
        adjust_external_memory: find_function(c"napi_adjust_external_memory"),
        get_arguments: find_function(c"napi_get_cb_info"),
        get_buffer: find_function(c"napi_get_buffer_info"),
        get_integer: find_function(c"napi_get_value_int64"),
        create_integer: find_function(c"napi_create_int64"),
    }
});

/// A call from JavaScript, with the handles that Node has passed.
struct Call<const COUNT: usize> {
    environment: Handle,
    arguments: [Handle; COUNT],
}

impl<const COUNT: usize> Call<COUNT> {
    fn new(environment: Handle, info: Handle) -> Self {
        let none = ptr::null_mut();
        let (mut arguments, mut count) = ([none; COUNT], COUNT);
        let get_arguments = NODE.get_arguments;
        // SAFETY: Node has passed both handles, and `arguments` has `count` elements.
        unsafe {
            get_arguments(
                environment,
                info,
                &mut count,
                arguments.as_mut_ptr(),
                none,
                none,
            )
        };
        Self {
            environment,
            arguments,
        }
    }

    fn read_integer(&self, index: usize) -> i64 {
        let (get_integer, mut value) = (NODE.get_integer, 0);
        // SAFETY: the handles are valid during the call.
        unsafe { get_integer(self.environment, self.arguments[index], &mut value) };
        value
    }

    fn borrow_buffer(&mut self, index: usize) -> &mut [u8] {
        let (get_buffer, mut start, mut length) = (NODE.get_buffer, ptr::null_mut(), 0);
        // SAFETY: the handles are valid during the call, in which no JavaScript runs.
        unsafe {
            let status = get_buffer(
                self.environment,
                self.arguments[index],
                &mut start,
                &mut length,
            );
            assert!(
                status == 0 && length > 0,
                "argument {index} must be a non-empty `Buffer`"
            );
            slice::from_raw_parts_mut(start, length)
        }
    }

    fn create_integer(&self, value: i64) -> Handle {
        let (create_integer, mut result) = (NODE.create_integer, ptr::null_mut());
        // SAFETY: the handle is valid during the call.
        unsafe { create_integer(self.environment, value, &mut result) };
        result
    }
}

/// The entry point that Node calls when it loads the addon.
///
/// # Safety
///
/// The arguments must be valid handles of Node-API.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn napi_register_module_v1(environment: Handle, exports: Handle) -> Handle {
    // Each fork would otherwise search for the symbols.
    LazyLock::force(&NODE);
    // SAFETY: the types are those of js_native_api.h, and the caller guarantees the handles.
    unsafe {
        let create_function: CreateFunction = find_function(c"napi_create_function");
        let set_property: SetNamedProperty = find_function(c"napi_set_named_property");
        for (name, callback) in EXPORTS {
            let (text, length) = (name.as_ptr(), name.count_bytes());
            let mut function = ptr::null_mut();
            create_function(environment, text, length, callback, exports, &mut function);
            set_property(environment, exports, text, function);
        }
    }
    exports
}

extern "C" fn serve_forks(_: Handle, _: Handle) -> Handle {
    // The runner has ended, or else it notices the closed socket and starts another server.
    if fork_server::serve_forks().is_err() {
        exit_immediately(0);
    }
    ptr::null_mut()
}

extern "C" fn exit_process(environment: Handle, info: Handle) -> Handle {
    exit_immediately(Call::<1>::new(environment, info).read_integer(0) as c_int)
}

extern "C" fn adjust_external_memory(environment: Handle, info: Handle) -> Handle {
    let byte_count = Call::<1>::new(environment, info).read_integer(0);
    let adjust_count = NODE.adjust_external_memory;
    // SAFETY: Node has passed the handle.
    unsafe { adjust_count(environment, byte_count, &mut 0) };
    ptr::null_mut()
}

extern "C" fn intercept_background_tasks(_: Handle, _: Handle) -> Handle {
    // A failure costs only speed.
    let _ = background_tasks::intercept_tasks();
    ptr::null_mut()
}

extern "C" fn run_background_tasks(_: Handle, _: Handle) -> Handle {
    background_tasks::run_tasks();
    ptr::null_mut()
}

/// An exception could reach the engine, which might catch it.
fn exit_on_error<Value>(result: io::Result<Value>) -> Value {
    result.unwrap_or_else(|error| {
        eprintln!("the host cannot reach the runner: {error}");
        exit_immediately(1)
    })
}

extern "C" fn write_message(environment: Handle, info: Handle) -> Handle {
    let mut call = Call::<2>::new(environment, info);
    let length = call.read_integer(1) as usize;
    exit_on_error(transport::write_message(&call.borrow_buffer(0)[..length]));
    ptr::null_mut()
}

extern "C" fn read_input(environment: Handle, info: Handle) -> Handle {
    let mut call = Call::<2>::new(environment, info);
    let offset = call.read_integer(1) as usize;
    let byte_count = exit_on_error(transport::read_input(&mut call.borrow_buffer(0)[offset..]));
    call.create_integer(byte_count as i64)
}
