//! An addon for Node that finds which of a set of JavaScript objects have been written to, however
//! that was done. `src/host/isolation/write-tracker.ts` declares its functions.
//!
//! It compares the words of each object in V8's heap with a snapshot, and skips the pages that no
//! instruction has written to. An object may be reported although its properties are unchanged, but
//! none that has changed is omitted. journal/shared-object-guard.md has the alternatives.
#![cfg(all(unix, target_pointer_width = "64"))]
#![allow(unsafe_code)]

mod closures;
mod layout;
mod node_api;
mod pages;
mod tracker;

use std::cell::RefCell;
use std::ffi::{c_int, c_void};

use closures::ClosureReader;
use layout::{KnownMaps, ObjectKind};
use node_api::{CallInfo, Environment, Reference, SCAVENGE, Value};
use pages::PageTable;
use tracker::Tracker;

/// In the order of `ObjectKind` of write-tracker.ts.
const OBJECT_KINDS: [ObjectKind; 5] = [
    ObjectKind::Ordinary,
    ObjectKind::Function,
    ObjectKind::Array,
    ObjectKind::FunctionProxy,
    ObjectKind::Global,
];

struct Registration {
    environment: Environment,
    /// The array of the tracked objects.
    array: Reference,
    tracker: Tracker,
}

impl Registration {
    fn read_array(&self) -> layout::Tagged {
        self.environment.read_reference(self.array).read_tagged()
    }
}

thread_local! {
    /// By the ID of the tracker. No borrow lasts across an allocation in V8's heap, which may collect.
    static REGISTRATIONS: RefCell<Vec<Registration>> = const { RefCell::new(Vec::new()) };
    static CLOSURE_READER: RefCell<Option<ClosureReader>> = const { RefCell::new(None) };
}

fn with_registrations<Output>(
    callback: impl FnOnce(&mut [Registration], &mut PageTable) -> Output,
) -> Output {
    // SAFETY: only the main thread loads the addon, and a tracker only reads V8's heap.
    REGISTRATIONS.with_borrow_mut(|registrations| unsafe {
        pages::with_page_table(|pages| callback(registrations, pages))
    })
}

/// A collection rewrites pointers, so the differences must be found before it.
extern "C" fn prepare_collection(_: *mut c_void, collection_type: c_int, _: c_int) {
    with_registrations(|registrations, pages| {
        for registration in registrations {
            registration.tracker.scan_objects(pages);
        }
        if collection_type != SCAVENGE {
            pages.unprotect_all_pages();
        }
    });
}

extern "C" fn finish_collection(_: *mut c_void, collection_type: c_int, _: c_int) {
    CLOSURE_READER.with_borrow_mut(|reader| reader.as_mut().map(ClosureReader::forget_contexts));
    with_registrations(|registrations, pages| {
        let mut unmoved_addresses = Vec::new();
        for registration in &mut *registrations {
            let array = registration.read_array();
            let tracker = &mut registration.tracker;
            tracker.follow_moved_objects(array, pages, &mut unmoved_addresses);
        }
        // A scavenge moves every young object, so these are old.
        if collection_type == SCAVENGE {
            pages.protect_pages(&unmoved_addresses);
            for registration in registrations {
                registration.tracker.exclude_protected_objects(pages);
            }
        }
    });
}

extern "C" fn create_tracker(environment: Environment, info: CallInfo) -> Value {
    let [array] = environment.read_arguments(info);
    let known_maps = KnownMaps {
        heap_number: environment.create_double(0.5).read_tagged().get_map(),
        oddball_type: environment
            .get_undefined()
            .read_tagged()
            .get_instance_type(),
    };
    let registration = Registration {
        environment,
        array: environment.create_reference(array),
        tracker: Tracker::new(known_maps),
    };
    let id = REGISTRATIONS.with_borrow_mut(|registrations| {
        registrations.push(registration);
        registrations.len() - 1
    });
    environment.create_integer(id as i32)
}

extern "C" fn add_object(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, kind] = arguments.map(|value| environment.read_index(value));
    with_registrations(|registrations, _| {
        let registration = &mut registrations[id];
        let array = registration.read_array();
        registration.tracker.add_object(array, OBJECT_KINDS[kind]);
    });
    Value::NONE
}

extern "C" fn take_snapshots(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, start_index, end_index] = arguments.map(|value| environment.read_index(value));
    with_registrations(|registrations, _| {
        let registration = &mut registrations[id];
        let array = registration.read_array();
        for index in start_index..end_index {
            registration.tracker.take_snapshot(array, index);
        }
    });
    Value::NONE
}

extern "C" fn take_dirty_index(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, should_scan] = arguments.map(|value| environment.read_index(value));
    let index = with_registrations(|registrations, pages| {
        let registration = &mut registrations[id];
        if should_scan != 0 {
            registration.tracker.scan_objects(pages);
        }
        let index = registration.tracker.take_dirty_index()?;
        let array = registration.read_array();
        registration.tracker.take_snapshot(array, index);
        Some(index)
    });
    environment.create_integer(index.map_or(-1, |index| index as i32))
}

extern "C" fn make_configurable(environment: Environment, info: CallInfo) -> Value {
    let [object, key] = environment.read_arguments(info).map(Value::read_tagged);
    layout::make_configurable(object, key);
    Value::NONE
}

extern "C" fn learn_closure_layout(environment: Environment, info: CallInfo) -> Value {
    let [closure, captured_class] = environment.read_arguments(info).map(Value::read_tagged);
    CLOSURE_READER.set(ClosureReader::new(closure, captured_class));
    Value::NONE
}

extern "C" fn list_captured_functions(environment: Environment, info: CallInfo) -> Value {
    let [function] = environment.read_arguments(info).map(Value::read_tagged);
    let functions = CLOSURE_READER
        .with_borrow_mut(|reader| Some(reader.as_mut()?.list_captured_functions(function)));
    match functions {
        Some(functions) if !functions.is_empty() => environment.create_array(&functions),
        _ => Value::NONE,
    }
}

/// Node calls it once, in `process.dlopen`.
#[unsafe(no_mangle)]
extern "C" fn napi_register_module_v1(environment: Environment, exports: Value) -> Value {
    node_api::observe_collections(prepare_collection, finish_collection);
    environment.export_function(exports, c"createTracker", create_tracker);
    environment.export_function(exports, c"addObject", add_object);
    environment.export_function(exports, c"takeSnapshots", take_snapshots);
    environment.export_function(exports, c"takeDirtyIndex", take_dirty_index);
    environment.export_function(exports, c"makeConfigurable", make_configurable);
    environment.export_function(exports, c"learnClosureLayout", learn_closure_layout);
    environment.export_function(exports, c"listCapturedFunctions", list_captured_functions);
    exports
}
