//! The functions of Node that this addon calls.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use crate::layout::Tagged;

/// `napi_env`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Environment(*mut c_void);

/// `napi_value`, which is the address of a handle.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Value(*mut Tagged);

/// `napi_ref`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Reference(*mut c_void);

/// `napi_callback_info`.
#[repr(transparent)]
pub struct CallInfo(*mut c_void);

pub type Callback = extern "C" fn(Environment, CallInfo) -> Value;
/// Its parameters are the isolate, a `GCType` and flags.
pub type CollectionCallback = extern "C" fn(*mut c_void, c_int, c_int);

/// The bits of `v8::GCType`.
pub const SCAVENGE: c_int = 1;
const MINOR_MARK_COMPACT: c_int = 2;
const MARK_COMPACT: c_int = 4;

unsafe extern "C" {
    fn napi_create_double(environment: Environment, number: f64, result: *mut Value) -> c_int;
    fn napi_create_int32(environment: Environment, number: i32, result: *mut Value) -> c_int;
    fn napi_get_undefined(environment: Environment, result: *mut Value) -> c_int;
    fn napi_get_value_uint32(environment: Environment, value: Value, result: *mut u32) -> c_int;
    fn napi_create_reference(
        environment: Environment,
        value: Value,
        reference_count: u32,
        result: *mut Reference,
    ) -> c_int;
    fn napi_get_reference_value(
        environment: Environment,
        reference: Reference,
        result: *mut Value,
    ) -> c_int;
    fn napi_get_cb_info(
        environment: Environment,
        info: CallInfo,
        argument_count: *mut usize,
        arguments: *mut Value,
        receiver: *mut Value,
        data: *mut *mut c_void,
    ) -> c_int;
    fn napi_create_function(
        environment: Environment,
        name: *const c_char,
        name_length: usize,
        callback: Callback,
        data: *mut c_void,
        result: *mut Value,
    ) -> c_int;
    fn napi_create_array(environment: Environment, result: *mut Value) -> c_int;
    fn napi_set_element(environment: Environment, array: Value, index: u32, value: Value) -> c_int;
    fn napi_set_named_property(
        environment: Environment,
        object: Value,
        name: *const c_char,
        value: Value,
    ) -> c_int;

    // Node-API has no callbacks of the garbage collector, so these are the C++ methods of `v8::Isolate`.
    #[link_name = "_ZN2v87Isolate10GetCurrentEv"]
    fn get_current_isolate() -> *mut c_void;
    #[link_name = "_ZN2v87Isolate21AddGCPrologueCallbackEPFvPS0_NS_6GCTypeENS_15GCCallbackFlagsEES2_"]
    fn add_prologue(isolate: *mut c_void, callback: CollectionCallback, types: c_int);
    #[link_name = "_ZN2v87Isolate21AddGCEpilogueCallbackEPFvPS0_NS_6GCTypeENS_15GCCallbackFlagsEES2_"]
    fn add_epilogue(isolate: *mut c_void, callback: CollectionCallback, types: c_int);
}

/// Returns what `call` writes to its parameter. A failure is a bug of the host, and aborts.
fn get_result<Output>(mut result: Output, call: impl FnOnce(*mut Output) -> c_int) -> Output {
    assert_eq!(call(&mut result), 0, "a call of Node-API has failed");
    result
}

impl Value {
    /// A callback that returns it returns `undefined`.
    pub const NONE: Self = Self(ptr::null_mut());

    /// The result is valid until the next allocation in V8's heap.
    pub fn read_tagged(self) -> Tagged {
        // SAFETY: each value that is read comes from Node, in the current handle scope.
        unsafe { self.0.read() }
    }
}

impl Environment {
    pub fn create_double(self, number: f64) -> Value {
        // SAFETY: as in each call below, Node has passed `self`, and the result is writable.
        get_result(Value::NONE, |result| unsafe {
            napi_create_double(self, number, result)
        })
    }

    pub fn create_integer(self, number: i32) -> Value {
        // SAFETY: see `create_double`.
        get_result(Value::NONE, |result| unsafe {
            napi_create_int32(self, number, result)
        })
    }

    /// No allocation in V8's heap may lie between reading `elements` and this call.
    pub fn create_array(self, elements: &[Tagged]) -> Value {
        let mut handles = Vec::with_capacity(elements.len());
        for &element in elements {
            // A small integer gets a new handle without an allocation.
            let handle = self.create_integer(1);
            // SAFETY: a handle is a root of the collector, so it needs no write barrier.
            unsafe { handle.0.write(element) };
            handles.push(handle);
        }
        // SAFETY: see `create_double`.
        let array = get_result(Value::NONE, |result| unsafe {
            napi_create_array(self, result)
        });
        for (index, handle) in (0..).zip(handles) {
            // SAFETY: see `create_double`.
            get_result((), |_| unsafe {
                napi_set_element(self, array, index, handle)
            });
        }
        array
    }

    pub fn get_undefined(self) -> Value {
        // SAFETY: see `create_double`.
        get_result(Value::NONE, |result| unsafe {
            napi_get_undefined(self, result)
        })
    }

    pub fn read_index(self, value: Value) -> usize {
        // SAFETY: see `create_double`.
        get_result(0, |result| unsafe {
            napi_get_value_uint32(self, value, result)
        }) as usize
    }

    pub fn create_reference(self, value: Value) -> Reference {
        // SAFETY: see `create_double`.
        get_result(Reference(ptr::null_mut()), |result| unsafe {
            napi_create_reference(self, value, 1, result)
        })
    }

    pub fn read_reference(self, reference: Reference) -> Value {
        // SAFETY: see `create_double`. V8 opens a handle scope for the callbacks of a collection too.
        get_result(Value::NONE, |result| unsafe {
            napi_get_reference_value(self, reference, result)
        })
    }

    pub fn read_arguments<const COUNT: usize>(self, info: CallInfo) -> [Value; COUNT] {
        let mut count = COUNT;
        // SAFETY: see `create_double`. Node writes `count` values.
        get_result([Value::NONE; COUNT], |result| unsafe {
            let (receiver, data) = (ptr::null_mut(), ptr::null_mut());
            napi_get_cb_info(self, info, &mut count, result.cast(), receiver, data)
        })
    }

    pub fn export_function(self, exports: Value, name: &CStr, callback: Callback) {
        let length = name.count_bytes();
        // SAFETY: see `create_double`.
        let function = get_result(Value::NONE, |result| unsafe {
            napi_create_function(
                self,
                name.as_ptr(),
                length,
                callback,
                ptr::null_mut(),
                result,
            )
        });
        // SAFETY: see `create_double`.
        get_result((), |_| unsafe {
            napi_set_named_property(self, exports, name.as_ptr(), function)
        });
    }
}

/// Has the callbacks called around each collection that can move objects.
pub fn observe_collections(prologue: CollectionCallback, epilogue: CollectionCallback) {
    let types = SCAVENGE | MINOR_MARK_COMPACT | MARK_COMPACT;
    // SAFETY: the isolate is entered while Node initializes an addon.
    unsafe {
        add_prologue(get_current_isolate(), prologue, types);
        add_epilogue(get_current_isolate(), epilogue, types);
    }
}

pub fn get_isolate_address() -> usize {
    // SAFETY: it only reads a thread-local variable.
    unsafe { get_current_isolate() }.expose_provenance()
}
