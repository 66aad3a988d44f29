//! The functions that the addon exports to src/host/addon.ts.
//!
//! Node's symbols are looked up at run time, because this library is also preloaded into a shell
//! script that stands in for `node`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use crate::fork_server;
use crate::system::{exit_immediately, find_function};

/// `napi_env`, `napi_value` or `napi_callback_info`.
type Handle = *mut c_void;
type Callback = extern "C" fn(Handle, Handle) -> Handle;
type CreateFunction =
    unsafe extern "C" fn(Handle, *const c_char, usize, Callback, Handle, &mut Handle) -> c_int;
type SetNamedProperty = unsafe extern "C" fn(Handle, Handle, *const c_char, Handle) -> c_int;
type GetArguments =
    unsafe extern "C" fn(Handle, Handle, &mut usize, &mut Handle, Handle, Handle) -> c_int;
type GetInteger = unsafe extern "C" fn(Handle, Handle, &mut c_int) -> c_int;

const EXPORTS: [(&CStr, Callback); 2] =
    [(c"serveForks", serve_forks), (c"exitProcess", exit_process)];

/// The entry point that Node calls when it loads the addon.
///
/// # Safety
///
/// The arguments must be valid handles of Node-API.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn napi_register_module_v1(environment: Handle, exports: Handle) -> Handle {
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

extern "C" fn exit_process(environment: Handle, call: Handle) -> Handle {
    let none = ptr::null_mut();
    let (mut argument, mut status) = (none, 0);
    // SAFETY: the types are those of js_native_api.h, and Node has passed both handles.
    unsafe {
        let get_arguments: GetArguments = find_function(c"napi_get_cb_info");
        let get_integer: GetInteger = find_function(c"napi_get_value_int32");
        get_arguments(environment, call, &mut 1, &mut argument, none, none);
        get_integer(environment, argument, &mut status);
    }
    exit_immediately(status)
}
